# A crowd that is killed together with its server can stay stranded

Open. It was found while [a restarted crowd](restarted-crowd.md) was being fixed.

## How it showed

Four far joiners and their server are killed at the first moment at which each leaf is on some joiner's disk. Only the joiners start again. In 2 of 60 seeds, 29 and 51, none finished. No wrong answer is given.

## Cause

Ranges that came after the last checkpoint outlast a kill. The trie nodes that prove them are saved only by a checkpoint. In seed 51 all four were left with a debt,
and kept refusing each other pieces of one large tree. Which node was lost was not traced, but the interval decides:

| checkpoint interval | stranded |
|---|--:|
| 100 ms | neither of those two seeds |
| 2 s, the default | 2 of 60 |
| 60 s | 3 of 8 |

## Fix

None was built. More checkpoints only make it rarer. The nodes would have to go into the proof log before each write of ranges, which costs every shared download one more write each time.

## Cost

None.

## Test

`known_issue_a_crowd_that_is_killed_together_with_its_server_finishes`, in `testing/simulator/src/many/tests/dead_server.rs`.
