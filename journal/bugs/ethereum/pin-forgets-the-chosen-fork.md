# A pinned backup ran calls under another fork than its node's `--evm-fork`

Fixed. A tester of the operator's tools found it, against go-ethereum.

**How it showed.** A node on a chain with mainnet's id had `evm-fork = "prague"`. Its pinned backup ran `CLZ`, by mainnet's schedule.

**Cause.** The backup did not have the choice, and `pin` takes no settings from a file.

**Fix.** The choice is saved with the forks, and `pin` goes by it unless it has the flag itself. It costs nothing.

**Test.** `a_pinned_backup_runs_calls_under_the_fork_that_was_chosen_for_its_node`.
