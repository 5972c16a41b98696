# Where the time of a join goes, at full size

## The questions

Each was written before its run. One machine has neither the cores nor the disk for either: the smaller run alone holds 40 copies of a state of 10 GB.

**A. On forty small machines, with the full state, what does a joiner wait for, and what do the servers' cores do?** `fleet/four.toml` has four peers on each one-core server, and two cores for each joiner.
It is also the rehearsal of B: it shows whether four peers fit a core, and how long each step takes.

**B. On 1,000 machines, is the slowest 1% of the joins within 1.15, with 99% of roots on time, while a tenth of the servers die?** That is the brief's test (`fleet/four-on-a-thousand.toml`), and it has never been run.
At 391 machines the joiners had one core, which was full, so that run said nothing of the network's own tail.

**C. What gives way first when those forty machines are pushed?** In A the joiners' links were full and nothing else was. So every disk is capped at 3,000 I/Os a second and 125 MiB/s,
the joiners get 1 Gbit/s (`fleet/four-pushed.toml`), and a third of the servers are cut off for 30 s at the peak.
