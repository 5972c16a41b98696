# A shorter branch took `latest` below `finalized`

A tester of clients showed it against real go-ethereum. 0.2.0 has it too.

**How it showed.** A chain without access lists replaced blocks 8 and 9 by one. Block 7 was `finalized`. The node healed to a late peer's block 4, and answered from there for as long as its other peer was paused.

**Cause.** A base that the source had left for a lower head set no floor at all, so the peers' votes could choose any fresh root.

**Fix.** `floor_of` gives the common ancestor. Where links are missing, it gives the highest block that can be that. At first it took the start of a heal that had skipped the ancestor, which a tester of the fix showed; `nor_does_it_if_a_heal_has_skipped_that_ancestor` has that case.
A floor at the source's head was not chosen: after a long rollback it would move with every root, and no late peer would be of use. So a rollback below all known links still leaves no floor.

**Test.** `a_shorter_branch_takes_a_node_no_further_back_than_the_common_ancestor` in the traps fails without the fix. The tester's script passes, with and without the pause.
