# `init` left a state if it could not write the network file

Fixed. A tester of the operator's tools found it.

**How it showed.** With a read-only network file, `init` failed, and a second one was refused since the folder had a state. P56 says that a failed one leaves none.

**Cause.** The genesis was added to the file after the store had got its name.

**Fix.** It is added before. If `init` is killed between the two, the next takes its timestamp from the file and makes the same genesis.

**Cost.** After that failure the state is loaded again.

**Test.** The end of `a_network_file_that_has_no_room_for_its_genesis_is_left_as_it_was`, which fails without the fix.
The tester's script still reports the bug, since it looks for the state only after a second `init`. That one now succeeds, which it does only in a folder with no state.
