# The tests of the promises were made to fail

**Status: stands.**

**Problem.** With five serious bugs planted together, all of `cargo test` passed. Two tests cited for
promise 4 passed with the freshness check removed. So nobody knew which of the tests that
[promises.md](../docs/design/promises.md) cites could fail at all.

**Method.** 43 bugs were planted in one build, each behind its own value of an environment variable, and
the cited tests were run once for each bug. One build for each would have taken a minute a bug; this took
seven minutes in all, on a shared 32-core machine under other load. Where a scenario failed, its report was
read to see that it failed for the right reason. The bugs were one-line changes and are not kept: they would
stop applying at the next rewrite.

## Bugs that no cited test caught

| bug | why it was missed | now caught by |
|---|---|---|
| The roots of an abandoned branch stay held. | Every test chain was a straight line. | `store/tests/store/held_roots.rs` |
| A block is committed although its code is missing. | No test block introduced code without carrying it. | the same |
| A block is committed under a header with another root. | Tests compared the root themselves before committing. | the same |
| A root is declared with no check at all. | The engine checks first, so the store's own check was never reached. | the same |
| Every root is fresh. | In `no-fresh-root.toml` nobody serves any root, so the joiner had nothing to be wrong about. The HTTP test put a fake node behind the server and told it that it was stale. | `stale-root.toml`, `node/tests/cli/freshness.rs` |
| Freshness is checked once, and not at each read. | The same. | the same |
| Altered code is taken for an answer. | Only the simulator's random runs noticed. | `sync/tests/traps/lies.rs` |
| A block is accepted whatever its hash. | The same. Its root is checked when it is applied, but by then it may have been passed on. | the same |
| `larkspur verify` compares no hashes, or looks at no code. | Its only failing case was a flipped bit, which the checksum finds before any hash is computed. | `store/tests/store/audit.rs`, which forges the checksum |
| A node that is killed starts over. | Only `gauntlet.toml` had a refetch limit below its state. | six scenarios: see below |

Two more were caught by the verifier's own tests and by nothing above it: a range, and a whole storage tree,
accepted whatever their hash. `one-honest.toml` and `needle.toml` pass with those, and rightly: healing finds the
wrong leaves, so no wrong root is declared. That is the second line of defence at work, but it means that a
finished join says nothing about the first. `traps/lies.rs` looks at the store after every turn instead.

## The refetch limit

Promise 3 is judged only where a fault strikes a joiner, against its `checkpoint_bytes`. Six short scenarios
left that at 128 MiB, with states of 10 MB or less. Four of the six never struck their joiner either, so
lowering the limit alone would have changed nothing. Now `first-join`, `machines`, `needle` and `one-honest`
have the least limit that a node accepts, 1 MiB; the last two also kill their joiner at 70%; and `machines`
is struck at 3 MB instead of at its first byte. With a node that deletes an unfinished store when it starts:

| scenario | fetched again | limit |
|---|--:|--:|
| `first-join`, `machines`, `needle`, `one-honest`, `stale-root` | 1.8 to 4.3 MB | 1.0 MB |
| `gauntlet` | 12.5 MB | 4.2 MB |

`no-fresh-root` and `too-slow` are as they were. The first never lets its joiner verify a byte and the second
is meant to fail, so neither can say anything about promise 3. The test that runs the short scenarios now
refuses one that restarts a joiner under a limit of more than a third of its state.

## Bugs that the cited tests did catch

- **Promise 1:** debts ignored; a root declared before it is durable; a half-healed root held after a restart; no
  debt for missing code; a destroyed contract's slots left; a file check that reads nothing.
- **Promise 2:** keys out of order, before the origin, or overlapping the proof; malformed values; "no more
  leaves" taken on trust; a node that was not asked for; signatures not checked; a wrong storage tree not held
  against its sender; a reply taken from another peer; a frame's MAC not checked.
- **Promise 3:** debts not written; gaps written before their data; gaps forgotten; no limit in bytes; no limit in time.
- **Promise 4:** no catching up after a restart; peers served before that; reads answered while syncing.
- **Promise 5:** any root answered from the newest; roots that never expire; held roots read from the working
  tree; any block number answered from the newest.

A compression bomb that is unpacked before its size is checked passes `net/tests/sockets/hostile.rs`, since the
connection ends either way. A unit test in `rlpx/snappy.rs` catches it. The fuzzers were not tried.

## A second round

The store and healing were then rewritten, so 30 bugs were planted in the new code, five of them in the
verifier of healing's diffs. One more got through: a block that was prepared against an older state could be
committed. `held_roots.rs` now has that too.

This round also ran the tests with no bug planted, and that mattered: one new test failed there as well, and so
had seemed to catch every bug. It had hidden that `traps/lies.rs` missed a storage tree accepted whatever its
hash, since a tree that is sent alone is verified by other code than one among several.
