# Healing by diffs: the joiner sends one byte for each hash that it has

**Status: stands.**

**The problem.** A healed branch carries up to 16 hashes, of which the joiner lacks one or two. `returning.toml` moved 162 MB in 29 s
to mend about 300,000 leaves.

## Who sends the fingerprints

*The server*, by calculation, is the cheaper: 122 bytes a changed leaf at 1%, and almost nothing upstream. But its fingerprints prove
nothing until the whole subtree has been rebuilt, several round trips later. So one peer must answer for a subtree throughout,
unverified state waits in memory, and a peer earns rank for bytes that may turn out to be lies. That undoes the scheduler's rules,
in which any task can go to any peer. It was not built.

*The joiner* was put at 190 bytes, with two-byte fingerprints. But then each answer is checked at once against the one node's hash, and
so a collision costs only that node, fetched again as it always was. One byte is then enough: collisions add 3% to what is received.
The server keeps nothing, and the task is the same for a `snap/1` peer, which is sent paths in place of sketches.

A subtree of up to 16 leaves is sketched leaf by leaf, so it takes one round trip however deep it is.

## Measured

    larkspur-lab ideal testing/scenarios/returning.toml --scale 0.25 --changed 0.01

Five million leaves and eight peers. Seconds are those of the links alone, and include half a second of connecting on the slow one.
Processor time is real, on a shared 32-core Xeon under heavy other load, in single runs that differ by a tenth. "Before" is commit
`bfbc668`, on the same store. The slow link has 50 Mbit/s down, 10 up and a round trip of 120 ms; the fast one 1 Gbit/s each way and 10 ms.

| leaves changed | | received, MB | sent, MB | slow link, s | fast link, s | joiner's CPU, s | servers' CPU, s |
|---|---|--:|--:|--:|--:|--:|--:|
| 0.1% | before | 5.1 | 0.3 | 4.0 | 0.6 | 0.4 | 0.3 |
| | diffs | 0.9 | 0.4 | 2.4 | 0.4 | 0.4 | 0.3 |
| | `snap/1` now | 5.0 | 0.2 | 3.5 | | 0.6 | 0.3 |
| 1% | before | 35.0 | 1.9 | 8.2 | 0.7 | 3.0 | 1.9 |
| | diffs | 7.5 | 2.5 | 4.0 | 0.5 | 3.3 | 2.2 |
| | `snap/1` now | 35.3 | 1.9 | 8.0 | | 4.2 | 2.0 |
| 10% | before | 158.6 | 10.5 | 28.2 | 1.8 | 12.3 | 6.5 |
| | diffs | 47.9 | 10.6 | 10.8 | 1.0 | 11.8 | 6.8 |
| | `snap/1` now | 160.4 | 10.6 | 28.0 | | 19.4 | 6.6 |

So diffs take 24%, 27% and 35% of the bytes, for the same processor time. On a fast link that time is the limit: without any link limit, the lab's
real heal of 1% took 6.6 s both before and after, on the loaded machine. Plain `snap/1` costs the joiner 1.4 to 1.6 times what it did, because the store is now read for every node before it is
asked for, leaves included. Deriving a child's sketch from its parent's was tried, and gained nothing that could be measured.

`larkspur-lab run testing/scenarios/returning.toml` gave 11.0, 11.5, 11.7 and 12.9 s in four runs at a load of 110 to 180, for 48 to 49 MB
in both directions together. The aims are 12 s and 55 MB.

The thresholds, on that scenario at full size, by `larkspur-lab ideal`:

| | received, MB | sent, MB | seconds |
|---|--:|--:|--:|
| as chosen: leaf by leaf up to 16; up to 2 leaves in place of a hash | 36.8 | 10.6 | 10.9 |
| leaf by leaf up to 6 | 36.9 | 10.5 | 10.9 |
| up to 32 | 36.9 | 11.2 | 11.3 |
| 1 leaf in place of a hash | 37.0 | 11.1 | 11.4 |
| 3 leaves | 39.4 | 10.0 | 10.5 |
| 4 leaves | 43.8 | 9.4 | 10.2 |

## The uplink is the limit

That was the wrong guess: the estimate was 8.3 MB upstream, and it is 10.5. By estimate, 40% of it is fingerprints, 40% paths and masks, and
20% the keys of accounts. On `home.toml`, with 12 Mbit/s down and 1 up, a heal by diffs took as long as one by nodes (29.4 s
against 28.4, at 1%), and the join with `--roll-forward never` was no faster.

A download leaves the uplink idle, so healing what older pivots have left now starts when a tenth of the download is left. Wire
ratios by `larkspur-lab ideal`, with `--roll-forward never`:

| healing starts | `home.toml` | `treadmill.toml` | `churn.toml` |
|---|--:|--:|--:|
| when the download is done | 1.180 | 1.020 | 1.037 |
| a tenth before | 1.085 | 1.020 | 1.031 |
| a fifth before | 1.084 | | |
| a third before | 1.086 | | |

The lab then gave 1.08 for `home.toml`, in one run.

Not built: naming an account by six bytes of its key (17% less upstream by estimate, but prefixes can be made to collide, which needs a
second fallback), and coding each path against the one before (6%).

The trace also showed that no peer's rate was ever measured in a heal: a first rate needed a request of more than a quarter of the full size, and a
heal's had exactly a quarter. Each peer got 16 KB a round trip until a reply happened to be larger.

## Blame

A diff that fails may be a collision, so it is kept, and its node is fetched as plain nodes. Whatever then proves that node also shows
whether a "same" was a collision. If none was, the peer lied. The first version compared the diff with the trie nodes of the second
request only. A property test found a lie that it could not decide (a dropped sibling turns a branch into an extension), and once
small tasks went to three peers, an honest copy closed the node before that request was made. A checksum of the omitted hashes would need no
second step, but a liar could always send a wrong one and pass for unlucky.

A true diff can do harm too. Hashes in place of "same", or of grandchildren, would send the heal down subtrees that are already right, sixteen
for one, and be credited as verified bytes. So a diff that spells out what the sketch covers is a lie.

**Limits.** A lie that comes with a real collision in the same node goes unnamed, as does one in a diff of over 2 KB, which is not kept.
Neither earns its peer anything.

## A heal that could not finish within one root

The simulator's seed 128407 has roots that last two seconds, a link of 64 KB/s, and keys that share up to 60 nibbles. After 329 passes it
had not converged. The old remedy, fetching small subtrees as ranges after three lost pivots, did not help it, and is gone.

| | with diffs | over `snap/1` |
|---|--:|--:|
| narrow stretches in one round trip | settled in 34.4 s | never |
| and fetched nodes outlast the pivot | 10.6 s | 71.4 s |

Over `snap/1`, a node is asked for together with those below it that hold over half of its sketch. With hashed keys there are hardly any (1% more bytes).
The trace then showed what depth had hidden: on a thin link all open nodes are in flight at once, so a pass fetched the upper levels of
every tree, lost its pivot before any leaf, and fetched the same nodes again. A node with a given hash is the same under every root, so the last
8 MB of them are now kept, late replies included.

The simulator used to give its largest states larger requests and a larger checkpoint limit. That is undone. Of the 2,170 or so
largest states among the seeds from 100,000 to 170,000, one then failed: 144391. It did not stall. Its requests are capped
at 492 bytes, each reply has 2 KB of proof, and 5 MB of state at 32 KB/s then take longer than the ten minutes allowed. Letting a reply run over by the size of
a proof, so that it leaves no crumb, gained 5%, which is not enough, and was not kept. It was mended by [leaving out the upper nodes of a proof](slow-links.md#proofs-without-the-nodes-that-the-asker-has)
that the asker has already.
