# A joiner of a crowd once refused a root that its status named

Open, and not traced. The lab found it in one of nine runs of `flash-crowd.toml` with this release's code, on a quiet machine, at commit `7642da17` with seed 4002. Nine runs of 0.4.0 did not show it.

The report said "promise 1: new-45 holds block 16, but refused its root". So the node's status named that block before and after a request for a range, and the node refused the request. It gave no wrong data. The run's logs were not kept.
A tester of 0.2.0 saw the same message once, under faults. Run the scenario many times with `--logs`.
