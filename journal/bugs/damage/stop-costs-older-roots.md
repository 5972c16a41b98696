# A kill or a stop can cost the older roots

Open. It breaks P108 in the wording of 0.2.0's changelog. The newest root is never lost, and no read is wrong.

| how it shows | cause |
|---|---|
| Of 243 kills, one at each call of two blocks, four left only the newest root. | The undo record is written after its write. |
| After a block that deletes 100,000 slots in small pages, a clean stop left two roots of four. | An undo record names about 8,000 pages at most. |
| A store near its size limit keeps fewer roots over a restart. | The undo log gives way to the limit, as it is meant to. |

**Fix.** None was tried. [The undo log's entry](../../undo-log.md) has the reasons for each.

**Test.** `known_issue_every_held_root_outlasts_a_kill_at_any_call` and `known_issue_every_held_root_outlasts_a_stop_after_a_block_that_destroys_many_pages`, in `crates/store/tests/store/undo_log.rs`.
`the_undo_log_keeps_the_newest_roots_that_the_size_limit_has_room_for` has the third case.
