# Serving is shared by cost, and a cost is more than bytes

**Status: partly replaced.** The table of costs stands. Against what is argued here, a request is now charged
[its measured time](attacking-the-bound.md#found-and-fixed) where that is more.

**Problem.** A leech asks for what is costliest, and some requests take many reads and yield nothing.
Taking turns by request, or charging by bytes sent, would give it most of a server.

**Measured** with the `serving_cost` example on 20 million leaves, from memory, on a busy machine. Ranges
cost 96 to 140 ns a leaf packed and 112 to 173 in snap/1 (four runs), answering and encoding together.

| the costliest request of each kind | time | charged, in MB | ns for each byte charged |
|---|---|---|---|
| a range of 2 MiB | 7.2 to 10.6 ms | 2.1 | 3.4 to 5.0 |
| 4,096 storage trees of missing accounts | 30 to 45 ms | 16.8 | 1.8 to 2.7 |
| 1,024 unknown codes | 0.6 to 1.0 ms | 4.2 | 0.2 |
| 4,096 scattered nodes, at first | 166 ms | 16.8 | 9.9 |
| 1,024 scattered nodes, now | 47 to 63 ms | 12.6 | 3.8 to 5.0 |

**Choice.** A lookup is charged as 4 KB, and the peer that has been charged least goes next. The first
guess, that a node is one lookup, was wrong by three times: most nodes are hashed again from a page. A
node now counts for three, and an answer has at most 1,024. No request then buys more time than a plain
range does. Unknown code is overcharged from memory, but is a random read on a cold disk.

Charging the measured time would need no table, but the simulator could not replay it, and a server's
own slow disk would be held against whoever asked. Time only ends an answer early.

**A full queue drops the request.** A refusal would be kinder, but go-ethereum takes one to mean that we
lack its root, and does not ask again until its pivot moves.
