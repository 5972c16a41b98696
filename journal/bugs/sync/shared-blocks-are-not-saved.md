# A joiner that went back to its fellows' pivot did not save the blocks after it

Fixed. The simulator found it, when other changes had moved the timing of a test's seed. Seed 1 of that scenario showed it before those changes too.

**How it showed.** A joiner began at root 45, went back to its fellows' root 41, and fetched blocks 42 to 45 for them. After a power cut seven seconds later it fetched them again, against the third promise.

**Cause.** A checkpoint saved the blocks from the next one to roll, which was 46. A shared download wants every block after its pivot, also after a restart.

**Fix.** One function names the pivot after which blocks are kept for fellows. Both the fetching and the saving go by it.

**Cost.** Those few blocks are written once.

**Test.** `a_restarted_joiner_fetches_no_block_again_for_fellows_at_an_older_pivot`, in `testing/lab/tests/runs/simulated.rs`, now runs both seeds. Both failed without the fix.
