# One gate

## The problem

Four places decided whether a node may read or sign: reads, proposals, `larkspur block` and the confirming of a submitted block. Each had some of the rules.
Testers showed a [wrong read](bugs/blocks/proposal-reads-an-earlier-state.md), a [header after a pause](bugs/blocks/header-after-a-pause.md) and a [header on a block that was given up](bugs/blocks/header-on-a-given-up-block.md), each through the place that lacked the rule.

## The choice

`Facts::allow` in `sync/chain/gate.rs` has the rules, for three purposes. A running node gathers the facts at each call. `block` gathers them from the folder of a stopped node.
A flag, an exclusive file lock and a look into `/proc` are gone.

| question | options | choice |
|---|---|---|
| What may a proposal read? | Only what a read may; or anything that is held. | Neither. A chain that has stood still must go on from a stale root, and a host must not lose its reads in the middle of a block because a peer has left. A state that is named by its root is right whatever peers say, so it needs only a sound place in the chain. `"latest"` is a claim about the chain, so it needs a node that may read or sign. |
| How does `block` ask a running node? | The lock; a Unix socket in the folder; HTTP. | HTTP, with sealed messages. The lock says nothing of a pause, the epoch or the trust period. A socket would reach into a container, but one that a kill leaves behind breaks plain copies of the folder, and long paths cannot be bound. |
| And a node that runs and cannot be reached? | Refuse; or judge its folder. | Judge its folder as that of a stopped node. That allows exactly what a kill of the node would allow: nothing, if the node has peers. |
| How does `block` know a stopped node's epoch and trust period? | Require `--network`; or record it. | A node without peers notes its network file at each start. |

None of this was timed. A read takes the lock on the chain's snapshot once, where it took that lock three times.

## One way to end a block

`apply` and `replay` share one check of their blocks, every new base is written by `write_and_hold`, which alone notes a block as checked, and one function of the engine's jobs then saves the blocks and raises the anchor.
The commit and the anchor are still two writes, and `Store::commit` and the public `save_*` calls remain, since the store's crash tests are built on them.
The three ways to work out a root remain too. `a_plan_a_walk_of_the_index_and_a_view_give_one_root_for_any_run_of_blocks` holds them against each other and against a model, and has found no difference.
