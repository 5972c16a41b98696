# After eight heals a node denied a block that it had confirmed

Fixed in 0.5.0. A tester who checked the clients' record found it.

**How it showed.** Block 2 could still be read, and its submission got -32020, "no record".

**Cause.** Each commit has the runs of checked blocks, and so only the last eight.

**Fix.** The header log has a bit beside each header. An opening sets those bits again for the newest 1,000 blocks of each run, which covers a crash and an upgrade.

**Cost.** Eight bytes in a sector that had room for them, and one read of that log for each submission. The header log has no parity, so a bad sector there costs 50 such bits. The node then answers -32020, which claims nothing.

**Test.** `a_confirmed_block_succeeds_again_after_any_number_of_heals`, in `crates/sync/tests/traps/confirmations.rs`.
