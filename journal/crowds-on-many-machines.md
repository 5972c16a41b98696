# Crowds and outages on many machines

## The questions

One machine of 32 cores has left these open. Each is written here before its machines are borrowed.

**A. Does a crowd reach its bound over real TCP, with delay and loss, when each joiner has one core and its own disk?** On one machine the slowest of a hundred took 1.50 to 1.61 times the bound.
But there the lab's relay makes the delay and the limits, so no connection has a window, a slow start or a lost packet, and the joiners share twenty busy cores and one disk. The aim is 1.5.
It takes 53 machines (`fleet/crowd.toml`): with fewer than four joiners to a server, the servers alone could nearly do it.

**B. With the full state and eight peers to a core, is the slowest 1% within 1.15 while a tenth of the servers die, and are 99% of roots on time?** It was 1.64 and 33% on 170 machines, before the sending queue and the sharing.
One machine has neither the cores nor the disk for 184 peers and sixteen joins of 10 GB. Forty machines showed the same failure as 170 did, and twenty did not, so it takes forty (`fleet/eight.toml`).

**C. Does that network come back within a minute from a partition of a third, and from a power cut of a third?** It did not come back at all. `heal-storm` now recovers on nine cores of one machine, but its state
is small and lies in one page cache. The same forty machines answer it (`fleet/outages.toml`).
