# Pieces by hash: what a joiner can prove, and how it sends that

## The problem

A joiner gave nothing until it was synced, so a crowd took a copy each from the servers. Its store has part of the state, from several pivots, and the hashes above that part are wrong.
It cannot answer a request that names a root. [The protocol](../docs/design/pieces.md) is what came of this.

## What to prove

Only the last of these was built. The others were turned down on paper.

| option | why not |
|---|---|
| Whole subtrees at a fixed depth | One owed account spoils its whole subtree, and requests cannot be cut to a peer's rate. |
| snap/1's range proof, from a path down | It needs the first leaf past the span, which a joiner often lacks. It also sends both edges' paths when the span is aligned. |
| Debts kept in each view, to know which storage may travel with an account | One more thing that the writer must publish. Hashing the slots before they are sent needs no state, and cannot be wrong. |
| The pivot's number in the request, so that a server knows where to look | It names a root in all but form. A server tries its views, the last that matched first. |
| A job that tells the engine which spans are true | The heal pass after each roll already finds that. |
| **A walk from the named hash**, through local nodes where they match and verified ones elsewhere | chosen |

A piece speaks for the keys up to the first subtree on its right, so it needs no leaf past its end, and a whole node needs no proof. The fuzzer ran 227,398 inputs without a finding.

The first draft passed on the error from decoding a verified node. A peer can name a real hash at a path where it does not decode, and the node takes a failed read for damage. It is now a refusal.

## A thin uplink in a crowd

In `crowds/uneven.toml` the slowest joiner took 2.48 times the bound (`--shrink 0.15`). A trace of one with 3 Mbit/s showed why. Room for an answer was judged on each connection, so all its fellows were answered at once.
Its own requests and headers waited up to ten seconds behind those answers.

| in the simulator, one run each; median / slowest over the bound | 40 joiners, `--shrink 0.15` | 20 joiners, `--scale 0.35` |
|---|---|---|
| room by connection | 1.22 / 2.48 | 1.40 / 2.16 |
| half a second under way in all, and at least three answers | 1.21 / 3.27 | |
| a quarter of a second | | 1.33 / 1.77 |
| **a quarter of a second, and short pieces once one was slow** | 1.30 / 1.99 | 1.35 / 1.70 |

The engine changed between the rows of the first column, and not of the second. `--shrink` also misleads here: a link holds at least 64 KiB, which is over a second of the shrunken uplink.

With 14 real joiners on equal links, on a loaded machine, it gave 1.39 / 1.48, against 1.48 / 1.58 without.

**It does not rescue uneven links in the lab.** Twenty real joiners gave 1.55 / 2.25, and all ten thin ones took 60 s. The likely cause is that the relay acknowledges bytes at once, so that every peer looks quick.
The next thing to try is on the asker's side: leave a fellow alone that is much slower than the others.

## The least sent first: a loss

We expected a full server to do better by sending first copies before second ones. Commit e148a32e does that, for two turns in three, and 114c2bf1 removes it.

| `crowds/thin-servers.toml`, 30 joiners, `--scale 0.2`, seeds 1 and 2 | median | slowest | copies from the servers |
|---|---|---|---|
| **in turn** | 1.94, 1.90 | 2.37, 2.27 | 1.6, 1.6 |
| least sent first | 2.03, 2.05 | 2.50, 2.53 | 1.7, 1.7 |

Joiners already ask a server only for what no fellow has. Our guess is that a second request therefore comes from a part of the crowd that the first copy has not reached. It was not tried with more than 40 joiners.

## What was checked

In the simulator, with 40 or 45 joiners at `--shrink 0.15`, before the bound on the uplink:

| `testing/scenarios/crowds/` | median / slowest over the bound |
|---|---|
| `bad-joiners` | 1.07 / 1.15 |
| `comings-and-goings` | 1.08 / 1.24 |
| `crashes` | 1.08 / 1.18 |
| `gang` | 1.04 / 1.16 |
| `mostly-code` | 1.10 / 1.17 |
| `one-tree` | 1.11 / 1.22 |

Sixteen real joiners, with kills, power cuts and cuts, broke no promise. The lab's checker verified 780 answers from nodes that were still joining. Two joiners with `--serving-rate 4Mbit` sent 2.8 and 2.9 Mbit/s, and their equals 16 to 25.

In a crowd of 24, a joiner's processor time went to the network (30%), the engine (22%), serving (13%), writing (14%), verifying (11%) and the lab's own visits (9%). Apart from switching threads, no function had over 2.1%. So the cost seems to be in the number of messages.

A thousand joiners at `--shrink 0.02` did not reach 20 virtual seconds in ten minutes, and the run was given up.

## A gang that poses as fellows

A third of a lone joiner's peers said that they were joining, and gave nothing. Where many servers' uplinks are the limit (`long-uplinks-roll`), that took the join from 22.3 s to 46.0 s. It is 22.3 s again now that the window to the servers widens with their number.

This one is still over the 30.9 s that are allowed there, at 32.0 s:

    dialling = 100
    claims = [{ roots = [{ newest = 1 }, { newest = 0 }], pieces = { pivot = 0 } }]
    rules = [{ when = { requests = [2, 1000000] }, answer = { percent = 10 }, wait_ms = 900 }]

These were not found by the search. That can draw such claims, but has not been run with them.
