# A described fork counted only from its own time on

Fixed. A tester of the clients and connectors found it, against go-ethereum.

**How it showed.** The list had Osaka at a time that the source had since put off. From the listed time on, `CLZ` gave 255 where go-ethereum had an invalid instruction. Also, a `time` override past a fork that only the source had described got the old rules.

**Cause.** Only descriptions of forks that had begun at the block were compared with the list.

**Fix.** An answer with a current and a next fork says that there is none between them. The node saves those pairs, and refuses calls at a block where the list has changed the rules inside one. An override's time must be in the same described fork as the block.

**Cost.** None.

**Test.** `a_listed_fork_that_the_source_has_put_off_stops_calls_from_its_listed_time` and `a_time_override_may_not_pass_a_described_fork_that_the_list_lacks`.
