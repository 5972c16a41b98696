# Hundreds of real nodes in virtual time

## The problem

With a hundred processes, large blocks, leeches, a crowd of joiners and many heals at once each broke the network. The simulator had two real nodes, and saw none of it.
A real run takes many cores, and differs each time. [The manual](../docs/testing/many-nodes.md) has what was built.

## Against real processes

The real figures are of `c6ddbc0f`, through the lab's relay. The simulated ones are of `2ccf9ec2` and builds shortly before it, with `--unpaced`, since that release had no sending queue.
So the engine has a few later fixes. Each is one run. Times of roots are until 50% and 99% of the nodes have applied them.

| network | real | simulated |
|---|---|---|
| `home-blocks --scale 0.1 --changes 200` | 19 s and 25 s; in another run 99% at 40 s | 16.5 s and 36 s |
| with only honest nodes | 4.0 s and 6.9 s | 4.8 s and 10.0 s |
| with a third hostile, less the leeches | 6.1 s and 15.3 s | 7.1 s and 16.6 s |
| with only the leeches | 29 s and 38 s | 17 s and 44 s |
| `large-blocks --shrink 0.1`, for six minutes | 33 roots behind; no join | 16 roots behind, and growing; 4 of 75 synced; 25 peers became 73; **the joins end**, at 1.2 times their bound |
| `flash-crowd --scale 0.2` | 121 s, 22 times the bound, on full cores; 960 dials a second | 48 s, 8.8 times; 370 to 2,450 dials a second |
| `heal-storm`, with cores to spare | 99% at 2.9 s; a join takes 4 s | 2.8 s; 4.6 s (9 shared cores, 14% busy before the fault) |
| the same, 35% busy before | a join takes 103 s; nodes that were never cut fall 34 roots behind. In one run all were back in 26 s. | 14 s; **3 roots**; all back in 48 s (3.5 shared cores) |
| the same, 52% busy before | | 75 of 111 synced 150 s after the cut, when it was stopped; the median node 3 roots behind (2.5 cores, `--cores 9`) |
| 125 idle nodes, processor time of each | 4.7 ms a second | 2.4 to 3.2 |

So it shows all four failures, and is near where links decide. Two things it does not show:

- **Overload spreads too little.** Nodes that heal starve each other, but those that were never cut stay synced. The real run also had the relay, the checker and the chain on its cores, and each writer there
  spreads over several threads, where here it has one. Which of these matters was not traced.
- **Joins succeed among large blocks.** They end at 70 s, before the network has fallen far behind. A guess: the real peers meet full blocks from their first moment, and these begin on a formed mesh.

With the sending queue as first committed (`ba4532c6`), roots took 12 s and 25 s beside the leeches alone, and 15 s and 32 s in `home-blocks`. The crowd took 49 s.

## Speed

Processor time on one core of a loaded machine.

| run | simulated | took |
|---|--:|--:|
| 125 idle nodes | 60 s | 7 s |
| 1,000 idle nodes | 30 s | 59 s |
| `home-blocks --scale 0.1 --changes 200` | 154 s | 98 s |
| `large-blocks --scale 0.1 --changes 200` | 180 s | 52 s |
| `large-blocks --shrink 0.1`, in about 4 GB | 189 s | 122 s |
| `flash-crowd --scale 0.2` | 60 s | 111 s |
| `heal-storm --shrink 0.1 --shared-cores 3.5` | 202 s | 207 s |
| `heal-storm` at full size, in up to 14 GB | 170 s | 313 s |

The profile is flat, and nearly all of it is the node's own code. Only the hash of large blocks, at 18%, and copying, at up to 10%, stand out.

## Choices

| | chosen | not chosen |
|---|---|---|
| links | Bursts of packets under a window, through queues that drop. The sending queue finds its rate from delays, so it needs real ones. | Equal shares of a rate, as the seeds' downlink has: no queue to find. |
| processor time | Counted from bytes and messages. | Timing the real work: a seed would not repeat. |
| large blocks | Both `--shrink` and `--changes`. With padding alone the lag stayed at 5 roots, since a heal is then cheap. Shrunk to 0.05 with a node's limits left as they were, it stayed at 5 too; shrunk to 0.1 with them, it kept growing. | Full size: 72 nodes apply 45,000 changes for each root. |
| leeches | All send the same 28 requests for each block, and each answer is worked out once. | Every answer worked out: serving took half of the tasks' time, in a run that was slower than real time, even shrunk to 0.05. |
| cores | One for a run. | Nodes in parallel, within half of a round trip: few long jobs fall in one such window. Not built. |

## The costs

These are the seconds that 18 nodes' tasks really took inside the simulator, in `heal-storm` with fewer nodes, beside the first guesses.

| | timed | first counted | then |
|---|--:|--:|---|
| writer | 22.5 | 23.9 | less for a byte read, and more for one of a block |
| verifying and sketching | 2.4 | 1.3 | a quarter more for a byte verified |
| serving state | 2.4 | 16.9 | from the bytes read and sent |
| engine | 1.8 | 3.4 | kept, since a real step also has a wake-up |

It was wrong to take the server's own charge for its cost: that counts every lookup as a page that is sent. The costs of a message and of a handshake are guesses, checked only by the idle nodes above.
