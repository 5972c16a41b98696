# A crowd that read one large code took a whole core

Fixed. Found by a tester of [making large answers again](../../making-large-answers-again.md), which caused it.

## How it showed

100 mock peers each read a code of 8 MB at 200 kB/s, from a server with 256 MiB and three cores. These are the server's processor time and peak memory, in one run of each on a busy machine.

| | before | after |
|---|--:|--:|
| one code, by `snap/1` | 35 s, 120 MiB | 2.2 s, 89 MiB |
| one code, compressed as in `lark` | 59 s, 219 MiB | 2.7 s, 192 MiB |
| five codes, by `snap/1` | 39 s, 112 MiB | 7.1 s, 121 MiB |

## Cause

Each connection kept its own encrypted copy, so each had a hundredth of the memory. The whole answer was read, encoded and sealed again for every 200 kB that were sent.

## Fix

An answer is kept unencrypted, in slices, and equal slices are kept once. A frame is sealed once, for its head and its MAC. Both framings encrypt in counter mode, so each slice is then encrypted as it is written.
An answer that is made again is no longer sealed: a hash shows that it is the same. Nothing on the wire changes.

Each reader is charged its part of a shared slice. To charge the first holder would have been simpler. But to evict that one would free nothing, and the next would be evicted in turn.

## Cost

A large answer is encrypted twice, the second time on the network's threads. Readers of more different items than fit, or of far-apart places in them, still have their answers made again. That is charged to them in the fair queue.

## Tests

`a_code_is_made_once_for_each_reader_although_the_memory_holds_only_two_copies`, in `crates/net/tests/sockets/large_answers.rs`, fails without the fix.
`frames_are_the_same_if_they_are_sealed_in_parts` and `readers_of_one_item_are_charged_for_it_once_however_they_read_and_leave` check its two halves.
