# A listed fork that kept the blob settings stopped all calls

Fixed. A tester of the clients and connectors found it, against go-ethereum.

**How it showed.** From that fork on, every call was -32004 under the file that `network from-source` had written.

**Cause.** A described fork was matched to the list by its rules, so the earlier fork seemed to be the later one with a wrong date.

**Fix.** It is matched by the list's entry.

**Cost.** None.

**Test.** `a_listed_fork_that_keeps_the_rules_of_the_one_before_does_not_contradict_that_ones_description`.
