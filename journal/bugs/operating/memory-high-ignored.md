# `memory.high` was not read

A tester of containers found this by reading. Under systemd's `MemoryHigh=`, a node sized its caches by the machine's memory, and the kernel would then throttle it without end.
The default of `--memory`, and the warning that it does not fit, now go by the lower of `memory.high` and `memory.max`.

`the_lower_of_a_groups_two_limits_on_memory_counts` reads such files. It was not run in a real group of version 2.
