# A damaged store passes its size limit, and names a root that it lacks

Fixed. The simulator found it, in seed 740018417. It came with [keeping the way back to dropped records](../damage/dropped-records-come-back.md), and the seed passes without that.

**How it shows.** A node has lost two pages of root 80, and heals toward 85. It does not say that it is synced. Its folder passes the limit, and it says that this is to keep root 80, which does not verify.

**Cause.** By the code, the files from before a drop now outrank the size limit, and `kept_root` names their base although that is not whole.

**Fix.** `kept_root_number` names only a whole root, and `lost_root_number` a root whose files [are kept](../../a-set-back-store-deletes-nothing.md). Those files could have yielded to the limit once a heal had begun, but that would bring back part of the loss that they prevent.

**Test.** `a_damaged_store_that_passes_its_limit_does_not_name_the_lost_root_as_kept`.
