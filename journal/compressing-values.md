# A range's values are compressed while both nodes have the time

**Problem.** A join of `far-home.toml`, whose values repeat as mainnet's do, received 0.87 of the flat size, and its link was full throughout. Keys are random, but the slots' values are not,
and they already travel in a string of their own. The aim was 0.78. **It is missed: the join now receives 0.815.**

## Who decides

Compressing adds about 55 ns a leaf to the 70 that a server takes to read one. Decompressing adds 8 ns to a joiner's 21 of decoding. Neither is worth it where the processor is the limit.

| option | against it |
|---|---|
| The server compresses when its socket is full | A server with fifty slow joiners has fifty full sockets, and its processor may still be the limit. |
| A flag in each request | The engine and the serving code would carry it through five kinds of request, and neither knows how busy the node is. |
| The server alone decides, for any `lark/3` peer | A joiner whose core is full would pay. |
| **Each node says whether it has time** | One more message. |

The monitor already samples the node's processor time once a second. Below 70% of the cores, the node asks for compressed ranges and makes them. It sends `Compress` just before a request for a range, and only when
its wish has changed, so a follower sends none. Nothing tests whether the link is the limit. If neither processor is, then compressing costs no time, and bytes often cost money.

A synced node does not notice that *other* programs have its cores, since it does not read its threads' waits.

## Level and trial

Values of 250,000 accounts of that state, cut into replies of 512 kB, as a share of their plain size:

| Zstandard's level | trees of up to 256 slots | larger trees | ns a slot to compress |
|---|--:|--:|--:|
| 1 | 0.915 | 0.632 | 64 |
| **2** | 0.897 | 0.609 | 78 |
| 3 | 0.891 | 0.607 | 90 |
| 6 | 0.885 | 0.603 | over 220 |

The times are for a large tree alone. Noise takes 4.6 ns a slot.

**The wrong guess** was to try a sample of 4 KiB first, as the frames' snappy does. Small trees repeat only between clones of one code, which lie far apart in a reply. So the sample shrank
in hardly any range of accounts, and even 32 KiB shrank by only 5%. Now the whole is compressed. After eight ranges in a row that did not shrink, a connection tries only every eighth, so random values cost about 0.6 ns a slot.

| `far-home.toml`, full size | bytes a leaf, by `serving_cost` | received, of the flat size | the join, s |
|---|--:|--:|--:|
| not compressed | 41.89 | 0.87, at a scale of 0.25 | |
| level 1, after a sample (commit "Compress the values of ranges while both nodes have processor time to spare") | 39.60 | 0.831 | 60.0 |
| **level 2, whole** | 39.08 | 0.815, 0.814, 0.817 | 58.1, 59.7, 58.8 |

The link needs 66.4 s for the flat size. All nodes shared three cores of a busy machine, which does not affect the bytes.

Code was compressed already. Level 3 would take it from 0.322 to 0.321 here, and from 0.316 to 0.283 on mainnet, which is 0.5% of a join. It stays at level 1, since all versions get the same message.

## Why 0.78 is out of reach on this state

Of its 415 MB, the packed leaves are 313 and the code 18, which is 0.797 before any block, lie or request that was made twice. About 230 of those megabytes are keys.
The lab's small trees hold a quarter of the slots and shrink by a tenth. On mainnet they hold 7%, and shrink by half.

A sample of mainnet, 26,000 accounts of 2022 with their 39,856 slots, went from 36.58 bytes a leaf to 33.40. Its flat size is about 44.0, so that is from 0.83 to **0.76**, without code. The sample has no large tree, and is not in the repository.

## What a peer can do with it

- The message's `size` bounds what it unpacks to, as before, and is checked against the request before anything is decoded.
- The keys and lengths are read first. The frame is unpacked only if they add up, and into a buffer of exactly that size. The decoder keeps no window, whatever the frame asks for.
- The compressed string must be shorter than the plain one. So padding a frame wastes no more of the link than not compressing does, and the bound on bad peers counts the bytes as they were sent.
- A slot can now take seven bits and unpack to 64 bytes, where it was 15 bits and 33. Code has always had a higher ratio. The `garbage` and `flood` peers send such ranges.
- A leech can ask for compression, and the lab's do. That raises a server's cost until it passes 70% of its cores, and then ends, for honest joiners too.
