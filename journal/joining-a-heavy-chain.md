# Joining and following a heavy chain

## The problem

`fast-chain` had a wire ratio of 1.13 and was nine roots behind once synced, where the aims are 1.0 and three. `peak-chain` had 1.45, for 1.1. [All of the miss](first-runs-of-crowds-and-chunks.md) was catching up after the download.
A follower was to take 10 µs and read 6 kB for a change, and apply 150,000 a second on four cores. **The joins now meet their aims. The follower meets none of its three.**

The writer's steps were timed by the clock and by its thread's processor time, in a build that is not kept. The runs are on 32 virtual cores of an AMD EPYC with AVX2 only, which ran nothing else, with `linger` cut to 15 s.
Each is one run. The first row is from another machine.

## The join

| | `fast-chain` | lag | processor, s | `peak-chain` | lag | processor, s |
|---|--:|--:|--:|--:|--:|--:|
| before | 1.127 | 9 | 186 | 1.446 | 8 | 279 |
| with 1 and 2 | 1.036 | 4 | 196 | 1.002 | 7 | 173 |
| with all, and [pages packed where they are verified](packing-where-it-is-verified.md) | 0.936 | 2 | 116 | not run | | |

The changes were not timed one at a time in whole joins. What is known of each:

1. **The download stays in the page cache where blocks will read it.** A write of blocks makes replies pile up. The store took that for a fast link, and wrote them past the cache, so the next blocks read from the device. This was found by reading.
2. **A block is shared out by key, and the branches are hashed on several cores.** The serial part of planning fell from 16% of the time to under 3%.
3. **A late request that rolling forward waits for becomes new work.** Late tasks went only to idle peers, and only while the link had room. Neither is so during a download. One request held the blocks back for 20 s,
   and the download ended 29 s behind. It now ends 7 s behind. Most of that is the 16 roots by which bad peers can hold the pivot back.
4. **The append queue fills the page cache.** On memory that the virtual machine had never touched, that took 56 to 62% of the writer's time, and 7 to 8% otherwise. It now takes 1 to 2%.
5. **A joiner is not ready while its writer is still catching up,** for at most as long as a root is fresh. It had waited for a second from the end of the download, which was over long before the first fresh root.
6. **Trees stop being searched for holes when the download ends.** That was 8% of the time of each block until the next snapshot.

The first guess was that the writer waits for syncs. They were 2 to 3% of its time, so the next block is still not planned while the last is synced.
The first form of 3 changed nothing, in a trace that was the same to the second, since it still waited for room on the link.

## Following

`testing/lab/examples/following.rs`, on four cores and the disk, with blocks of 10,000 changes. Four ran at once, on one disk. These are from before the undo log, which adds to each.

| 50 million leaves | a second | µs | written, kB |
|---|--:|--:|--:|
| blocks 200 to 400, as cleaning sets in | 86,000 | 29.7 | 1.9 |
| runs of four, blocks 400 to 600 | 92,000 | 26.5 | 2.3 |
| uniform, blocks 100 to 200 | 97,000 | 26.7 | 1.8 |
| uniform, half of them inserts and deletes, blocks 300 to 400 | 77,000 | 32.1 | 2.5 |
| bursts of five times the rate, blocks 300 to 400 | 85,000 | 29.4 | 2.4 |
| all but the newest tenth dropped from the page cache before each block, before cleaning; 19.6 kB from the device | 53,000 | 38.8 | 0.7 |

| leaves | opening, s | memory then, MB | after 200 blocks | µs | a second |
|---|--:|--:|--:|--:|--:|
| 10 million, with cleaning | 0.06 | 17 | 343 | 27.7 | 84,000 |
| 50 million, as in the first row above | 0.14 | 34 | 443, after 400 | 29.7 | 86,000 |
| 300 million, one tree of 130 million, before cleaning | 1.46 | 214 | 558 | 19.7 | 147,000 |

In proportion, 10 billion leaves would take 7 GB and 50 s, which leaves a machine of 8 GiB no page cache. That is a projection, and the index grows in steps.

Planning is half of the time in the steady state, and cleaning 30%. Waiting for syncs is 17%, two thirds of it in cleaning.

| change | before | after |
|---|---|---|
| Cleaning fills files of its own. Blocks 400 to 600, in a tmpfs. | 3.2 and 2.6 kB written, and 899 MB of garbage | 2.6 and 2.3 kB, and 693 MB |
| Walks through the index use all cores. | 5% of the time | 2% |
| One walk lists a 64th of the store, and not one file. | | Not measured: it differs only beyond 16 GB. |
| A core for each 1,500 changes, and not all cores from 256 pages. | The writers of `giant`'s fifty servers took 38 s, and 19 in 0.1.0. | Not measured. |

Smaller chunks of pages, to stay in the second cache, gained nothing: 15.5 to 17.4 µs on one core, against 15.9.
Cleaning at first began the next file as soon as it had filled its own. That left a header unsynced beside a held root, which the simulator caught.

## What is left

- The profile is flat: the kernel's reading is about a quarter, and no function of ours but Keccak has over 5%. 10 µs and 6 kB need pages of which one small subtree can be read and checked.
- Cleaning waits for its own writes, and for the removal of files.
- A joiner that loses power for longer than the window was timed only in the simulator, with a fifth of the state and of the links, and a tenth of the changes. It lost power for 60 s at 80%, and was synced 10.7 s after it came back. A new join takes 75 s.
