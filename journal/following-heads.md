# Following heads by three rules

## The problem

Release 0.3.0 told a late backend from a reorganisation by asking again: three more polls before a branch was left, two probes before an older branch was followed, a batch for the chain id, and a list of abandoned blocks.
Each of those calls could reach another machine, so each rule had a hole. One failover took `finalized` from block 5 to block 2, and block 5 then had another hash.
A node that started with future blocks followed any late backend, and a backend that had missed a fork gave calls the old rules.
The logic ran on real threads with sleeps, so no simulation could cover it. A second source was refused.

## The decision

1. A head is left only for a newer one, by date and then number. That order is strict, so no abandoned head can return, and no list of them is needed.
2. A new head counts once parent hashes link it to the node's blocks. If the head's fields give its hash, so must each ancestor's.
3. The highest block given as `finalized` is a floor by hash.

The follower is a state machine in `gateway/src/heads/`. The node gives it a thread for each source, so a source that hangs delays no other.

| question | chosen | not chosen |
|---|---|---|
| When is `finalized` asked for? | When a client asks. A node whose clients never do has no floor, spends no quota on it, and comes back from an absence at once. | With each head: two more calls and a sync of the disk for each, and every revert of a test chain would need a person. |
| How is a head shown to descend from the floor after an absence? | By every header between. A descendant of the floor is saved every 32 blocks, so the walk ends there and not at a floor that is a year old. | Asking for the floor's number: another backend may answer. EIP-2935 reaches only 8,191 blocks, and needs the state that the node is not yet allowed to fetch. |
| A sibling of the same second | Is not newer. Nothing is read while the source names it. | Following it, as before: that is what needed the abandoned list and the disputes. |
| A parent that the source never gives | Without a floor, the head is taken with a gap, once the source has named a head above the same missing block twice. With a floor, never. | Never at all: a source that has just synced from a checkpoint could not be used. |
| How does a person reset the floor? | `--forget-finalized HASH`. It names one block, so it does no harm if it stays in a unit file. | Deleting `state/`, which costs a new join. |
| Sources after the one in use | Are polled once in a root interval. Otherwise a first source that stands still would never be noticed. | Polling all at the full rate, which spends a paid standby's quota. |
| A head that could not be linked | Binds only the source that named it, and all of them after a restart. | Binding all: one bad source could then stop reads beside a good one. |

## Forks

An answer to `eth_config` names no block, so it can only contradict the network file's `[[forks]]` or the built-in schedule. A contradiction is kept, since the next answer may be a late backend's.
Refusing every call on a chain without a list would have broken each released file of a private chain. So without a list the source's description still counts where no late backend could give another:
the header's fields name the fork, and the block has no excess blob gas. Prague and Osaka share their fields, so only an Osaka from the genesis passes.

A described fork must also have its listed time, since a fork may change the EVM and nothing that `eth_config` shows. At first only its precompiles and blob settings were compared.

The fork id for the handshake is worked out from the file or the schedule. The source's counts only for a fork that those lack: without that, every node would lose its peers at the first fork after its release.
A node that is another's source gives its description by `larkspur_describeChain`. Passing on `eth_config` would have given clients an unproved answer, and block 0 is too deep to prove.

## A head of another chain

Without a floor, a head with a gap was the source's word, and another backend could have given the chain id.

| option | verdict |
|---|---|
| Ask for `finalized` with each head, so that there always is a floor | Rejected, as above. It does nothing for an empty node or a chain without finality. |
| Link every head to a block of our own | Right, but a node that comes back would fetch every header that it missed. |
| Prove an old hash in the new head's state (EIP-2935) | Not built. It reaches 8,191 blocks, and only since Prague. |
| Read the chain id from a transaction of the head, asked for by its hash | Chosen. One answer has both the hash and the id, so no second backend takes part. If the blocks are empty, the walk goes on to a transaction, a block of our own or block 0. |

A head was also noted for the disk as soon as it was named. If the node stopped while that save was under way, a head that it had since refused was still on the disk, and kept the true head out until its date.
A test met that now and then. A head is now noted only once it can no longer turn out to be of another chain.

The body is not hashed for this. The check is against an honest backend of another chain, and a source that lies is trusted for its head anyway.

## What the simulation found

It plays 100 seeds of 300 s in about 10 s, with about 18,700 heads.

| finding | fix | behind a good source for over 3 s |
|---|---|---|
| Seed 26: a walk had stopped collecting headers, another source then moved our head near it, and the branch had a gap. | Such a walk begins again. | 383 of 15,198 s |
| Wrong guess: the time behind came from a balancer with one forked backend, which stopped reads at each of its heads. | A source whose head once came to nothing no longer stops reads beside a good one. It is kept, but gained nothing here. | 457 of 15,158 s |
| After one HTTP 429 a walk to the floor went on at one header for each poll: 16 hours for a week of mainnet. | That part of a walk widens again with each answered round. | 6 of 14,866 s |

The tests on real processes found two more. A failed check of the chain id was repeated for ever with no poll between. And a slow link was not reported while the only source's call hung.

With the floor's check, the hashing of ancestors, or the order by date taken out, the simulation fails at seeds 0, 0 and 12. Seeds 100 to 1,099 pass, with 201,833 heads.

A folder in which release 0.3.0 had given block 4 as `finalized` refused a branch from block 2 at its first poll. It then linked 7,200 missed blocks, a day of mainnet,
in 27.8 s and 7,201 calls, from a made-up source that took 50 ms for each. The next start, five blocks later, took 0.7 s and 54 calls. That is one run each.

## What is left

- The code grew. Heads, tags, forks and probes had 1,679 lines, and their replacement has 2,408, with several sources, the floor and `network from-source`. The aim was fewer.
- An orphan that is newer than the head is `latest` until the next block. Release 0.3.0 caught some of those by asking three more times.
- A backend of another chain can still give the head if headers cannot be hashed, if an empty node's first head has no transaction, or if neither a transaction nor a `genesis` exists.
  The first version took any such head at once, and lost the held roots each time. Waiting until the source stops naming our head applies only once peers have served our chain's state, or a foreign first head could never be left.
- A fork that changes no header field, and that neither the list, the schedule nor any backend knows of, cannot be seen.
- A walk to the floor is not saved, so a restart begins it again. It was not timed against a real provider.
- A head from the future stops reads until its date. `--forget-finalized` does not clear that.

## Tests that changed

All are in `node/tests/cli/` unless a path is given.

| test | change and reason |
|---|---|
| `source.rs`, `block` | Dates branch B a second after A, and so on. A sibling of the same second is no longer followed. |
| `late_heads.rs`: a shorter branch of the same second; an older branch once the source has left ours; an abandoned head of the same second, also after a restart | Replaced by `nothing_is_read_while_the_source_names_a_branch_that_is_not_newer…`, for rule 1. |
| `late_heads.rs` and `strays.rs`: the six tests of disputes | Deleted with the disputes. The same replacement covers a rival of the same second, and the `known_issue_` test of an orphan covers a later one. |
| `strays.rs`: a stop while an older branch is linked; batches that fail | Deleted: no older branch is linked, and no batch is sent. |
| `strays.rs`: another chain's head that outlasts a stop; `heads.rs`: reads do not wait for another chain's blocks | Replaced by `a_head_of_another_chain_neither_stops_reads_nor_outlasts_a_stop`. No block of such a head is asked for now. |
| `strays.rs`: the pending nonce of another chain | Deleted here: pending nonces are now proved or refused. |
| `strays.rs`: `assert_is_refused` | Also takes the new message for an older branch. |
| `strays.rs`: a node that starts with only future blocks | Was a `known_issue_`, and now asserts the right outcome. `heads.rs` had the opposite, that a future head is left for a lower one, and that test is deleted. |
| `heads.rs`: nothing is read while a head is linked | Waits for the held call itself, since the chain id is now asked for before the parent. |
| `tags.rs` | Has its own blocks. A chain that starts again no longer takes `finalized` back, and the floor and its flag have a test. |
| `forks.rs`: eleven tests of probes and of forks that only the source knew, one of them for a backup | Replaced by four with a list: a missed fork (was a `known_issue_`), a fork that the list lacks, a missed postponement, and the price of blob gas. |
| `bad_input.rs` | A second source is no longer refused. A second source that is no URL is. |
| `testing/outside/branches.go`, `grow` | A branch that is not longer than the one it replaces is made in a later second. `going-back` made a sibling in the same second, held the chain still, and expected it to be followed, which rule 1 forbids. No judge changed. |
| `testing/interop/calls_test.go` | The Prague chain gets its file from `network from-source`. |
