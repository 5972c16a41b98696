# HAProxy's default probe took a syncing node and a pinned backup for ready

Fixed. A tester of the clients found it.

**How it showed.** With `option httpchk /ready`, a pin stayed in rotation, and a balance of 200 read as 100 at `latest`.

**Cause.** HAProxy probes by OPTIONS. The layer for web pages answered every OPTIONS with 200, also one that came from no page.

**Fix.** An OPTIONS without `Origin` is answered as a GET is. At `/`, where HAProxy asks if it is given no path, it is answered as `/ready` is. A 405 would have been right too, but would take every node out of a balancer that works today.

**Cost.** None that was measured.

**Test.** `a_balancer_that_probes_by_options_is_told_whether_the_node_is_ready` in `crates/node/tests/http/reads.rs`.
