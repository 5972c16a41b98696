# Millions of small codes cost the joiner's writer, and still do

## The problem

Three million accounts, each with its own code of 45 bytes, are 342 MB. They took about a minute to join from one server. The aim was 10 s.

We had suspected the server, or [its limit on requests](bugs/connections/small-codes-pass-for-a-flood.md). But the joiner's writer had 60% of all samples of both nodes, and the server's answering 14%.

- The index of codes was [a B-tree](bugs/room/index-of-codes-doubles.md), and each code was looked up in it four times.
- A code's debt left 170 bytes of commit records beside its record of 62. Those are garbage at once, so cleaning moved every code about once more.
- The engine searched its ordered set of free codes seven times for each, and went over all debts for each report.

## What was done

Both nodes ran on four cores of a busy Zen 5, once for each row unless two are given. The load differs, so the rows show only the trend.

| | join, s | the writer, s | load |
|---|--:|--:|--:|
| before | 77, 74 | 62, 58 | 190, 250 |
| Hash tables for the index; a debt's usual fields in one byte each; the engine searches only to change. | 55 | 38 | 170 |
| Small codes are looked up, read and hashed 32 at a time. Pages are now also packed by the verifier. | 34 | 23 | 100 |
| Those who wait for a code are found by its hash, and the writer's own set of known codes is gone. | 39 | 28 | 100 |

The last step shows no gain. On a quiet EPYC with AVX2, the third row took **16.6 s**, before pages were packed by the verifier. The writer had 10.9 s of that, the engine 5.8 and the server 7.7. The old code was not run there. **The aim is missed.**

The index has 256 tables of positions in a list of chunks, so nothing large ever doubles. The joiner's peak memory was 570 MiB before, and 670 to 720 in the last two rows. That rise has not been traced.

## What is left

Lookups are still over a quarter of the writer's time, since one that succeeds misses the cache four times, and cleaning makes three for each code.
The next step is not to make the garbage: write accounts together with their code, or keep codes in files of their own.

Later the verifying job made the records of code, and lookups came to overlap. One run on a quiet EPYC with AVX2 then took **15.6 s** and 602 MiB, and wrote 1.56 GB, so both aims are still missed.
On the busy machine the writer went only from 7.2 µs a code to 6.9. The rise in memory was probably the scrub, which begins after 30 s and listed every code twice: 76 bytes each. It now lists a few files at a time.

## A join from go-ethereum has the same shape

snap/1 sends no storage with an account, so each contract is a debt. `make bench-geth` ran once with four servers and two cores for the joiner, at a load of 130.

| servers | joiner's processor time, s | peak memory, MB |
|---|--:|--:|
| ours | 8.1 | 291 |
| go-ethereum's | 24.2 | 365 |

The aim was 1.5 times for both. Of those 24 s, the store had 33%, verifying 26%, the network 23% and the engine 14%.
RLPx's Keccak MAC alone took 3.8 s, nearly half of a whole join from our servers. It is serial within a connection, so only hashing several connections' frames in one set of lanes would help. That was not built.

Since then the usual slot's headers are compared and not parsed, which took decoding from 27 ns a leaf to 13 or 14.

With 5 million leaves at a load of 200, two later runs took 4.7 and 4.3 s against 2.0 and 2.1, and 472 and 297 MB against 258 and 289. Nothing was changed for this path.
