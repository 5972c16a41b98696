# A stop could cost a block that had already been fetched

Fixed. The simulator found it. Its seeds began to pass when recovery was rewritten, but the cause had stayed.

## How it showed

At `6d8fdcaa`, 10,500 new seeds between 510000000 and 510020000 were run. In 510007326 and 510007338 a node that had been stopped fetched a block again, which breaks promise 3.
Both networks have nearly full disks, and no honest peer has blocks. A third seed, 510000582, passed the size limit by 2%, probably by [the bug of smaller pages](../room/smaller-pages-pass-the-limit.md).

## Cause

Both seeds were run on `2747e9ce`, with a print of each save of blocks and of each file that the block log dropped.

In both, blocks had been taken over a heal, and waited unchecked in the block log. A checkpoint then saved the blocks that waited in the engine, and the log went over its budget.
It dropped its oldest files, and wrote again only the blocks of the kind that it was saving. So the unchecked ones were left only in memory, and the next opening had an earlier tip.
Saving unchecked blocks could push out waiting ones in the same way.

Each kind may take half of the budget. That is passed by the records' overhead, by other blocks in the same files, or by one large block.

## Fix

An append carries along every block that is still to be applied, of either kind, if its file is about to go.

## Wrong guesses

That the stop was clean: it was a power loss in one seed, and a kill in the other. And that bad sectors, misdated headers or the equivocation mattered, or [two other bugs with the same sign](stop-costs-a-waiting-block.md).

## Cost

While both kinds are near their limits, an append reads and writes some of them again, and the log can pass its budget by their overhead.

## Test

`unchecked_blocks_and_those_that_wait_for_an_earlier_one_do_not_push_each_other_out`, which fails without the fix. `a_clean_stop_on_a_nearly_full_disk_with_bad_sectors_costs_no_block` runs both seeds.
