# With `state` linked to another disk, the alerts measured the wrong one

Fixed. A tester of the operator's tools found it.

**How it showed.** The store's disk had 210 MB free, which was too little. `/status` said 52 GB, and gave no warning.

**Cause.** The monitor asked about the data folder. The store itself asked about its own, and so kept to its room.

**Fix.** The monitor asks about the store's folder once that exists.

**Test.** `the_free_room_is_that_of_the_disk_to_which_the_store_is_linked`, which fails without the fix.
