# A reset left a network that took no block

Fixed in 0.5.0. A tester of the operator's tools found it.

**How it showed.** The operator removed `[genesis]` from a file with an `[epoch]`, as the reference said. `init` succeeded, and no node took block 1.

**Cause.** `init` did not look at the epoch, and header 0 is of epoch 0.

**Fix.** `init` refuses that file before it loads anything, and says what to remove.

**Cost.** None.

**Test.** `a_network_that_is_reset_gets_a_new_genesis_and_refuses_the_data_folders_of_the_old`, in `crates/node/tests/cli/bad_input.rs`.
