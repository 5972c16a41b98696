# A status named a block beside the stored size of an earlier one

Fixed. Found by a developer.

**How it showed.** `/status` gave `number` 1 beside `stored_bytes` 0.

**Cause.** The number is read from the store, and the size came from the engine's last report, which can be from before that write.

**Fix.** Each held root has its size, and a status takes that of the root which it names. During a heal over a held root it takes the engine's figure if that is larger, since growth counts as gain.

**Test.** `a_status_gives_the_stored_size_of_the_block_that_it_names`, in `crates/node/tests/cli/reasons.rs`.
