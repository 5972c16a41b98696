# A large answer is made again, and not kept

**Status: partly replaced.** Readers now [share one copy of an item](bugs/connections/crowd-has-an-answer-made-again.md), which is encrypted piece by piece. Only what does not fit even so is made again.

## The problem

A code or a block of 8 MB is one frame, and a peer with 1 Mbit/s reads it for a minute. With `--memory 256MiB` two fit. Evicting the oldest [let none finish](bugs/connections/large-answers-evict-each-other.md),
and a waiting line [let slow readers hold up fast ones](bugs/connections/reservations-hold-others-up.md). Those two entries have the measurements.

## The options

Only the last was built.

| way | why not |
|---|---|
| Ask for a large item in parts | Released nodes and other clients ask for it whole. |
| One shared copy of each item, sealed piece by piece | Slow readers of three different items fill the memory as before. Our library for AES-GCM also seals only whole messages. |
| Write frames to temporary files | Any stranger could make the node write gigabytes, outside the folder's size limit, and a full disk would stop serving. |
| **Keep a share of each frame, and make the answer again when that has been sent** | Chosen. The item is in the store or the block log anyway. |

## How

The connection keeps the cipher's state from before the frame. A serving thread seals the new answer from a copy of that state, and hands over the bytes from where the connection has got to.
The frame's last 16 bytes are its MAC, in both framings. If they differ from the first time, so does the answer, and none of it is sent. So no key stream is used for two texts, and nothing on the wire changes.

## Cost

By arithmetic, with 256 MiB and `n` equally slow readers of 8 MB, each answer is made at most about `n / 3` times. That is charged to the reader's address in the fair queue. While answers fit, each is made once.
A connection sends nothing while it waits for its next part.

A server with 256 MiB and nine threads for state was asked for five such codes by 100 readers of 200 kB/s. Its peak was 245 MiB, and it used 11 s of processor time in about half a minute. So the allocator now keeps no free memory
while an answer is made again. That gave 179 MiB, for 34 s. Meanwhile a new node joined in 2 s and one of 0.2.0 in 5 s, and nobody was dropped.

A tester had 100 mock readers fetch a code of 8 MB from a server with one core and 256 MiB. That took 8 s of processor time, where the waiting line took 1 s.
Beside a busy program, 6 to 28 readers that send no pings of their own were dropped, against none with the line and 82 with 0.2.0. Our ping [waited behind the unfinished frame](bugs/connections/ping-behind-an-answer.md).

## The receiver

It cannot forget what has arrived, so it keeps its line. Giving out memory only as bytes come was weighed, with room always kept for one answer to finish. On paper, ten equal servers then fill the memory
with beginnings, and finish one at a time where two did. So a faster peer gets one place beyond the limit instead.
