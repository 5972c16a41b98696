# A stop cost blocks that waited for an earlier one

Found by the simulator, in seeds 1000000000314 and 2000000002535. Each fetched block 17 again after a stop, which breaks promise 3. They had different causes.

## A floor pushed them out

The highest header that a node has heard of is saved as a floor in the block log. An append of only a floor made room like any other, and dropped
the file of the waiting blocks if those filled the log's budget. Only unchecked blocks were exempt. Now such an append drops no file that is needed.
That adds at most one file, since files with only floors go whenever a new one is begun.

Test: `blocks_that_wait_and_fill_the_log_outlast_any_number_of_notes`, which fails without the fix, and the first seed.

## They left the window

A block was saved only while it was in the window of roots. But peers serve older blocks from their block logs. The node was at 14, had fetched 17 to 19
from a peer that had nothing older, and dropped them when the window moved on. After a crash another peer gave it 15 and 16.

Now every block after the base stays in memory and is saved, as far as there is room. `WaitingBlocks` keeps one number for that, in place of a range.
It costs some writes to the block log during a heal that outlasts the window.

Test: `a_stop_costs_no_block_that_has_left_the_window_while_it_waited_for_an_earlier_one`, which fails without the fix.
`a_block_stays_saved_when_the_one_that_it_waits_for_leaves_the_window` asserted that such a block is dropped. It now asserts that it is kept, and is dropped once the node is past it.

## Wrong guesses

That the first block was refused for a misdated handover, and that the second had been replayed over a heal. A print of each append and each opening showed both causes.
