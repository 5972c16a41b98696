# Bearing the root sources that operators have

**Status: stands,** but BNB Smart Chain's Status [is now answered](snap-2.md). It softens the rule that reads stop as soon as a source names an earlier block.

**Problem.** Our tests had one sound geth as the source. With others, an operator met five faults.

| source | what happened | now |
|---|---|---|
| has pruned block 0 | no eth Status, so geth dropped us, and the advice was about keys | the header is asked for, which geth keeps |
| has a late backend | reads stopped after each late answer | eight such answers in a row are passed over |
| answers HTTP 429 | it was polled as before | no call until `Retry-After`, from 1 to 60 s |
| has blocks every 100 ms | a root was fresh for 0.8 s, and its timestamp is rounded down by up to 1 s | it is fresh for 2 s |
| its peers have only eth/68, or BNB Smart Chain's Status | "sent something invalid", or the advice about keys | the handshake is named |

**The late backend** cannot be told from a chain that has gone back and has no new block yet. To answer for as long as the root is fresh
would serve such an abandoned block for eight root intervals. Eight polls are under one, and with one late backend in three, nine late answers in a row have a chance of
1 in 19,683. A head on another branch still stops reads at once.
At first only answers were counted. With a root interval of 1 s, and freshness out of play, a source that took 1 s to answer then left the block readable for 9.9 s, and one that took 3 s for 27.9 s.
So the bound is now the time of eight prompt polls. A slow source pays for that: two late answers in a row can stop reads.

**Not done.** We do not join from BNB Smart Chain. Each side sends its Status before it reads the other's, so the form would have to follow from the network's id, and we had no such node to test with.
Taking the genesis from a peer's Status would let that peer choose it.
