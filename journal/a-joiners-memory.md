# On a fast link, half of a joiner's memory is the allocator's

**Status: stands.** Nothing was changed, and on such a link the aim of 512 MiB is missed.

**Problem.** At 1 Gbit/s a joiner of 200 million leaves stays under 512 MiB. With the default settings on `ten-gig.toml`, twelve cores and a disk that
others kept busy, it reached 572, 590 and 595.

**Where it is.** We counted the live allocations by size, ten times a second. They came to 320 MiB at most: 110 of index at the end, and up to 210 of replies
on their way to the disk. The process had about 270 MiB more throughout. mimalloc keeps blocks of different sizes in different chunks of 32 MiB, starts
each thread's search in a different chunk, and gives free memory back after four seconds. Replies have all sizes and pass through all threads, so every chunk stays in use.

## What was tried

The peak between the 5th and the 12th second of that join, and the processor's seconds for a gigabyte received. One run each, on a loaded machine.

| | MiB | s a GB |
|---|--:|--:|
| as it is | 476 | 7.2 |
| give memory back after 0.4 s | 423 | 8.0 |
| give it back at once | 253 | 10.2 |
| six threads in each pool, for twelve | 458 | 7.3 |
| ask for nothing while 32 MiB wait, for 80 | 430 | 7.0 |
| that, and verify nothing while 42 MiB wait for the writer | 426 | 7.2 |
| both, and give memory back after 1 s | 394 | 7.4 |

Whole joins peaked at 567 MiB with a queue of 42 MiB, and at 519 if also nothing was verified while 32 waited for the writer. But that second rule made an unlimited
join of 20 million leaves take 4.8 to 5.8 s, for 3.8 to 4.5.

So what meets the aim costs either two fifths more processor time, or a pipeline too short for the link that causes the miss. We kept the speed. Who has such a link and
little memory can lower `--checkpoint-bytes`: at 64 MiB, 20 million leaves took 349 MiB, for 471.
