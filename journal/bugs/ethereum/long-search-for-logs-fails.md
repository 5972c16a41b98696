# A long search for logs failed

Found by a tester of root sources, against real go-ethereum, in plain use; no release had it.

## How it showed

A search for a quiet contract was -32008 every time. A search of 140 old blocks without logs timed out on a source that was 250 ms away, and was refused by one that allows 25 calls a second.

## Cause

The witness, which shows that a backend has the end of a range, was sought over the whole range, and a busy contract's logs passed every limit. To find a witness, up to 128 headers were fetched one after another.

## Fix

If the wider search has too many logs (at first any failure counted, and a tester of the fix got `[]` after one HTTP 502), the witness is sought in the last eighth of the range, at most 128 blocks, and so on. One step to 128 blocks was not enough: the tester's 45 blocks had 45,000 logs. A log there that the first answer lacked is an error. Headers are fetched as for a denial: 16 near the head, and one below any reorganisation. So an empty answer for a range that is both old and quiet is the source's word. A node that has just joined can still meet a limit of 25 calls a second in its first search near the head. It keeps the headers, so the next one needs fewer.

## Test

`a_long_search_for_a_quiet_contract_needs_neither_a_busy_ones_logs_nor_each_header`, which fails without the fix.

## Again, behind a slow link or with reth's words

A tester of clients got -32603 for the same search when the wider one timed out, or was refused in words that the node did not know. Now a timeout narrows it, and so does any refusal that comes twice. HTTP 5xx and 429 stay errors.
[The probe](../../many-backends.md#a-probe-in-the-same-batch) cannot replace the witness or shorten its range, because nothing shows whether a balancer splits batches.
A search that meets a rate limit by itself waits for up to 2 s. The test's last case fails without this.
