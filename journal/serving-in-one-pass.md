# From page to frame in one pass saves a server a sixth, and not a half

## The problem

A leaf cost a server 114 to 190 ns. The aim was 0.55 of that. A profile of two servers that sent 20 million leaves, on a Zen 5 at a load of 40, gave 137 ns:

| | ns a leaf |
|---|--:|
| scanning pages into lists, and encoding those | 66 |
| the kernel, for reading | 26 |
| the kernel, for sending | 26 |
| GCM 9, moving the message to make room for its head 2, the rest of the network 8 | 19 |

## What was built

Each step was timed by `serving_cost`. The machine's speed changed by a half within a minute, so a figure is the time to read and encode, over the time to decode the same answers. The decoder did not change.

| step | over the time to decode |
|---|--:|
| before | 4.6, 4.9 |
| Leaves go from the page into the packed strings, with no list between. | 4.7, 4.8 |
| The adjoining pages of a branch are read in one call. | 4.0 |
| The loop that writes the gaps keeps its state in registers, and plain accounts are not parsed. | 4.0 |

Side by side on one core, those three took 44.8 ns against 55.6, and at another time 60.8 against 73.3.

Then the buffer in which a range is gathered became its frame. In a node, `memmove` had taken 0.9 times as long as GCM on the answering threads, and now takes 0.6. On the network's threads it is gone.

The answers are the same byte for byte. `serving_cost --age --check` gives the old code's four digests: both encodings, at the newest root of an aged store and at the oldest.

## What it gains in a node

One joiner was served by old and new servers at once, on the same four cores, at a load of 75 to 120. These are ns a leaf in four joins.

| | answering | sending |
|---|--:|--:|
| `2884e62c` | 107, 100, 70, 82 | 61, 52, 43, 50 |
| all four steps | 93, 89, 57, 66 | 47, 45, 37, 37 |

That is 0.78 to 0.88. On a quiet EPYC with AVX2, `one-server.toml` ran in turn with 0.1.0, before the last step:

| | answering | sending |
|---|--:|--:|
| 0.1.0, at 1 Gbit/s | 87, 86, 88 | 48, 49, 50 |
| now | 85, 80, 71 | 56, 53, 49 |
| 0.1.0, without `downlink` | 89, 93, 87 | 37, 39, 37 |
| now | 88, 80, 69 | 48, 43, 37 |

That is 0.85 to 1.08, and includes the sending queue, which 0.1.0 did not have. **The aim is missed.**

## Wrong guesses

- **That the lists were the cost.** Doing without them gained nothing by itself. The format needs two passes anyway, since the width of a gap depends on a whole run. What is left is spread thin:
  no function has a tenth of a server's time. The one pass was kept because it lets the frame be written in place, and a piece be kept encoded.
- **That a node's buffers were cold.** Prefetching 1 KiB ahead of each string gave 58 and 74 ns, against 57 and 66. With a single answering thread as well, it gave 53 and 69. Neither was kept.
- **That answers fill their requests.** The first version used the buffer only if it was two thirds full, and so hardly ever: a joiner allows for half as much again as it expects.
  A message now waits in a buffer of up to three times its length, and is charged for that.

In a profile of 0.1.0, the kernel and the network's threads alone took 50 of 92 ns. So 0.55 would need scanning and encoding to cost nothing.
What may be left is in sending. With `TCP_NOTSENT_LOWAT` at 2 MB for 32 KiB, the kernel's part of that was 14 ns against 19, in one run each.

A later profile of four servers at 200 Mbit/s, from a tmpfs, found nothing large either. Of the whole process, reading took 14%, sending 9%, GCM 5%, and page faults 5%, fewer as the join went on.
The servers of `eight-cores --scale 0.3` took 89, 85 and 95 ns a leaf to answer and send, on a quiet EPYC.

## Sending a piece again

In the request logs of 40 joiners and 10 servers, 26% of the bytes that joiners sent by hash repeated an answer among their last 32 MB. For the servers it was 9%.
A joiner also hashes the storage in each piece of accounts. So whole pieces are kept by node and span, in a sixty-fourth of the shared memory. What that saves a crowd has not been measured.

Answers to requests that name a root are not kept: 4% of those repeated.
