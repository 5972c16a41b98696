# A block was fetched again after several faults in a row

Fixed. Three seeds had three causes. None gave a wrong answer, but the simulator counts each against promise 3.

| seed | what happened | fix |
|---|---|---|
| 1000110022864 | Sectors went bad under the mark and the log, and the store went back from block 4 to 2. Blocks 3 and 4 were whole among the saved ones, but an opening read only those up to the base. | Saved blocks after the base are applied again. |
| 2000110057615 | Block 22 was saved, and after a restart was replayed over an unfinished heal. The tip had passed it, so the next checkpoint dropped it. After a crash a submitted block had the heal taken back, to block 21. | While a heal can be taken back, blocks are kept from the base on, and not from the tip. |
| 403795071 | Block 9 came during a heal to root 8, whose tip had left the window. While that root was being declared there was no pivot, so no block seemed to be needed, and the node forgot for good that this one was unsaved. It then held it for seven seconds, and crashed. | Whether a block is needed is asked anew at each step. |

## Wrong guesses

The first seed was put down to the check: the bad sectors might have held the only record of that block. They did not.

In the third, the block should have been applied at once. The node had already chosen a later pivot, and `Follower::may_end_heal` lets no block end a heal short of its
pivot while peers have lately served state. That had been the heal before. It costs time, and is not changed.

## Cost

Blocks that are replayed over a heal which then goes on for a checkpoint interval are written once more.

## Test

`several_faults_in_a_row_cost_no_block` and `a_block_that_came_during_a_heal_is_saved_if_that_heal_ends_just_before_it`, in `testing/simulator/src/tests/`.
