# The status says `downloading` just after a full disk or a rollback

Open. It was seen after [a full disk](../../a-replay-on-trial.md#what-is-left) and around [a rollback](../../breaking-the-last-changes-of-0.4.0.md#small-things).

**How it shows.** A node that has a complete state says `downloading` for about a quarter of a second. It downloads nothing, and is rightly not `synced`.

**Cause.** Both close the store and open it again. While the store is closed, the engine's report has the default phase, which is the download. Once the store is open, the status goes by that report until the next one is made.
The driver says `starting` until it has a report of the store, but only for the first opening. This was read from the code, and the test shows the engine's half. The `not_served` that was seen once after a full disk has not been traced.

**Fix.** None was tried. The report of a closed store should have no phase.

**Test.** `known_issue_a_complete_node_is_not_said_to_download_while_its_store_is_reopened`, in `crates/sync/tests/traps/healing.rs`.
