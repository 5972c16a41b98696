# One failed write of a header stranded a peer

Fixed in 0.5.0. A reader of the design suspected it, and a tester showed it on the real programs.

**How it showed.** One write to a node's header log failed with EIO, and nothing was logged. A peer that had been away then stayed `unlinked`.

**Cause.** The header log dropped every error, and nothing looked for holes in it.

**Fix.** The log warns, keeps the whole page in memory, and writes it again, also after a failed sync. [A walk](../../filling-the-header-log.md) finds and fills any other hole. We first kept only the new headers, and the test showed that a failed write can tear the rest of the page.

**Cost.** At most 2,048 headers in memory, while writes fail.

**Test.** `the_failure_of_any_call_costs_the_header_log_no_header`, in `crates/store/tests/store/header_log.rs`, and `a_hole_that_damage_has_made_in_the_header_log_is_found_and_filled`, in `crates/sync/tests/traps/ancestors.rs`.
