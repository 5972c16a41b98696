# One unreadable sector made a follower a confirming node for good

Fixed in 0.5.0. A reader of the design suspected it, and a tester showed it on the real programs.

**How it showed.** A follower opened its store once while a sector of its block log could not be read. From then on it waited for its operator wherever a node that has confirmed blocks does.

**Cause.** The opening saved its base as confirmed, in case the sector had said so.

**Fix.** Nothing is guessed: `vows` has the second copy of that fact. While the sector stays unreadable the node still keeps its root on a small disk, and saves nothing about that.

**Cost.** A folder from before format 13 has no `vows`. If its first opening cannot read the only floor that names a confirmed block, the node later counts as a follower.

**Test.** `an_unreadable_sector_of_the_block_log_makes_no_follower_a_node_that_has_confirmed`, in `crates/store/tests/store/block_log.rs`.
