# Journal

One file for each key decision: the problem, what was tried, the numbers, and what was guessed wrongly.
Figures are of the code as it was then.

## Syncing

- [Scheduling: cut by density, pace by rate, and free rather than cancel](scheduling.md)
- [The engine was taken apart before its rules were changed](engine-owners.md)
- [Scheduling by lot, so that no gang can hold a task](bounded-harm.md)
- [The worst gang is searched for, not scripted](searching-for-gangs.md)
- [The bound was attacked by someone who had not built it](attacking-the-bound.md)
- [Each special case of the scheduler was switched off and measured](fewer-mechanisms.md)
- [A slow link is left to a few peers](slow-links.md)
- [Healing fetches single nodes, not small ranges](healing-by-nodes.md)
- [Healing by diffs: the joiner sends one byte for each hash that it has](healing-by-diffs.md)
- [A debt is asked for only where its account is confirmed](confirming-debts.md)
- [One flag told a leaf from an extension, and a node now doubts itself](doubting-ourselves.md)
- [Healing is the method, and blocks help only when it is outrun](healing-against-blocks.md) (overturned)
- [Rolling forward is the default, and the pivot keeps up with the head](rolling-forward.md)
- [Blocks that wait are saved, and the 2 s count from verification](waiting-blocks.md)
- [What a heal of 63 roots costs, and what is left](heal-cost.md)
- [A block does not wait long for a peer that has never answered](first-block-wait.md)
- [A root source gives heads, and nothing else](root-source.md)

## The chain

- [Whether a root is the chain's is asked at each read](abandoned-roots.md)
- [Blocks are replayed over an unfinished heal](replaying-blocks.md)
- [A block is offered to one follower at a time](offering-blocks-in-turn.md)
- [The largest block is 8 MiB, and nobody is sent one by surprise](largest-block.md)
- [A header names its genesis, and a fresh header beats a higher one](wrong-headers.md)
- [A handover is a header, and trust runs out](handovers.md)
- [A restart begins an epoch, and a new network file begins a new node](restarting-a-network.md)

## Hashing and the store

- [One hasher, many nodes at a time](hashing-in-batches.md)
- [Hashing by the depths at which keys part](hashing-by-depth.md)
- [Ten gigabits: one write for many replies, packed on all cores, past the page cache](ten-gigabits.md)
- [A range goes straight into its records, and the writer does not wait to be helped](straight-into-records.md)
- [Pages in a log, under the top of the trie in memory](pages-in-a-log.md)
- [Held roots are read by undoing, so that replaced records are garbage at once](held-roots-by-undo.md)
- [A heal over a held root is provisional](provisional-heals.md)
- [Damage costs a page, and a synced mark tells it from a torn write](damage-costs-a-page.md)
- [Cleaning, and collecting code](cleaning.md)
- [One bound on the data folder, which the cleaner enforces](a-bound-on-the-disk.md)
- [From 76 ms a root to 44: where a change's time went](cost-of-a-change.md)
- [Following for less: one buffer, fewer wake-ups, and prefetching late](following-for-less.md)
- [Pages are cut by size, and hashes are kept apart from them](pages-cut-by-size.md) (the first store, on RocksDB)
- [Pages stay at 8 KB, and small subtrees at 128 leaves](page-size.md) (the first store, on RocksDB)
- [Held roots are versions in memory over a snapshot](held-roots.md) (the first store, on RocksDB)
- [Following: writes and memory were brought within budget, and CPU was not](following-cost.md) (the first store, on RocksDB)
- [Every disk failure has the remedy of a crash](one-remedy-for-disks.md)
- [A state file is sorted on disk, and header 0 needs no signature](loading-a-state.md)

## The network

- [Ranges travel packed, with small storage trees inside them](packed-ranges.md)
- [Ranges leave out what the receiver can derive, and code is compressed](sending-less.md)
- [Two lark/1 nodes leave RLPx's frames for AES-GCM](frames-gcm.md)
- [Serving is shared by cost, and a cost is more than bytes](serving-fairly.md) (partly overturned)
- [Who is connected is one ranking, and one rule for giving way](peers-roster.md) (partly overturned)
- [A newcomer displaces a peer of the most crowded subnet](slots-by-subnet.md) (partly overturned)
- [Rank earns no tenure, and each peer has an allowance for waste](tenure-and-waste.md)
- [Memory and processor time are charged to addresses](budgets-by-address.md) (partly overturned)
- [The uplink is measured, and crowded subnets are capped](sharing-the-uplink.md)
- [Discovery asks each node for the parts of its table in which we know nobody](discovery-crawl.md)
- [A node follows one report of its address, and asks to be dialled back](own-address.md)
- [Discovery trusts an address by who named it, and is paced from outside](discovery-under-attack.md)

## On many machines

- [Two costs of serving that only small machines showed](cold-disks-and-old-roots.md)
- [Blocks do not wait behind ranges](blocks-before-ranges.md)
- [A crowd is spread by dialling the nearest nodes first](spreading-a-crowd.md) (overturned)

## Running a node

- [Each node is one process with a whole copy](one-process-one-copy.md)
- [Ordinary tools: what a block must have, and a WebSocket of our own](ordinary-tools.md)
- [A network from the command line, and a pinned state that is not a node](command-line-and-pinning.md)
- [A reason must say what happened](true-reasons.md)
- [The time left, and what limits a join](time-left.md)
- [The HTTP listener makes room for a new client instead of refusing it](http-listener.md)
- [In a fleet: what a probe may say, and an image with nothing in it](in-a-fleet.md)

## Testing

- [The simulator: small, awkward states, and checks that were made to fail](simulator.md)
- [Each seed draws its own features, and the simulator runs the node's own policy](swarm.md)
- [Each trap is staged by hand, beside the simulator](traps-staged-by-hand.md)
- [Fuzzers that get past the first check](fuzzing.md)
- [The fault scenarios, on seeds chosen beforehand](fault-scenarios.md)
- [The promises, checked from outside](outside-check.md)
- [A review of the store, the engine and the driver](review-of-the-core.md)
- [The tests of the promises were made to fail](planted-bugs.md)
- [The store, crashed at every call and harmed in every record](crashing-the-store.md)
- [No block, and no moment of read errors, may cost a store](one-fault-on-every-node.md)
- [A bad page is mended where it is, and files are checked in the order of the disk](mending.md)
- [The store is fuzzed with a random subset of features for each seed](fuzzing-the-store.md)

## The lab

- [The synthetic state is a function of leaf numbers](lab-state-by-number.md)
- [The lab's links are a relay with timetables](lab-links.md)
- [The lab's attackers share only the handshake with the node](lab-attackers.md)
- [The checker judges visits, and leaves claims for the chain's log](lab-checker.md)
- [Disk faults come from a preloaded library with a ledger](disk-faults-from-outside.md)
- [On many machines, the nodes still live on loopback](lab-many-machines.md)
- [Eight nodes to a machine, at the full state and rate of change](eight-nodes-to-a-machine.md)
- [The lab leaves nothing behind, even when it is killed](lab-leaves-nothing.md)

## Measuring

- [The first version is the baseline](first-version.md)
- [Measuring against go-ethereum](against-go-ethereum.md)
