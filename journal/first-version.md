# The first version is the baseline

**Status: stands.** It records the first version. "Today" in it means the end of the first round of work.

Commit `5b3c6db7` is the first that joins from end to end. Speed is compared with it. Its lab has no bad
peers, so its node is run by today's lab (`--larkspur`), on scenarios without them.

| scenario | machine | join, s | joiner's CPU, s | memory |
|---|---|---|---|---|
| `unlimited.toml` | shared, load about 50 | 8.7 | 20.5 | 479 MB |
| | quiet | 3.7, 4.1, 3.8 | 13.6, 14.8, 14.2 | 430, 458, 424 MiB |
| `standard.toml`, honest peers only: 200 million leaves | shared, load 120 to 240 | 164.9 | 202 | 1.5 GB |
| | quiet | 85.4, 82.6, 82.9 | 198, 182, 188 | 1,047, 1,035, 1,014 MiB |

The first run of 200 million was audited whole. But this version fails the lab's check in every run of
`standard` and `giant`: it says that it holds a range of blocks, and refuses some that it skipped.

**What the quiet machine showed.** The first figures, a wire ratio of 2.0, were mostly the machine's load.
Left alone, the first version already fills 1 Gbit/s, and today's is no faster on `unlimited.toml`. What it
missed was memory (1 GiB) and `churn.toml` (1.65 or more, against 1.5).
