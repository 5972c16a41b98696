# Calls and a source's answers took many times `--memory`

Bounded, but they still come on top of the setting. It was left open by the fix of [held headers](held-headers-pass-memory.md), which a tester of root sources had found.

**How it showed.** With `--memory 256MiB`, a made-up receipt of 7 MB took a node to 376 MiB. One heavy call takes 96 MiB, and eight could run at once, whatever the setting.

**Cause.** A receipt, a transaction or a block was read into a tree of values. The number of calls at once went by the cores alone.

**Fix.** Their fields stay text, as lists of logs did already. One call runs at a time for each 128 MiB of the setting, so all together take less than the setting again, which an operator is told to leave free.
After a long call the allocator gives its free memory back, so that this does not add to what the next one takes.

**Cost.** Fewer calls run at once under 1 GiB: two at 256 MiB, of which one client gets one.

**What is left.** The least setting has 32 MiB for copies of calls and answers. Neither one call at its limits nor one answer of 17 MiB fits in that, so no rule for taking turns can help.
Either their limits fall below what go-ethereum answers, or a stranger's call evicts held roots and blocks, or the least setting rises. None of those was built.

**Test.** `a_receipt_and_a_block_of_many_small_parts_fit_in_the_least_memory` and `one_clients_calls_take_no_more_than_half_as_much_again` fail without the fix. `known_issue_one_heavy_call_takes_more_than_the_least_setting_has_for_it` bounds the rest.

The second of those once failed under load. One busy thread on its core makes it do so: calls have niceness 15, so each of the eight runs into its 5 s, and their queue passes a request's 30 s. `scripts/test` now runs the last two by themselves.
That HTTP 408 stays, and `known_issue_calls_that_queue_behind_their_clients_slow_ones_get_http_408` shows it.
