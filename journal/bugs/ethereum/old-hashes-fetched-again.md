# A call that read many old block hashes always timed out

Fixed. Found by a tester of leads.

**How it showed.** A call that read 256 hashes, from a source 50 ms away, timed out 14 times of 14.

**Cause.** Those that are over 128 blocks old were asked for by number, and none was kept, since a number may come to mean another block.

**Fix.** Each is kept with the head under which it was last used, and counts while that is on our chain.

**Cost.** About 200 kB. The first few such calls still time out, and each gets further.

**Test.** `the_hash_of_an_old_block_is_asked_for_once`, which fails without the fix.
