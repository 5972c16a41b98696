# A damaged store passes its size limit, and names a root that it lacks

Open. The simulator found it, in seed 740018417. It came with [keeping the way back to dropped records](../damage/dropped-records-come-back.md), and the seed passes without that.

**How it shows.** A node has lost two pages of root 80, and heals toward 85. It does not say that it is synced. Its folder passes the limit, and it says that this is to keep root 80, which does not verify.

**Cause.** By the code, the files from before a drop now outrank the size limit, and `kept_root` names their base although that is not whole.

**Why it stands.** Those files could yield to the limit once a heal has begun. That would bring back part of the loss that they prevent, and has not been tested.

**Test.** `known_issue_a_damaged_store_that_passes_its_limit_has_the_root_that_it_names`.
