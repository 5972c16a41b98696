# A start or a reload on a stalled disk raised no alert

Fixed. A tester of the tools found it, with `fsfreeze`.

**How it showed.** A node that was started on a frozen disk answered scrapes with no series by which any alert could fire. One that was reloaded there said `starting` for as long as the stall lasted.

**Cause.** All series came from the node's report, and there is none until the store is open. Stalls are timed by the engine, which does not run then.

**Fix.** `larkspur_synced` and `larkspur_reason` are there from the first moment, and `LarkspurNotStarting` fires after a quarter of an hour.

A time limit would call the opening of a large store a stall. So during a start or a reload a thread writes and syncs one byte in the data folder each second, from the first second on.
While that has taken over 4 s, the reason is `disk_stalled`, and `larkspur_stuck` is 1.

The first fix had also made `larkspur pin` report `starting` for ever, which raised the alert. It has none of these series again.

**Cost.** One small sync a second during a slow start. `/status` still waits for the first node, so at a first start only `/ready` and `/metrics` name the stall.

**Tests.** `a_reload_names_the_disk_for_as_long_as_that_is_stalled` and `so_does_a_start`, in `crates/node/tests/cli/blocked.rs`, where pipes stand for the stalled files.
`probes_are_answered_while_the_store_is_still_being_opened` reads those series, and `ops/alerts.test.yml` has the alert.
