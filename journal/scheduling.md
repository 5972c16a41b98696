# Scheduling: cut by density, pace by rate, and free rather than cancel

**Status: partly replaced.** The first three points of the design stand. The rules for slow peers and for choosing the pivot gave way
to [random retries and a vote](bounded-harm.md), the pivot now [keeps up with the head](rolling-forward.md), and thin links
[have a remedy](slow-links.md).

**The problem.** The link has to stay full to the last second, from peers of any speed, a third of them bad, over
trees of three slots and of thirty million.

**The design.**

- *No tree is divided in advance.* Keys are hashes, so the last few replies say how many bytes a span holds,
  and each peer gets the next span that fills its request. A giant occupies every peer one round trip after it is found.
- *Each peer is paced by its own measured rate.* A request grows to 512 KB, where its proof is 1%, unless that
  would take over 2 s, and shrinks toward the end.
- *Work is open or free.* A timeout, a lie, a disconnection and a hedge are all "free it again". The first reply
  closes it; a second finds nothing open.
- *The pivot stays as long as it can.* A download that fits the window needs no healing.

A window over all peers, as in TCP, was thought through and not built. It would put fewer, larger requests on a
thin link of our own, but cannot tell that link from fifty thin peers, and would then leave most of them idle.

**Measuring it.** On a shared machine a scheduler's waste is lost in the noise: `churn.toml` gave 2.77 at a load
of 500 and 1.21 at 30. So `ideal_join` (now `larkspur-lab ideal`) runs the real engine, store and liars in virtual time.

| `standard.toml --scale 0.1` (8.1 s on the wire) | lark/1 ranges | snap/1 ranges |
|---|---|---|
| at first | 1.11 to 1.15 | 1.43 |
| no waiting for an untried or failing peer while a sound one is idle | 1.05 | 1.43 |
| nor for an overdue one | 1.05 | 1.13 |

All that was lost was at the tail, where each step waits for the one before. The last row was a `slow` peer: its
answers are right and on time by its own standard, and the rule compared an idle peer with the time *left*, which
shrinks to nothing just as the request becomes overdue.

**Packed ranges against snap/1's**, the same way (`--plain-snap`), before those two fixes except on `standard.toml`:

| | packed: ratio, bytes of flat | snap/1 |
|---|---|---|
| `standard.toml --scale 0.1` | 1.05, 0.986 | 1.13, 1.083 |
| `giant.toml --scale 0.25` | 1.18, 0.968 | 1.22, 1.087 |
| `treadmill.toml` | 1.08, 1.066 | 1.21, 1.204 |

Both stay, since go-ethereum speaks only one. See [packed ranges](packed-ranges.md).

**The crowd.** With 100 joiners on one busy machine, servers fell a root or two behind, joiners moved their pivot
*back* to a root that more of them held, and each then healed 6 to 10 MB through saturated uplinks. Now an older
root's support counts half, and the first move needs more reason the further the download is: 98 of 100 joiners kept
one pivot. We first blamed idle threads spinning; the profile showed nothing of the kind. It did show joiners dialling
each other 300 times each, which is now paced.

**Still wasteful.** On a very thin link with many peers, requests are small and proofs are a large part of them:
`short/one-honest.toml` (2 Mbit/s, 15 peers, 14 of them bad) receives 1.7 to 1.8 times its state.
