# Which of the admitted attacks can stop a node

**Status: stands.** It is an argument from the code, except where it links to a bug. None of the joins in [the results](earlier-results.md#under-attack) was timed again for it.

**Problem.** [The bound](../docs/design/bound.md#what-it-does-not-cover) lists attacks that it does not cover. Bad peers may slow a node, but must not stop one.

| attack | can it stop a node? |
|---|---|
| A flood of requests to a synced node | It could, and [is now limited](bugs/connections/flood-of-requests.md). |
| Messages that are never finished | A peer could [avoid their charge](bugs/connections/unfinished-messages.md), or [take memory with their heads](bugs/connections/heads-of-large-frames.md). Both are fixed, and a join beside 100 such subnets [took 12 s in place of 9](attacking-the-network-again.md#tried-and-held). |
| A flood of the port | Yes, for as long as it fills the link. The bytes have used the link before the node sees them, so only the network in front of it can help. |
| A flood of UDP from forged addresses | It could keep a joiner from all servers but the bootnodes, and [now cannot](bugs/discovery/forged-flood-hides-the-network.md). |
| Sybils that fill a server and keep asking | They could keep a joiner out, and [now make it wait](bugs/connections/sybils-that-keep-asking.md). |
| A gang that gets 83% of the dials | [It slows](bugs/discovery/gang-calls-on-everyone.md). One honest peer is enough, and a node goes on swapping peers. |
| Peers that pose as followers | They slow, unless uplinks are thin and they ask for the blocks. [That can stop followers](bugs/following/gang-takes-thin-uplinks.md). `traps/thin_uplinks.rs` tests both. |
| True answers that come late | They slow. Each answers a request of ours, and state is asked for twice only while peers are idle and the link has room. `peers_that_answer_truly_but_only_when_it_is_too_late…` tests that. |
| False diffs | They slow. They draw on their sender's allowance, and a peer that has overdrawn it is asked for nothing. |
| `siege` on a busy machine | It slowed. Both slow joins ended, at 1.26 and 1.28 times a plain copy. |
