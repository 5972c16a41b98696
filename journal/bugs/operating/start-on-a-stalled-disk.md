# A start or a reload on a stalled disk raised no alert

Fixed in part. A tester of the tools found it, with `fsfreeze`.

**How it showed.** A node that was started on a frozen disk answered scrapes with no series by which any alert could fire. One that was reloaded there said `starting` for as long as the stall lasted.

**Cause.** All series came from the node's report, and there is none until the store is open. Stalls are timed by the engine, which does not run then.

**Fix.** `larkspur_synced` and `larkspur_reason` are there from the first moment, and `LarkspurNotStarting` fires after a quarter of an hour.

**Open.** The reason is still `starting`. A time limit would call the opening of a large store a stall. To tell the two apart takes a thread that probes the disk meanwhile, which was not built.

**Tests.** `probes_are_answered_while_the_store_is_still_being_opened` reads those series, and `ops/alerts.test.yml` has the alert.
