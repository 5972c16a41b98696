# Healing fetches single nodes, not small ranges

**Status: partly replaced.** Healing from `snap/1` peers still fetches single nodes. Between Larkspur nodes it goes
[by diffs](healing-by-diffs.md), which also replaced the shortcut for deep heals.

**The problem.** Near the bottom of the tree a heal walks two or three more levels, a round trip each, to reach
one leaf. Fetching the small subtree as a range would take one.

**Both were built.** Commit `5e7ba36b` fetches a differing branch as a range when we have at most 16 leaves
under it (whole small storage trees go in batches, without proofs). On ideal machines
(`larkspur-lab ideal SCENARIO --roll-forward never`):

| | | wire ratio | bytes received, of flat | healing |
|---|---|---|---|---|
| `first-join.toml` | nodes | 1.06 | 1.05 | 4.3 s |
| | small ranges | 1.41 | 1.34 | 22.3 s |
| `treadmill.toml` | nodes | 1.08 | 1.07 | 9.8 s |
| | small ranges | 1.68 | 1.57 | 102.2 s |

**Why.** snap/1 takes one range a request, and each comes with about 4.5 KB of proof for a few hundred bytes of
leaves. Nodes go by the thousand and need no proof, since the parent has named their hash. Round trips were the
wrong worry: a pass keeps 30,000 nodes in flight, and the link is full from its third second to its last.

**Chosen.** Nodes. A range is used only where a nearly full branch has nothing under it locally, as after
damage to the disk.

**Not built.** A lark/1 request that sends our child hashes and gets back only those that differ. It would cut a
heal's bytes to perhaps a third, which is 4% of `treadmill.toml`; [blocks](healing-against-blocks.md) gain as much
with no new message.

**Later: the one case that ranges win.** The simulator's seed 24739 never converged: clustered keys made a descent
17 levels deep, a pivot lasted 15 round trips, and there were no blocks to help. So once a heal has lost three
pivots *and* all that it can ask for is one short request, subtrees of up to 32 leaves are fetched as ranges. A first
rule, "at most 64 nodes pending", also fired when the link was the limit, and made seed 94 diverge.

**Later still.** That shortcut is gone, and the request that was not built is: see [healing by diffs](healing-by-diffs.md).
