# A clean restart after a large deletion cost the held roots before it

Fixed.

**How it showed.** A tester of the store deleted a contract of a million slots in block 8. After a restart blocks 0 to 7 could not be read, and the size limit had fallen from 230 to 134 MB.

**Cause.** The limit goes by the largest recent flat size, which was only in memory. An opening went by the present size, under which the deleted pages did not fit.

**Fix.** Each record of the undo log has the flat size of the root that it leads back to, and an opening counts those of the roots that it restores. A commit is not the place: only held roots need that room.

**Cost.** Up to nine bytes for each root, in format 12. Records that 0.2.0 wrote are read, and have no size.

**Test.** `the_roots_from_before_a_large_deletion_outlast_restarts` in `crates/store/tests/store/held_roots.rs`.
`accounts_that_have_lost_the_slots_beside_them_fit_the_size_limit` used this bug to lower its limit. It now opens with no earlier root, and asserts the same limit.
