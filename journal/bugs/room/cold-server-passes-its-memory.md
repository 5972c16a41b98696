# A cold server passes the least `--memory` while it serves a crowd

Open. A tester of the system's limits found it.

**How it showed.** A follower had `--memory 256MiB` in a container of 512 MiB, and 0.9 GB of state on a volume of 3,000 I/Os a second. After 75 s of 8,000 changes a second it served eight joiners.
Its resident memory peaked at 286, 294 and 315 MiB in three runs, with an index of at most 5 MiB. With no joiners it peaked at 217 MiB. It was never killed.
The servers of `cloud.toml`, which have one joiner, peak at 210 MB.

**Cause, from reading.** Held roots and deltas fill their shares, and yield to writes but not to answers. No profile has been taken.

**What is left.** Profile the server, and have deltas make way for answers. No test shows this yet, since the case takes three minutes and 4.5 GB of disk.
