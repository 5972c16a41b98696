# Seeds whose honest peer is far away and late

**Status: stands.**

**Problem.** Several joins that never ended passed every sweep. In each, something cut a heal short again and again. In the simulator the
honest peer was within 100 ms and the trees were shallow, so a heal was over before the next root.

**Choice.** Seeds from 1,000,000,000,000 on have a far and late honest peer, deep keys, and often a majority that keeps one root or lags
(`testing/simulator/src/distant.rs`). A feature would have changed what the older seeds draw.

The engine from before those fixes does not converge in one of the first 100, seed 1000000000083. With a round trip of at most 0.15 root
intervals where there are no blocks, it passed 120 of 120. So these seeds find such defects, but seldom: the tests in
`crates/sync/tests/traps/live_chain/` stage each by hand.

That seed later failed for [another reason](bugs/sync/heal-needs-time.md), which is fixed.

**Left.** Of the first 600, two failed when they were added. See [slow heals](bugs/sync/heal-needs-time.md) and [saved blocks](bugs/room/saved-blocks-pass-the-bound.md).

- Seed 1000000000437 has no honest blocks, requests of 613 bytes, a round trip of 0.58 root intervals and a lag of two. Its heals ended, but
  those that were traced took seven intervals or more after that lag, so their roots were stale by then. It passes now.
- Seed 1000000000314 passes the bound on disk by 1%. Half of its folder is the file of blocks that wait for an earlier one, 197 kB
  beside a slack of 142 kB. A real node fetches 8 MiB of blocks ahead, and has a slack of 128 MiB.
