# A reload forgot what the source had said of its forks

Fixed. A tester of root sources saw it in the code.

**How it showed.** After a new network file, a call failed while the source gave no `eth_config`. One at a held block from before a fork would have failed for good, since no source describes a past fork.

**Cause.** The answers belonged to the node that a reload replaces.

**Fix.** The new node takes them over. A restart still forgets them, which gives errors and no wrong result.

**Test.** The end of `the_price_of_blob_gas_is_never_guessed_and_once_known_outlasts_the_source`, which fails without the fix.
