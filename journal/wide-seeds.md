# Large sizes have seeds of their own

**Problem.** The simulator drew windows of 4 to 128 roots and codes of up to 12 kB, and no link changed its rate. Testers had found bugs beyond each of those.

**Options.** A new feature would have changed the networks of existing seeds, and made many of them slow. So [a range of seeds](../docs/testing/simulator.md#seeds-with-large-sizes) draws those sizes instead.

**What the first 30 showed.** Five failed.

- Four had [a code that was larger than their `--checkpoint-bytes`](bugs/sync/code-passes-the-checkpoint-limit.md). That limit is now raised by one code, and a test runs those four as drawn.
- In seed 4000000000002 a follower fell three roots behind while the links were nine times slower. Its best peer with blocks could then send 102 kB a second, and a block of 54 kB came every 506 ms, which is 107 kB a second.
  So lag is not judged while the links are slow. At first it was not judged in these seeds at all, which excused too much.

**Cost.** The first 20 take about 40 s of processor time, and are what the tests run. Four of the next 20 took 87 to 186 s each on shared cores. They passed, at a time when lag was not judged.
One of them, 4000000000032, needed 357 simulated seconds to settle after its faults. That was not traced.

[A later sweep](last-check-of-0.4.0.md#the-wide-seeds) had 19 failures in about 600 seeds.

**Left.** Nothing draws `--memory` as a whole, or blocks of tens of thousands of changes. Real processes are tested with fixed values.
