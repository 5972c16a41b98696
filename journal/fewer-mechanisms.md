# Each special case of the scheduler was switched off and measured

**Status: stands.**

**Problem.** Every attack and every slow run had added a rule, and no rule had been measured again after the later ones came. A request had
four timers, and an answer that came late had two allowances and two excuses.

**Method.** A temporary build switched off one rule at a time. It was then timed in virtual time, so the machine's load does not matter:

- `larkspur-lab ideal` on `home`, `treadmill`, `churn`, `gang`, `standard` and `returning`, scaled to between 25 and 200 MB, and on `home` at 2 Mbit/s. Most
  ran by default, with `--roll-forward never`, and over `snap/1`, under one to six seeds.
- `larkspur-lab replay` of every kept strategy on every course, under one seed.

A rule was deleted if it bought less than about 3% and guarded no promise, bound or target. Any change reshuffles a run, and moves a small join by up to 3%,
so smaller figures are noise. These joins have infinitely fast processors, so they cannot judge a rule that exists for the processor's sake.

## Deleted

| rule | without it |
|---|---|
| A task is freed 5 s after its deadline, even while all peers are busy. | Joins on 12 Mbit/s are 5 to 7% **faster**, and on 5 Mbit/s 2%. Kept for blocks alone, it bought 1% against a gang that never sends them. |
| A second allowance for late answers, its pardon when over 36% of the peers overdraw it, and the excuse for an outage. | Up to 6% slower while the rule above still made the duplicates. With both gone, up to 7% faster than before, and 3% slower in one case over `snap/1`. A gang that answers just as its task goes to another makes a heal of 6.2 s take 9.5 s; it was 6.7 and 9.6. |
| A small task goes to three peers at once, from a budget. | 0 to 2% faster on slow links, and about 0.1 s slower at the end of a fast join. The gangs gain nothing. |
| In the last second of a download a slow link uses all peers again. | 2 to 4% **faster** on 2 Mbit/s. |
| A pivot is left two roots before peers drop it. | Noise, but for one case over `snap/1` that was 11% faster. |
| A good reply only halves a peer's failures. | Noise. |
| Nothing waits for a task that no idle peer could take. | No change. [The rule on common blocks](#two-finds-that-were-left) covers the gang that it was for. |
| A gap of up to 1.25 requests is taken whole; rank is by a quarter of a request. | Noise. |
| Gossip costs 25 times as much of the processor's budget as a request. | Not timed. The allowance has limited the size of gossip since. |

## Kept

| rule | without it |
|---|---|
| Only a few peers are active on a slow link. | 6% slower on 2 Mbit/s. Nothing on 12 Mbit/s. It costs 7% where thin uplinks are the limit, for its trials. |
| Proofs leave out the nodes that we have. | 1 to 3% slower. It was deleted (250 lines), and put back: seed 144391, whose ranges have 500 bytes, then no longer ends in time. It does not replace the rule above: without both, 13% slower. |
| Healed nodes outlast their pivot. | Nothing in a join. A heal on 1 Mbit/s that loses its pivot every 8 s takes 34 s in place of 29, and over `snap/1` 410 s in place of 95. |
| Healing starts a tenth before the download ends. | 3% slower on a thin uplink without blocks (`home.toml` at full size: 1.061 against 1.029), where the aim is 1.1. |
| Duplicates wait while our link is full. | A join of 4.5 s takes 5.7 s. With one average in place of its two, 5.0 s. |
| Requests shrink toward the end. | A join of 6.3 s takes 8.6 s. |
| A request goes out 100 ms before the last is due. | A returning node is 10% slower. |
| A subnet that has had no slot lately takes an idle peer's at once. | It was deleted, and put back: joiners then [lose the race](slots-by-subnet.md) against 300 subnets of sybils that ask for nothing. |
| A peer is late by its own speed, and a task by the reference peer's. | With one timer, noise, also with peers of very different speeds. But fast peers could then make slow honest ones count as useless, and so win their slots. |
| The pivot advances only with 95% of the votes. | Up to 4% slower. |
| A retry is cut to the usual size; nothing waits for a task after three rounds. | Noise here. Each limits a gang that a search once found, or a bad majority. |
| Patience with a slow peer grows on a slow link; a reply of 64 KB is no failure; a first rate needs a large request. | Noise here. They decide who is replaced, which matters only with more servers than slots, and these runs have none to spare. |
| Healing starts a second early; the pivot stays if a roll would outlast the download; at most twelve requests to a peer. | Noise here, but they are for the processor's sake. |

The other limits of `net` were read and not switched off. They need real sockets, and [earlier](budgets-by-address.md) [runs](sharing-the-uplink.md) showed what they stop. A lie still has its ban, and a fine for
where the ban is waived. A request has three timers: the deadline, its peer's own lateness, and the timeout.

| lines, and numeric constants, with unit tests | `sync` | `net` | together |
|---|--:|--:|--:|
| commit `1eaf856` | 7,862; 94 | 8,882; 156 | 16,744; 250 |
| commit `bd1c435`, before this | 9,383; 125 | 9,341; 152 | 18,724; 277 |
| commit `567ecdf`, after it | 9,455; 109 | 9,444; 151 | 18,899; 260 |
| commit `376bb10`, after [a second pass](#a-second-pass) | 9,689; 107 | 10,158; 141 | 19,847; 248 |

The constants are counted by `git grep -E 'const [A-Z_0-9]+: ([ui][0-9]+|usize|f64|Duration)'`. The deletions took about 300 lines, and other work added more
meanwhile. The constants are now just below the first row. **The lines are not: they have grown by a fifth.**

**Wrong guess.** We expected the two rules for proofs on slow links to be one too many, and the timers to be harmless. The first pair add up, and it was a timer that cost most:
on a shared slow link every reply is late, so it had ranges fetched twice. Three other rules existed only to excuse honest peers for that.

## A second pass

Other work had brought the constants back up to 275. These went, and were judged by the tests and [the attacks](earlier-results.md#under-attack), not one by one.

| deleted | |
|---|---|
| A synced node keeps its surplus peers for 10 s. | It applied only while slots were free. |
| A least time between rounds of dialling. | The pause is already a hundred times the last round's cost. |
| An overdrawn peer is still asked for blocks. | It could answer each request after its timeout with junk, for ever. |
| Discovery prefers recent nodes, and asks for thin buckets. | [A clique absorbed it.](first-subnets.md) |
| A separate size of a frame for the allowance. | A message is charged what it takes in memory. |

The rest were merged. There is one back-off for dials, host names and dial-backs; one size for tables of nodes, and one for tables of addresses; one limit for
sockets without a slot, and one for what an unproven sender may send. A slow dial, a short connection and a starving node's least stay share one time, and so do
an inbound peer's turn and any peer's least stay. One size of a small reply serves three rules.

Sending a late block to two peers at most would have saved two more. It was built and dropped: against the gangs that withhold blocks, a follower waited 0.6 to 1.0 s
in place of 0.3 to 0.8 (`larkspur-lab replay --course follow`, one seed).

## Replies far larger than was asked for

A request for code or blocks allowed 512 KiB beyond its limit, and a connection reads as much as its largest open request allows. A gang sent that much in answer to anything, so
slowly that the request had timed out and the reply was never judged: 107 s on `thin-downlink-roll`, where 96 are allowed. Remembering the limit would not stop a gang that answers the
request for code itself so. Now an item of over 64 KiB is sent only to a request that has room for it, so one formula limits all ranges, code and blocks, and a reply after the timeout is
charged as waste. That gang takes 79 s (`large-and-late.toml`). The price: a block of over 64 KiB has a request to itself, and a code of that size, which no EVM deploys, may be refused first.

## Two finds that were left

**Blocks that only the gang has** made a join of 21.5 s take 31 s (the course `restarted`). We first changed only the roll, to wait for blocks that over a third of the peers have, and measured no
gain. The trace showed that the download had ended on time, at a pivot too old to be fresh. It was the *follower* that then waited 9 s for the gang's blocks. With the same rule there until it has
caught up, the join takes 21.9 s. The search has since got it to 28 s, where 29.9 are allowed.

**Peers that pose as followers** take turns at every hop. The real `Announcer` ran on each node of a random network, [as before](attacking-the-bound.md#found-and-left): 1,000 nodes whose peers deliver
0.5 MB/s. These are the seconds until the last has a block, as means of three runs.

| bad peers of each node: dialled + inbound | 0 | 4 + 0 | 4 + 6 | 4 + 30 | 0, half of the nodes behind NAT |
|---|--:|--:|--:|--:|--:|
| one line for all | 3.3 | 3.6 | 4.2 | 6.0 | 3.7 |
| **every other turn is for a dialled peer** | 3.1 | 3.5 | 4.4 | 5.1 | 3.7 |
| two turns in three, at random | 3.1 | 3.6 | 4.5 | 4.8 | 3.8 |
| dialled peers first | 3.3 | 4.3 | 4.3 | 4.4 | 4.0 |

The last costs most in the usual case. No order removes the harm: it is within a quarter plus 3 s, but over two roots.
