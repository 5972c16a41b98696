# A block of a second chain is fetched again and again

Fixed for misdated blocks, and open for the second seed. A sweep of the simulator found it, in seeds 840010875, 840013920 and 1000840000285. It counts against promise 3.

**How it shows.** A node has confirmed block 18. The validators sign another block 18, then blocks 19 and 20 on that with dates far in the future, and then stand still.
The node asks for block 19 eighteen times in 1.3 s, and gets its 12 kB each time. The simulator notices only when the node asks once more after a power cut.

**Cause.** A header from the future is no proof of two chains, so the node does not halt. It knows of block 20, and so wants block 19. When that block comes, its parent hash shows that it is not on the node's chain, and the node drops it.
Nothing records that, so the block is wanted again.

The third seed is like the first, with a peer 1 ms away: the node asks for one block of 10 kB 561 times in 1.9 s.

The second seed has no wrong date. The validators sign block 143 twice, and stand still. A node at 141 gets the chain's block 142 five times, and drops it each time.
By elimination, they had gone back two blocks, and the node held the new 142 against the first 143, which it knew as the highest header.

**Who is affected.** It takes validators that sign a second chain, and then stand still. The next block with a sound date should settle the matter: the node halts, or goes on. Until then the node wastes one block in each round trip.
It keeps its own block, and no answer is wrong.

**Fix.** A node fetches no block toward a header from the future until hashes link that header to its own block, or no peer has the links. To remember the dropped block would not have outlasted the power cut.

**Cost.** A node with a slow clock that lacks some headers waits one round trip longer for their blocks.

**Test.** `a_misdated_block_of_a_second_chain_is_not_fetched`, in `crates/sync/tests/traps/giving_up.rs`, stages the first seed's case. No test shows the second seed's, since a seed's draws change with every request that a node makes.
