# The time left, and what limits a join

**Status: stands.** The estimate of the state's size in the first section is now used only when no peer states that size.

**Problem.** From a quarter of the way on, the estimate should put the end of a join within 20% of the
truth. `scripts/estimate SCENARIO` (at commit `bd1c435`; `make bench` now records the errors) measured that: twice a second it compares the time so far plus the
estimate with the true join time. The machine was shared throughout (32 cores, load 70 to 450).

## The size of the state

The rate is easy: an average whose memory is a fifth of the time worked. The size is not. Keys are
hashes, so the accounts seen are a fair sample, but a giant tree cannot be seen until its account
arrives, and says nothing of the others.

| the rest of the state is taken to be | on `treadmill.toml` (1,017 MB) |
|---|---|
| like the accounts seen, without their outliers | size put at 813 to 854 MB until the giant was found, 106 to 117 s into a join of about 178 s. At 96 s the end was put at 139 s: 22% early |
| that, and 30% more in outliers and code unless as much has been found (kept) | from 17% early to 5% late; in a second run from 19% early to 0% |

The second row also raised the part set aside for healing from 3% to 5%; it took 7 to 8% here, and none
on `standard.toml`. Scaling up the outliers already seen was not tried: one giant found early would
multiply the estimate.

| with the kept rule | join | error from a quarter on |
|---|---|---|
| `standard.toml --scale 0.2`, three runs | 19, 20, 22 s | -17% to 0%, -14% to 0%, **-21%** to +3% |
| the same, while other work stalled the disk | 49 s | -29% to +47% |
| `first-join.toml`, killed halfway | 66 s | -19% to +12% |
| `giant.toml --scale 0.4` | 28 s | **-67%** to 0% |

The error is nearly always on the early side. A state that is mostly one tree defeats the estimate until
that tree is reached, and then the figure steps back. Only a size in the signed header would cure that.

## Healing

A pass reports the share of the account keys that it has been through. In a pass of 52 MB that share ran
ahead of the work (0.66 after 5 MB), because the frontier was as wide as the pass; the estimate said
under a second with eight to go. We left it: such a pass is short. A long one goes depth first behind a
bounded frontier, so its share should be nearer the truth, but we have not measured one.

## Link or peers

The first rule was: the link is the limit if the peers' best rates add up to more than now arrives. It
was wrong for the whole of `treadmill.toml`, where a 50 Mbit/s link is shared fairly from the first
second and no peer ever shows what it can do.

What does show is that on a full link one peer's loss is another's gain. Taking the change in the sum
of the peers' rates over the sum of their changes, each second, as medians of ten:

| | limit | that share |
|---|---|---|
| `treadmill.toml` | link | 0.09 to 0.23 |
| `first-join.toml` | link | 0.09 to 0.38 |
| the same with 2 Mbit/s peers and a 100 Mbit/s link | peers | 0.35 to 0.72 |
| `giant.toml --scale 0.4` | peers | 0.39 to 0.91 |

The line is at 0.3. In a later run of `treadmill.toml` it named the link in 237 answers of 258. The
root of the sum of squares, which is the right divisor for independent peers, separated the cases worse
(0.23 to 0.88 against 0.59 and up). The price is that many thin, jittery peers can pass for a link.

Later runs had dozens of peers, on a machine with a load of about 90. The ranges are of medians of 15 s:

| peers | limit | that share | by the root of the sum of squares |
|---|---|---|---|
| 32, on a link of 15 Mbit/s | link | 0.01 to 0.03 | 0.04 to 0.12 |
| 24, on 60 Mbit/s | link | 0.09 to 0.43 | 0.33 to 1.64 |
| 48, on 50 Mbit/s | link | 0.13 to 0.74 | 0.73 to 4.15 |
| 32 of 3 Mbit/s each | peers | 0.34 to 0.39 | 1.07 to 1.17 |
| 40 of 1 Mbit/s each | peers | 0.27 to 0.53 | 1.32 to 2.33 |

These are from `/status`. In the fourth run the node's own samples fell under the line, and it named the link in 8 answers of 17. No line separates the cases by either divisor, and only
resting some peers on purpose could, which would slow the join. So beyond eight peers the line for `link` falls in proportion, and between the two lines the node names no limit.

## Found by watching a full disk

On a 60 MB disk the node reopened its store as soon as a small write fitted, downloaded 6 MB, failed,
and did so again every 2.5 s. Its status flickered between full and downloading, so an alert on being
stuck would never have fired. It now waits for room for a whole checkpoint.

## Second round: ask the peers

The size was the trouble, and we had said that only a size in the signed header would cure it. But the figure steers nothing, so it needs no
proof: each peer now says in its `Holding` how large its store is, and the joiner takes the median by subnet. A lying majority can spoil the
estimate and nothing else. It also survives a restart, which the sample of accounts did not.

Peers that speak only snap/1 say nothing. Then, and whenever the recent rate is far from the mean, the node gives a range instead of one figure.
The part set aside for healing went from 5% to 2%, now that blocks roll the download forward.

## Third round: a range that holds

The one figure was still off by half in a crowd, and by a quarter with a giant tree or a long heal. Each has a cause that the node can see,
though it cannot know the size of the effect. So it now gives a range whenever either end is 15% of the join away from the figure.

| cause | what it does about it |
|---|---|
| a rate seen for seconds, before a crowd arrives | a doubt that falls with the square of the time; a rate that has fallen may fall as far again |
| other joiners, who will become servers | the least time allows for all of them |
| small contracts pack well, and the giant after them does not | the most time is at the rate on the wire |
| a heal's share counts only accounts | its open nodes are added, and the range is from half to twice |

Answers from a quarter of the way on, four a second. A miss is one that is off by over 20% and outside its range, as `scripts/estimate` counts.

| | error of the one figure | misses |
|---|---|--:|
| `giant.toml`, three runs | -24% to +1% | 0 of 308 |
| `home.toml` with `--roll-forward never`, three runs | -20% to +7% | 0 of 1,539 |
| `returning.toml` | -14% to +2% | 0 of 37 |
| `standard.toml --scale 0.3`, killed at 40% | -9% to +8% | 0 of 66 |
| five of 50 joiners on 18 servers (half of `crowd.toml`) | -45% to +70% | 9 of 523 |

The price is that a range is shown often: for about half of the answers in a join of under a minute, and three quarters in a crowd.

## Measured again

`scripts/bench` now counts the misses too, as `estimate_misses`. One run each, on four shared cores:

| | error of the one figure | misses |
|---|---|--:|
| `giant.toml` | -23% to +2% | 0 of 249 |
| `churn.toml`; `gang.toml` | -1% to +9% | 0 of 1,085 |
| `returning.toml` | -15% to +2% | 0 of 85 |
| `standard:restart --scale 0.1`, killed three times | -28% to +1% | 0 of 68 |
| eleven of 33 joiners on 13 servers (a third of `crowd.toml`), by a script of the same rule | -45% to +70% | 4 of 515 |

The four misses were one joiner's last seconds, in which it finished about a second before the start of its range.

A complete node said "0s left" for as long as it checked its files after an unclean stop, which takes 37 s at production's size. It now gives no estimate there,
and its reason has the share that is done.
