# A log of headers, and fetching the links

Partly replaced: a node now [fills the holes and the past of its log](filling-the-header-log.md). [The design](../docs/design/headers.md) says what is built.

## The problem

A node kept one header for each number, for one window. After an absence, nothing linked the head to its own block, so it chose a chain by dates, and one rolled-back snapshot could make it erase confirmed blocks.
To [choose by parent hashes](the-anchor.md) it needs every header of the gap. Peers must have them, a gap may have millions, and no bad peer may hold the node up by withholding them.

## The log

| option | |
|---|---|
| Records appended to one file | Headers are fetched from the top down, and a restarted network replaces some. So the file would not be in order, and would need an index that grows. |
| A fixed slot for each header | A handover needs 32 bytes more, and a parent hash is then needed for each header, or one bad sector cuts off all later ones. |
| **A sector for each 50 numbers** | The first header is whole and the rest take 76 bytes. There is no index, any order will do, and a sector stands alone. Chosen. |

A page is written over in place and is not synced with its block. That is safe only because the log vouches for nothing: each reader starts from a trusted hash.
We first meant to keep in memory which stretches of the log are on the node's chain, and to trust a read by number. But a power cut can undo the write that displaced a rival's page. To rule that out, every opening would have to hash the whole log, 6 s for a year of 12 s blocks.
Instead the engine asks its own log as it asks a peer, by hash, in a job. So the engine still reads no disk, and a wrong link cannot be built.

A page with many handovers or gaps first spilled into a sector 4 MiB further in the same file. We took spills for rare, and the hole for free. The simulator's tight disks, which count a file's length, showed both to be wrong in four tests. Spills now have a file of their own.

## The links in memory

A map from child to parent is too large for a long gap, and too slow to walk at each step. A *line* is a set of ancestors of one block, so two of its blocks are related by two lookups. A line is thinned out after each 16,384 blocks.

Thinning caused two bugs. A fetched run was judged to be on the node's chain after its top had been thinned away, so only 10,016 of 25,001 headers reached the log. A test found that.
And a node that came back by blocks would have reached the end of the dense part with its base linked and the next block not. That was found by reading. A wanted link now includes the block after the lower one.

## The fetcher

The scheduler for state was not used. Its tasks belong to a pivot and run side by side, while a gap is one chain of requests, each of which needs the answer to the last.

A count of tries for each peer cannot bound the wait, since a peer can reconnect. Nor can a deadline that progress renews, since a peer can send one true header at a time. So the time belongs to the lower block, and each header gives back only 2 ms.
A peer that sends 500 true headers a second is never cut off, and needs 33 minutes for a million. Beside an honest peer it is passed over.

A released peer sends one header for a request, and 0.1.0 and 0.2.0 send a block of up to 64 KiB with it. 32 such requests at once would let a bad peer waste 2 MB for one true header. So a peer is asked for at most four times what it has just sent.

## What it costs

| | |
|---|---|
| disk | 81.9 bytes a block, and no sync before a block is answered |
| a join | no request, and one sync of the log after the join has ended |
| a return over 25,000 blocks | three round trips and 1.9 MB, in the engine's tests |
| the same over 30,000, beside 30 peers that stall, refuse or trickle, and may reconnect | at most 2 s of virtual time, with a round trip of 20 ms |
| a return where no peer has the headers | 2 s from the first connection if all peers say so, and 10 s if one keeps silent |
| 10,000 headers | 760 kB; 34 to 39 ms to serve, 24 to 25 ms of the engine's thread to check, and 15 to 17 ms to log |

The last row is from three runs on a machine that was busy with other work. Most of it is hashing each header two or three times, which could be done once.

## What is left

- The links over skipped roots (`Skip`) stay for root sources. Their headers cannot be hashed again, so they are in no log, and held roots would be hidden after a restart.
- Nothing looks for holes in the log. A node fetches lost headers again only when it needs a link across them.
- After a restart of the network from an earlier block, a node that heals logs the new chain only from 10,000 blocks below its old one.
- The simulator's peers all speak `lark/3`. Fetching from released peers is tested in the engine's tests and with the released programs.

## Tests and judges that changed

| test or judge | change | why |
|---|---|---|
| `known_issue_a_confirmed_block_is_confirmed_again_after_a_heal_over_headers_that_no_peer_shows`, and `…_if_a_peer_has_the_headers_between` | Replaced by `…_after_a_heal_and_a_crash_without_any_peer`. | The node has the headers itself. Both expected -32020 in some case, and the new test expects success with no peer. |
| The simulator's bound on the folder | It leaves the header log out, and bounds that at two sectors for each 50 blocks. | P53 now has the header log on top. |
| The adversary's lists of misbehaviours | They have "altered headers", and a tenth kind of flood. | The new request. |
| Tests of message codes, of framing and of `admin_peers` | They name `lark/3` and its 64 ids, and `lark/4` as the unknown version. | It is the newest version. |
| The outside check's relays and taps | They speak `lark/3` between two new nodes, and as before beside a released one. A relay drops the messages of `lark/2`. A link that withholds state and blocks lets headers pass. | A node that comes back needs the headers. |
| `upgrade-read` | The older node is given a peer for its last run. | A folder of 0.3.0 says that it had none, and `block` then rightly signs. |

## The log must be synced after all

The first version synced the log only beside a heal and at a stop, since an opening refills it from the block log. The outside story `backlog` showed the hole, in one of its first two runs.
The only server lost power, and its block log was damaged too. Headers of many blocks were then gone for good, and a node that had confirmed blocks waited for ever at `unlinked`.

The writer now syncs the log when it has finished a write and no other is waiting. The block has been answered by then. The story is unchanged, and passed in two runs of two.
A writer that never rests leaves the log to the kernel's own writeback. The simulator does not run this sync, so it tests the harder case. The cost on a slow volume was not measured.
