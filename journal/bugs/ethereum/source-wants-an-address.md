# A source that wants an address in each search ended every subscription to logs

Fixed by [Proving a root source's answers](../../proved-answers.md), which no longer asks the source for logs. A tester of the clients and connectors found it, against go-ethereum.

**How it showed.** A proxy imitated a provider's rule. A search by address and block hash was -32603, and a subscriber with an address was disconnected at the first block: 3 of 3 runs.

**Cause.** The node asks for all logs of a block, to compare them with the bloom. It fell back on the client's filter only if they were too many.

**Fix.** That refusal is known by its words, and has the same effect. To fall back after any refusal would make each subscriber ask for itself under a rate limit.

**What is left.** As with too many logs, an empty answer that the bloom does not confirm is an error. That ends a subscription, and is common on a busy chain. To believe it [has lost logs](others-logs-stop-a-search.md). A source that says this in other words still gives errors.

**Test.** A third case of `one_contracts_logs_are_given_of_a_block_that_has_too_many_for_one_answer`, which fails without the fix.
