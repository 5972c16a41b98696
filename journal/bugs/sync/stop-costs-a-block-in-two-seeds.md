# A stop can cost a block that had already been fetched

Both seeds pass now, and were never traced: they began to pass while recovery was rewritten. Two bugs with the same sign [were found and fixed](stop-costs-a-waiting-block.md) afterwards.

## How it showed

At `6d8fdcaa`, 10,500 new seeds between 510000000 and 510020000 were run. Three failed.

    larkspur-lab simulate --seeds 510007326 --trace

In 510007326 and 510007338 a node that had been stopped cleanly fetched a block again, which the simulator counts against promise 3.
Both networks have nearly full disks, bad sectors, misdated headers and an equivocation, and no honest peer has blocks. Neither run had given a wrong answer by then.

In 510000582 the folder passed its limit by 2%. Its pages have 4,000 bytes, so that is probably [the bug of smaller pages](../room/smaller-pages-pass-the-limit.md).

## Cause

Not traced. It may be the node's fault or the simulator's.

## Test

`a_clean_stop_on_a_nearly_full_disk_with_bad_sectors_costs_no_block` runs both seeds.
