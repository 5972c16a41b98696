# A code that is larger than `--checkpoint-bytes` passes that limit

Open, and no fix is possible. Found by the simulator's [wide seeds](../../wide-seeds.md).

**How it showed.** Four of the first 30 broke the promise that no more than `--checkpoint-bytes` of verified data is not durable. Seed 4000000000024 had 62,409 such bytes under a limit of 32,406.

**Cause.** `Usage::may_verify` lets a reply that is larger than the whole limit be verified once nothing else is undurable. A code is checked against its hash only whole, so one that is larger than the limit passes it as soon as it is verified.
All four seeds pass once the limit is raised by the size of their largest code.

**Fix.** None is possible. No protocol asks for a part of a code, so a crash just before it is durable costs all of it, whatever the node does first.
Writing it unverified would only change the count, and a crash during that write would cost as much. To refuse such a code would stop the join.
To refuse a setting under 8 MiB would stop nodes that 0.2.0 starts, also on chains whose codes have 24 KiB. The default of 128 MiB is sixteen times the largest code.

**Test.** `known_issue_a_code_that_is_larger_than_the_limit_on_what_is_not_durable_keeps_within_it`, in `testing/simulator/src/tests/`, runs the four as drawn and one network that is staged for it, and bounds the excess by one code. All but seed 23, which no longer meets the issue, must show it.
