# Journal

One entry for each key decision: the problem, what was tried, the numbers, and what we guessed wrongly. The first line of each
says whether it still stands. Its figures, names and commands are those of its day. For the system as it is now, read
[ARCHITECTURE.md](../ARCHITECTURE.md); for the words, the [glossary](../docs/glossary.md).

## Ten decisions

The aim is a verified join from liars that is as fast as a plain copy from a friend. We measure it as the *wire ratio*: a join's
time over the time that the state's bytes need on the same link. One rule was there from the start, and the rest builds on it. Every hash in
the store is computed from the leaves in the store, so whatever goes wrong, comparing hashes with a trusted root finds it.

**A join should be limited by its link.**

1. **Send fewer bytes than the state has.** The link was already full from start to end, so no scheduler could do better. Replies now leave out
   all that the receiver can derive. A leaf takes 43.4 bytes where `snap/1` takes 52.5, and a long join's wire ratio went from 1.02
   to 0.93. [Packed ranges](packed-ranges.md), [sending less](sending-less.md).
2. **Hash many trie nodes at a time.** Hashing is a joiner's largest cost, and one node at a time cannot use vector instructions. One hasher
   builds all trees of a reply together, eight nodes to a call. With AVX-512 it takes 122 ns a leaf; the first version, on four lanes,
   took 300 or more. [In batches](hashing-in-batches.md), [by depth](hashing-by-depth.md).
3. **Keep the state in a log of pages, and not in a database.** On RocksDB a changed leaf cost 110 µs, of which hashing needed under 10, and tuning
   moved that by a tenth. With our own store, applying a block of 2,000 changes went from over 220 ms to 62.
   [Pages in a log](pages-in-a-log.md).

**The state changes while it is copied.**

4. **Apply blocks to the part that is already downloaded.** Healing costs 500 to 1,000 bytes for each changed leaf, and a block says the same in 65. At
   5,000 changes a second the wire ratio went from 1.23 to 1.03. Blocks are never needed: healing finds whatever they miss.
   [The comparison](healing-against-blocks.md), [rolling forward](rolling-forward.md).
5. **Heal by differences.** A fetched branch has up to 16 hashes, of which the joiner lacks one or two. So it sends one byte for each hash that it has, and
   gets back only what differs. With 1% of the leaves changed that is 27% of the bytes. [Healing by diffs](healing-by-diffs.md).

**A third of the peers are hostile, and have read the code.**

6. **Give late work to random peers.** Looking like the best peer is cheap for an attacker. Sixteen of fifty peers, without one wrong byte, kept a
   join of 6.9 s from ending in a minute. Now a late task goes to twice as many peers each time, drawn at random, and no peer can lengthen its own
   deadline. Among such peers the wire ratio is 0.92. [The search for attacks](searching-for-gangs.md), [the rules](bounded-harm.md).
7. **Keep peers at random, and limit the useless bytes of each.** A node kept its fastest peers, so attackers were fast until it had synced, and then held
   it 31 roots behind. Now it is one behind. [Who is kept, and waste](tenure-and-waste.md).
8. **Charge addresses, and not connections.** Every queue had a bound, but a new key got a new queue. One address took a node from 99 MiB to 5,957 MiB
   in 21 s. With one budget that outlasts connections, it stays at 124. [Budgets](budgets-by-address.md), [slots](slots-by-subnet.md).

**It must run for years.**

9. **Damage costs only what was damaged.** One flipped bit could cost the whole store. Now every record can be checked by itself, a bad one is dropped,
   and healing fetches it again: 29 kB for one bit in a page. [Damage](damage-costs-a-page.md), [without a full repair](mending.md).
10. **Test the code that ships, with all features mixed at random.** The simulator passed 200,000 seeds on code that one valid block could crash, because
    it tried features one at a time and imitated part of the node. Rebuilt, it showed three defects that had taken a review to find, in its first 500 seeds.
    [The simulator](swarm.md), [what our checks missed](what-the-checks-missed.md).

## Index

### Syncing

- [Scheduling: cut by density, pace by rate, and free rather than cancel](scheduling.md) (partly replaced)
- [The engine was taken apart before its rules were changed](engine-owners.md)
- [Late work goes to random peers, so that no gang can hold a task](bounded-harm.md) (partly replaced)
- [The worst gang is searched for, not scripted](searching-for-gangs.md)
- [The bound was attacked by someone who had not built it](attacking-the-bound.md) (partly replaced)
- [Which of the admitted attacks can stop a node](slowing-or-stopping.md)
- [A second attack on discovery and connections](attacking-the-network-again.md) (partly replaced)
- [Each special case of the scheduler was switched off and measured](fewer-mechanisms.md)
- [A slow link is left to a few peers](slow-links.md)
- [Healing fetches single nodes, not small ranges](healing-by-nodes.md) (partly replaced)
- [Healing by diffs: the joiner sends one byte for each hash that it has](healing-by-diffs.md)
- [A debt is asked for only where its account is confirmed](confirming-debts.md)
- [One flag told a leaf from an extension, and a node now doubts itself](doubting-ourselves.md)
- [Healing is the method, and blocks help only when it is outrun](healing-against-blocks.md) (replaced)
- [Rolling forward is the default, and the pivot keeps up with the head](rolling-forward.md)
- [Blocks that wait are saved, and the 2 s count from verification](waiting-blocks.md)
- [What a heal of 63 roots costs, and what is left](heal-cost.md) (partly replaced)
- [A block does not wait long for a peer that has never answered](first-block-wait.md) (replaced)
- [A root source gives heads, and nothing else](root-source.md) (partly replaced)
- [One rule for when a node that is behind heals](one-rule-for-healing.md)
- [Pieces by hash: what a joiner can prove, and how it sends that](pieces-by-hash.md)
- [Joiners trade at a grid of pivots, and go on at the old one while they move](trading-in-a-crowd.md)
- [Fellows that cost time](fellows-that-cost-time.md)
- [Where a crowd's links were idle](filling-a-crowds-links.md)
- [A peer's window goes by its rate and round trip, and the backlog stays as it is](windows.md)
- [Under snap/2 a heal gets its nodes from the proofs of ranges](snap-2.md)
- [A lone join fetches late ranges twice](late-ranges-fetched-twice.md) (not adopted)

### The chain

- [Whether a root is the chain's is asked at each read](abandoned-roots.md)
- [Where a store stands](where-a-store-stands.md) (partly replaced)
- [Blocks are replayed over an unfinished heal](replaying-blocks.md) (partly replaced)
- [A block is offered to one follower at a time](offering-blocks-in-turn.md)
- [The largest block is 8 MiB, and nobody is sent one by surprise](largest-block.md)
- [A header names its genesis, and a fresh header beats a higher one](wrong-headers.md)
- [A handover is a header, and trust runs out](handovers.md)
- [A restart begins an epoch, and a new network file begins a new node](restarting-a-network.md)
- [One block log](block-log.md)
- [A block's root is known before any of it is written](root-before-the-write.md)
- [An access list is a block like our own](access-lists.md)
- [Bearing the root sources that operators have](real-root-sources.md)
- [Large blocks travel in chunks, and a node announces all that it has](blocks-in-chunks.md)
- [How many blocks go into one write](blocks-in-one-write.md)
- [Blocks from before the window](old-blocks.md)
- [A node confirms only the blocks that it has checked](confirming-only-what-was-checked.md)
- [After a reorganisation the store goes back to the common ancestor](going-back.md)

### Hashing and the store

- [One hasher, many nodes at a time](hashing-in-batches.md) (partly replaced)
- [Hashing by the depths at which keys part](hashing-by-depth.md)
- [Ten gigabits: one write for many replies, packed on all cores, past the page cache](ten-gigabits.md)
- [A range goes straight into its records, and the writer does not wait to be helped](straight-into-records.md)
- [On a fast link, half of a joiner's memory is the allocator's](a-joiners-memory.md)
- [Pages in a log, under the top of the trie in memory](pages-in-a-log.md)
- [Held roots are read by undoing, so that replaced records are garbage at once](held-roots-by-undo.md)
- [A heal over a held root is provisional](provisional-heals.md) (partly replaced)
- [Damage costs a page, and a synced mark tells it from a torn write](damage-costs-a-page.md) (partly replaced)
- [Cleaning, and collecting code](cleaning.md) (partly replaced)
- [One bound on the data folder, which the cleaner enforces](a-bound-on-the-disk.md)
- [Each special case of the store was switched off and measured](fewer-mechanisms-in-the-store.md)
- [From 76 ms a root to 44: where a change's time went](cost-of-a-change.md)
- [Following: the allocator keeps its memory between roots, and the rest is flat](following-what-is-left.md)
- [Following for less: one buffer, fewer wake-ups, and prefetching late](following-for-less.md) (partly replaced)
- [Pages are cut by size, and hashes are kept apart from them](pages-cut-by-size.md) (replaced)
- [Pages stay at 8 KB, and small subtrees at 128 leaves](page-size.md) (replaced)
- [Held roots are versions in memory over a snapshot](held-roots.md) (replaced)
- [Following: writes and memory were brought within budget, and CPU was not](following-cost.md) (replaced)
- [Every disk failure has the remedy of a crash](one-remedy-for-disks.md) (partly replaced)
- [A state file is sorted on disk, and header 0 needs no signature](loading-a-state.md)
- [Room for a heal](room-for-a-heal.md)
- [A new format opens the released one in place](format-11.md)
- [Deletions are kept in the log](deletions-in-the-log.md)
- [Live records name the holes](holes-named-by-live-records.md)
- [The cost of a change](the-cost-of-a-change.md)
- [Joining and following a heavy chain](joining-a-heavy-chain.md)
- [Hashing a tree in one pass, each hash straight into its parent](hashing-in-one-pass.md)
- [A reply is packed into pages by the job that verifies it](packing-where-it-is-verified.md)
- [The slow end of a fast join is the virtual disk's](the-slow-end-of-a-fast-join.md)
- [Millions of small codes cost the joiner's writer, and still do](millions-of-small-codes.md)
- [Held roots outlast a restart](undo-log.md)
- [The check after a crash can run in the background](background-check.md)

### The network

- [Ranges travel packed, with small storage trees inside them](packed-ranges.md) (partly replaced)
- [Ranges leave out what the receiver can derive, and code is compressed](sending-less.md)
- [Two lark/1 nodes leave RLPx's frames for AES-GCM](frames-gcm.md)
- [Serving is shared by cost, and a cost is more than bytes](serving-fairly.md) (partly replaced)
- [A leaf costs a server 120 to 150 ns, and nothing small brings that to 80](serving-cost.md)
- [Who is connected is one ranking, and one rule for giving way](peers-roster.md) (partly replaced)
- [A newcomer displaces a peer of the most crowded subnet](slots-by-subnet.md) (partly replaced)
- [Rank earns no tenure, and each peer has an allowance for waste](tenure-and-waste.md) (partly replaced)
- [Memory and processor time are charged to addresses](budgets-by-address.md) (partly replaced)
- [The uplink is measured, and crowded subnets are capped](sharing-the-uplink.md) (replaced)
- [Discovery asks each node for the parts of its table in which we know nobody](discovery-crawl.md) (partly replaced)
- [A node looks for the first subnets in a random order](first-subnets.md)
- [A node follows one report of its address, and asks to be dialled back](own-address.md)
- [Discovery trusts an address by who named it, and is paced from outside](discovery-under-attack.md)
- [lark/2 reserves its codes, and has no list of features](lark-2.md)
- [One queue for all that a node sends, at a rate that it finds](sending-queue.md)
- [Behind a proxy, hold a crowd back and pace nobody else](holding-a-crowd.md)
- [Peers are kept in fixed pools](peer-pools.md)
- [The bootnodes know every subnet](bootnodes-know-every-subnet.md)
- [Ports behind a home router](port-mapping.md)
- [From page to frame in one pass saves a server a sixth, and not a half](serving-in-one-pass.md)

### On many machines

- [Two costs of serving that only small machines showed](cold-disks-and-old-roots.md) (replaced)
- [Blocks do not wait behind ranges](blocks-before-ranges.md)
- [A crowd is spread by dialling the nearest nodes first](spreading-a-crowd.md) (replaced)
- [A crowd is spread by drawing its peers again, and by a quota for each](spreading-a-download.md)
- [Crowds and outages on many machines](crowds-on-many-machines.md)

### Running a node

- [Each node is one process with a whole copy](one-process-one-copy.md)
- [Ordinary tools: what a block must have, and a WebSocket of our own](ordinary-tools.md)
- [A network from the command line, and a pinned state that is not a node](command-line-and-pinning.md) (partly replaced)
- [A reason must say what happened](true-reasons.md)
- [The time left, and what limits a join](time-left.md)
- [The HTTP listener makes room for a new client instead of refusing it](http-listener.md)
- [In a fleet: what a probe may say, and an image with nothing in it](in-a-fleet.md)
- [Calls run on revm, on threads of their own, and refuse a fork in doubt](calls.md)
- [A read's cost was its change of threads, and then its page](rpc-speed.md)
- [A block's changes are found by comparing tries](changes-for-indexers.md)

### Testing

- [What our checks missed, round by round](what-the-checks-missed.md)
- [The simulator: small, awkward states, and checks that were made to fail](simulator.md) (partly replaced)
- [Each seed draws its own features, and the simulator runs the node's own policy](swarm.md) (partly replaced)
- [Cheap seeds, and what the sweep finds when a fix is taken out](trusting-the-sweep.md)
- [Seeds whose honest peer is far away and late](distant-seeds.md)
- [Each trap is staged by hand, beside the simulator](traps-staged-by-hand.md)
- [Fuzzers that get past the first check](fuzzing.md)
- [The fault scenarios, on seeds chosen beforehand](fault-scenarios.md)
- [The promises, checked from outside](outside-check.md)
- [Followers are damaged from outside too](followers-checked-from-outside.md)
- [Suspicions, and what became of them](suspicions.md)
- [A review of the store, the engine and the driver](review-of-the-core.md) (replaced)
- [The tests of the promises were made to fail](planted-bugs.md)
- [Mutants of the verifier, header trust, the store's recovery and readiness](mutants.md)
- [The store, crashed at every call and harmed in every record](crashing-the-store.md) (partly replaced)
- [No block, and no moment of read errors, may cost a store](one-fault-on-every-node.md)
- [A bad page is mended where it is, and files are checked in the order of the disk](mending.md)
- [The store is fuzzed with a random subset of features for each seed](fuzzing-the-store.md)
- [Hundreds of real nodes in virtual time](many-nodes.md)
- [Are the tests that changed since 0.1.0 as strict as before?](review-of-changed-tests.md)

### The lab

- [The synthetic state is a function of leaf numbers](lab-state-by-number.md)
- [The lab's links are a relay with timetables](lab-links.md)
- [The lab's attackers share only the handshake with the node](lab-attackers.md)
- [The checker judges visits, and leaves claims for the chain's log](lab-checker.md)
- [Disk faults come from a preloaded library with a ledger](disk-faults-from-outside.md)
- [On many machines, the nodes still live on loopback](lab-many-machines.md)
- [Eight nodes to a machine, at the full state and rate of change](eight-nodes-to-a-machine.md)
- [The lab leaves nothing behind, even when it is killed](lab-leaves-nothing.md)
- [The lab runs 300 nodes: relay processes on shared timetables, and no fork](lab-300-nodes.md)
- [The bound for joiners that start apart, and the first state of another build](lab-bound-and-builds.md)

### Measuring

- [The first version is the baseline](first-version.md)
- [What the fixes for correctness cost a join](cost-of-correctness.md)
- [Measuring against go-ethereum](against-go-ethereum.md) (partly replaced)
- [First runs of crowds, chunks and heavy chains on a quiet machine](first-runs-of-crowds-and-chunks.md)

## Bugs

One entry for each: how it showed, its cause, its fix, what that cost, and its test.

### Open

- [Chosen keys make small blocks slow](bug-chosen-keys-make-blocks-slow.md)
- [A clock that has been ahead since the start is only suspected](bug-clock-ahead-since-the-start.md)
- [A gang that calls on every node gets most of a joiner's dials](bug-gang-calls-on-everyone.md)
- [A node that gets no blocks does not stay synced if a heal takes about as long as a root is fresh](bug-heal-through-a-thin-link.md)
- [The loss of the snapshot and of both inventories costs the root](bug-index-and-inventories-lost.md)
- [One liar can give a new node behind NAT a wrong address for a time](bug-liar-gets-a-turn.md)
- [Many connections of one host fill a thin link](bug-many-connections-fill-a-thin-link.md)
- [Some nodes whose honest peers have no blocks do not settle near the head](bug-no-blocks-and-behind.md)
- [A store with smaller pages than any node uses can pass its limit](bug-smaller-pages-pass-the-limit.md)

### Fixed

- [A block of an abandoned branch was passed on, and an old block was said not to have come](bug-abandoned-block-passed-on.md)
- [A node went back from a misdated root to its own ancestor](bug-ancestor-unseats-a-misdated-root.md)
- [The fees and blocks of another branch were given as those of the node's own](bug-answers-from-another-branch.md)
- [Four calls answered where they should have failed, or gave a default](bug-answers-that-should-be-errors.md)
- [After a crash, a peer that was behind had applied blocks fetched again](bug-applied-blocks-fetched-again.md)
- [An audit passed a page in which the start of a key was wrong](bug-audit-passes-a-moved-key.md)
- [A backup could link the files of another store](bug-backup-links-another-store.md)
- [A backup took a dead disk for bad sectors, and copied zeros for hours](bug-backup-of-a-dead-disk.md)
- [A backup of a damaged store exited with 0, and one of a mended store failed](bug-backup-of-damage.md)
- [An honest peer in a crash loop was banned](bug-banned-for-greetings.md)
- [A store that had its root back after damage could lose it in a power cut](bug-base-back-but-not-durable.md)
- [The first two peers that contradicted a node's own mistake stayed blamed](bug-blamed-before-the-doubt.md)
- [A peer that was blamed for a flipped bit of ours stayed blamed if the pivot moved first](bug-blamed-without-a-proof.md)
- [The densest blocks and a flood together pass `--memory`](bug-block-and-flood-pass-memory.md)
- [After a large heal, a block that leaves out what the heal wrote is confirmed](bug-block-confirmed-after-a-large-heal.md)
- [A wrong block was confirmed for a root that a heal had brought](bug-block-confirmed-for-a-heals-work.md)
- [After a kill in the pieces, another block was confirmed whose state was nowhere](bug-block-confirmed-over-pieces.md)
- [An empty block was fetched again after a repair and a power cut](bug-block-fetched-again-after-a-repair.md)
- [A block was fetched again after several faults in a row](bug-block-fetched-again-after-faults.md)
- [The folder passes its limit after a submitted block that is larger than the slack](bug-block-larger-than-the-slack.md)
- [A node that was a block behind when all stopped could not get that block](bug-block-lost-in-an-outage.md)
- [A confirmed block that was dated before its parent was erased](bug-block-older-than-its-parent.md)
- [A block of many changes took memory on top of `--memory`](bug-block-passes-memory.md)
- [A small block of chosen keys had every page written again](bug-block-rewrites-every-page.md)
- [With a network file, `block` signed a number again, and `export` went by an earlier block](bug-block-signed-again-under-a-network-file.md)
- [A block that did not fit undid every heal, as long as it was submitted again](bug-block-without-room-undoes-heals.md)
- [A log that could not be written froze the node and its signals](bug-blocked-log.md)
- [Beside lagging peers, the blocks before a misdated handover were fetched again](bug-blocks-before-a-handover-fetched-again.md)
- [A node that was away threw out the fresh blocks before a misdated handover](bug-blocks-before-a-misdated-handover.md)
- [A flood could leave addresses blocked in discovery until a restart](bug-blocks-that-never-end.md)
- [A node could stop dialling its bootnodes](bug-bootnode-forgotten.md)
- [A read error between two failed writes cost both copies of the validators](bug-both-copies-of-the-validators-torn.md)
- [A peer that serves a few heals and stops can prolong a jam](bug-brief-server-prolongs-a-jam.md)
- [The check after a crash listed every small code at once](bug-check-lists-every-code.md)
- [The simulator wanted reads while two headers of one number were fresh](bug-check-wants-reads-beside-rivals.md)
- [The simulator took a later root on the disk for a step back](bug-check-wants-the-mark-at-the-end.md)
- [Chosen keys made a joiner say that the state would not fit its disk](bug-chosen-keys-seem-endless.md)
- [A clock that had been ahead left a node stuck after it was set](bug-clock-was-ahead.md)
- [A closed store was reported as empty](bug-closed-store-seems-empty.md)
- [A node whose UDP port alone was closed was not warned](bug-closed-udp-port.md)
- [`eth_getCode` could put a sound node into repair](bug-code-read-as-damage.md)
- [After damage, `block` and `backup` went by a block before a confirmed one](bug-commands-behind-a-lost-block.md)
- [A command that read the store kept a node out, and a reload then ended the node](bug-commands-keep-a-node-out.md)
- [Commands removed or overwrote files that they had not made](bug-commands-remove-others-files.md)
- [A block in pieces was confirmed before it was declared](bug-confirmed-before-declared.md)
- [A confirmed block was never passed on if its node restarted first](bug-confirmed-block-not-passed-on.md)
- [The loss of the mark and of the last files could take a node back behind a confirmed block](bug-confirmed-block-only-in-the-log.md)
- [A confirmed block was not passed on if the node knew its number in another form](bug-confirmed-twin-not-passed-on.md)
- [Discovery packets that were costly to read took a whole core](bug-costly-discovery-packets.md)
- [A crash shortened the trust by up to a 64th of its period](bug-crash-shortens-trust.md)
- [A trial that was taken back on a full disk left the store damaged](bug-cut-leaves-the-mark-ahead.md)
- [A network file with a damaged handover was taken, and a misdated one was dropped from it](bug-damaged-handover-in-the-file.md)
- [A damaged node far ahead of its peers waits for them, and they for it](bug-damaged-node-far-ahead-of-its-peers.md)
- [A damaged node could heal only to the rival of its confirmed block](bug-damaged-node-heals-to-a-rival.md)
- [A damaged node called a right block wrong, and confirmed a wrong one](bug-damaged-node-judges-blocks.md)
- [A damaged store healed back to a stale root, and fetched its blocks again](bug-damaged-store-heals-backward.md)
- [`--datadir` was overruled, and a command talked to another node](bug-datadir-overruled.md)
- [A node whose IPv6 route led nowhere could not query a bootnode that had both families](bug-dead-ipv6-route.md)
- [Records that led nowhere were dialled for ever](bug-dead-records-dialled-for-ever.md)
- [Connections that had closed left a debt under a cap](bug-debt-of-closed-connections.md)
- [A join opened 13 times the debts that it allows](bug-debts-pass-their-limit.md)
- [A download was declared at a header before a block that it had applied](bug-declared-below-an-empty-block.md)
- [Destroying a tree took memory for each of its pages](bug-destroyed-tree-is-listed.md)
- [One near host took a core and a half, and most ports, by asking to be dialled back](bug-dial-backs-take-a-core.md)
- [Discovery did not recover from 90 s without UDP](bug-discovery-after-an-outage.md)
- [One failed receive left discovery deaf](bug-discovery-deaf-after-an-error.md)
- [Discovery packets from one address grew a node without bound](bug-discovery-memory.md)
- [Anyone could act under another node's id in discovery](bug-discovery-under-another-id.md)
- [A storage root that was wrong in memory outlasted the doubt](bug-doubt-keeps-a-wrong-storage-root.md)
- [Empty connections from 130 subnets kept a joiner out of an idle server](bug-empty-connections.md)
- [A refusal as the specification describes it counted as a lie](bug-empty-refusal-is-a-lie.md)
- [A join that had begun never ended while the state was empty](bug-empty-state-ends-no-join.md)
- [A node with a right clock said `clock_off`](bug-false-clock-off.md)
- [A node said `disk_stalled` on waking from a pause](bug-false-disk-stalled.md)
- [One peer could make a node on late blocks stale](bug-false-heal-makes-a-node-stale.md)
- [One peer can make a node stale if its blocks are five roots late](bug-false-heal-on-later-blocks.md)
- [A node with no free slot never got a peer that took over a second to answer its dial](bug-far-peer-loses-every-swap.md)
- [A far peer whose first range was nearly empty was taken for useless](bug-far-peer-seems-slow.md)
- [Under a root source, tips and the next base fee were made up](bug-fees-made-up.md)
- [Peers that fetch without a turn can keep followers on thin uplinks behind](bug-fetching-without-a-turn.md)
- [A node with peers in fewer than three subnets never doubted itself](bug-few-peers-no-doubt.md)
- [A file from a node that had heard a handover, and not applied it, stranded the heir](bug-file-before-the-handover-is-applied.md)
- [A network file carried only the newest 256 KiB of handovers](bug-file-carries-few-handovers.md)
- [Filters and subscriptions left out heads that could be read](bug-filters-skip-heads.md)
- [Peers that sat on their first request for blocks were asked for nothing for half a minute](bug-first-request-for-blocks.md)
- [A repair without inventories left the flat size too small](bug-flat-size-after-lost-inventories.md)
- [The layout of a destroyed tree could make the flat size drift](bug-flat-size-drifts.md)
- [One host kept a synced node unready with requests](bug-flood-of-requests.md)
- [Damage put the floor back on a chain that was given up](bug-floor-of-a-chain-that-was-given-up.md)
- [A resumed download without blocks could go back to its first pivot](bug-floor-stays-at-the-first-pivot.md)
- [A state of many small pages can take the folder past its limit](bug-folder-passes-a-tiny-slack.md)
- [The data folder passes its limit during a block that deletes from most pages, and with very small pages](bug-folder-passes-its-limit.md)
- [A flood of UDP from forged addresses hid the network from a new node](bug-forged-flood-hides-the-network.md)
- [A node that was started without its root source denied every transaction](bug-forgotten-source-denies-transactions.md)
- [A state that was pinned for a fork made up fees, and denied transactions](bug-fork-was-told-untruths.md)
- [A full disk was cleaned only once](bug-full-disk-cleaned-once.md)
- [The store's fuzzer once opened without the root that it had held](bug-fuzzer-lost-a-held-root.md)
- [A gang kept a slot from every swap by handing it on](bug-gang-hands-a-slot-on.md)
- [A gang that had left stayed in a node's samples](bug-gang-stays-in-samples.md)
- [A gang that asked for blocks kept followers on thin uplinks behind](bug-gang-takes-thin-uplinks.md)
- [A store whose own garbage had filled a quota waited for ever in a heal](bug-garbage-stops-a-heal.md)
- [Honest go-ethereum peers were called liars](bug-geth-cuts-storage-short.md)
- [go-ethereum could not join a state that has a large code](bug-geth-gets-no-large-code.md)
- [One large code made every go-ethereum peer a liar](bug-geth-sends-large-codes.md)
- [After `network restart`, a node read from the chain that was given up](bug-given-up-chain-read.md)
- [A node declared a block that the restart of its network had given up](bug-given-up-tip-declared.md)
- [A half-healed node confirmed blocks that its commands did not see, and blamed a right one](bug-half-healed-node.md)
- [The header on disk was not checked against the network file](bug-header-on-disk-unchecked.md)
- [The heads of large frames could get an honest peer evicted](bug-heads-of-large-frames.md)
- [A heal by trie nodes cancelled itself](bug-heal-cancels-itself.md)
- [A heal was not cut into pieces](bug-heal-in-one-write.md)
- [A node that gets no blocks stayed syncing if its heals were slow beside the chain](bug-heal-needs-time.md)
- [A node with many far peers on thin links healed each root too late](bug-heal-outlasts-freshness-among-many-peers.md)
- [A heal took a node from its confirmed block to another of that number, which it had only heard of first](bug-heal-to-a-stale-rival.md)
- [A heal that does not fit beside the last complete root replaces it](bug-heal-without-room.md)
- [After refusing a block, a node healed back and erased a confirmed one](bug-heals-back-after-a-refusal.md)
- [A node that had lost its handovers erased the blocks after them](bug-heals-back-without-handovers.md)
- [A new validator could not join with a current network file](bug-heir-cannot-join.md)
- [In some states every honest peer was rested after each answer](bug-honest-peers-rested.md)
- [A heal in a hurry asked for more paths than a server looks up](bug-hurry-asks-too-many-paths.md)
- [A heal that was quick because of the hurry ended the hurry](bug-hurry-ends-too-soon.md)
- [An `auth` with an altered first byte was accepted](bug-hybrid-point-in-auth.md)
- [Six idle connections made a server throttle honest joiners](bug-idle-connections-throttle-joiners.md)
- [A million small codes took a node past its memory](bug-index-of-codes-doubles.md)
- [`init` loaded a wrong state from another client's genesis](bug-init-drops-unknown-fields.md)
- [`init` refused an export, and dropped fields of a genesis](bug-init-misreads-files.md)
- [Followers on thin uplinks fell behind without end](bug-jam-on-thin-uplinks.md)
- [A new node with few slots was slow to leave peers that lag far](bug-joiner-among-laggards.md)
- [One connection that never sent its Status took all of `--download-rate`](bug-junk-before-the-status.md)
- [A node passed on a block that had lost to another of its number](bug-kept-loser-passed-on.md)
- [A node whose peers had no blocks stayed three or four roots behind](bug-lag-without-blocks.md)
- [A majority that lagged kept a healing node stale](bug-lagging-majority.md)
- [A large block took a folder past its limit, although cleaning could have made room](bug-large-block-meets-garbage.md)
- [A large block stayed with a slow peer for five roots](bug-large-block-waits.md)
- [A heal of over 64 MiB, or a full disk during any heal, cost the last complete root](bug-large-heal-costs-the-root.md)
- [A block of over 10 MiB could not be passed on](bug-large-source-answer.md)
- [Damage to the last commit cost a root whose pages were all sound](bug-last-commit-costs-the-root.md)
- [One bad peer could keep a node on late blocks, beside a peer that had the head](bug-late-blocks-hold-a-node-back.md)
- [Laggards' blocks could keep a node a whole short window behind](bug-late-blocks-in-a-short-window.md)
- [One peer that served each pivot late kept a node from ever being synced](bug-late-peer-keeps-every-pivot.md)
- [A valid network file could not join from peers that began with later ones](bug-later-file-strands-a-joiner.md)
- [A busy peer on our side of the modem hides a full uplink](bug-local-peer-hides-a-full-uplink.md)
- [A node that left a block for another of its number forgot all that it had confirmed](bug-loser-takes-the-floor-along.md)
- [A joiner whose pivot was a losing header waited for a whole window](bug-losing-header-as-pivot.md)
- [A node that had lost several confirmed blocks forgot the last when it was given the first again](bug-lost-blocks-forgotten.md)
- [The loss of a file of the log could cost more than that file had](bug-lost-file-costs-more.md)
- [With a damaged mark, damage to the log passed for a torn write, and no backup could be made](bug-lost-mark.md)
- [A majority that announced only the newest root stopped a join](bug-lost-passes-not-counted.md)
- [A useful peer that was lost waited for a swap](bug-lost-peer-waits-for-a-swap.md)
- [One flipped bit in `index` took the root from a store whose log was sound](bug-lost-snapshot-loses-the-root.md)
- [Very many posers, or a gang that takes old blocks, can keep followers on thin uplinks behind](bug-many-posers.md)
- [The mark was counted as smaller than it is](bug-mark-counted-short.md)
- [On a full disk that copies on write, damage could pass for a torn write](bug-mark-on-a-disk-that-copies.md)
- [After an opening on a full disk, damage could pass for a torn write](bug-mark-stays-behind-on-a-full-disk.md)
- [A long heal replaced the last complete root for want of memory, though the disk had room](bug-memory-costs-the-root.md)
- [Mending kept a failed trial, and gave up a sound base](bug-mending-over-provisional-writes.md)
- [A small block that merged many branches took far more memory than a write may](bug-merges-pass-the-memory.md)
- [A restarted node confirmed a misdated block, and then undid it](bug-misdated-block-undone.md)
- [One bad sector cost its neighbours too](bug-neighbours-of-a-bad-sector.md)
- [Nodes of one subnet shut each other out of being dialled back](bug-neighbours-refused-a-dial-back.md)
- [A chain whose network id is not its chain id could not be joined](bug-network-id.md)
- [A network with time to spare did not come back from an outage](bug-network-stays-behind.md)
- [A new key, data folder or backup could be lost in a power cut](bug-new-names-not-synced.md)
- [With `--roll-forward never`, a very old root wiped a resumed download after a window](bug-no-floor-without-rolling.md)
- [On a full disk, a store whose heal had to be taken back never opened](bug-no-room-to-take-back.md)
- [`/status` said `stored_bytes: 0` just after a start](bug-nothing-stored-after-a-start.md)
- [A call with a negative or fractional id was refused, with all of its batch](bug-odd-id-failed-a-batch.md)
- [Five kinds of odd input were taken without a word](bug-odd-input-was-taken.md)
- [One old block for each root kept a node from healing](bug-old-blocks-end-heals.md)
- [A read at an old root copied tens of megabytes](bug-old-root-reads-copy.md)
- [After a restart, one very old root wiped a download](bug-old-root-wipes-a-download.md)
- [A failed save could bring back an older copy of the validators](bug-older-copy-of-the-validators.md)
- [An older network file of the same chain cost confirmed blocks](bug-older-file-costs-blocks.md)
- [One failed call to the root source cost every held root, or the pivot](bug-one-failed-parent.md)
- [One fault cost a root whose pages were all sound](bug-one-fault-costs-a-sound-root.md)
- [With `--listen [::]`, one host counted as any number of subnets](bug-one-host-many-subnets.md)
- [One liar could keep a new node at a wrong address](bug-one-liar-moves-our-address.md)
- [One valid block stopped a follower on the advised disk](bug-one-write-fills-the-disk.md)
- [A follower with few slots swapped out its only useful peer](bug-only-useful-peer-swapped.md)
- [Receipts and blocks were passed on from a source on another chain](bug-other-chain-passed-on.md)
- [A panic on some threads left the node half alive](bug-panic-leaves-half-a-node.md)
- [A block in pieces destroyed the confirmed state before it](bug-pieces-destroy-the-state.md)
- [Pieces that were smaller than a page wrote it again and again](bug-pieces-smaller-than-a-page.md)
- [Listed strangers could keep honest nodes from being pinged](bug-pings-starved.md)
- [A pinned state said that a transaction of an earlier block was not mined](bug-pinned-denies-earlier-transactions.md)
- [One snap/1 peer that never delivered could keep a join from ending](bug-pivot-waits-for-a-silent-peer.md)
- [Peers that only posed as followers held up every run on a thin uplink](bug-posers-hold-up-runs.md)
- [A node with two slots dropped the prompt peer in the moment that it had found it](bug-prompt-peer-dropped-at-once.md)
- [A restart made a node forget an equivocation](bug-proof-forgotten.md)
- [The proof of an equivocation hardly spread](bug-proof-not-passed-on.md)
- [One burst of dials could make a joiner wait for hours](bug-queue-outlasts-a-burst.md)
- [Reads came from an abandoned branch while the new one's parents were fetched](bug-reads-while-linking.md)
- [Any peer could have a node dial third parties, and pass their addresses on](bug-records-unasked.md)
- [A node never joined from snap/1 peers that were two roots behind](bug-refusal-of-a-new-root.md)
- [A large block with a wrong root was refused, applied, and later confirmed](bug-refused-block-applied.md)
- [A refused block was confirmed once the node was past its number](bug-refused-block-confirmed-later.md)
- [A block was "refused" although it was applied and passed on](bug-refused-though-applied.md)
- [The blocks of a rehearsed restart counted under the real one](bug-rehearsed-restart-counts.md)
- [One failed read made a node give up a good network file](bug-reload-blames-the-file.md)
- [A repair that was interrupted lost the root under a heal of several files](bug-repair-interrupted-in-a-long-heal.md)
- [A store that lost the snapshot of its repair could hold a root with wrong slots](bug-repair-undone-by-a-lost-snapshot.md)
- [A peer's blocks, or a full disk, made a replaced block final](bug-replaced-block-made-final.md)
- [Blocks that ended a heal were not kept for peers](bug-replayed-blocks-not-kept.md)
- [Blocks that were replayed over a heal took the folder past its limit](bug-replays-pass-the-limit.md)
- [One request of 17 MiB took a gigabyte](bug-request-takes-a-gigabyte.md)
- [A restart of the network did not give up a block that damage had cost](bug-restart-did-not-give-up-a-lost-block.md)
- [A restart from another node's store did not give up lost handovers](bug-restart-elsewhere-keeps-lost-handovers.md)
- [A network that was restarted from a half-healed node had no state](bug-restart-from-a-healing-node.md)
- [Nodes that restarted together answered several roots behind the network](bug-restarted-together.md)
- [A block that was confirmed on its second submission was not passed on after a restart](bug-resubmitted-block-not-saved.md)
- [Retired keys got a false root read](bug-retired-keys.md)
- [Rot in `index`, or in garbage after the snapshot, was never found](bug-rot-that-only-an-opening-meets.md)
- [Two rotted copies of the mark and a full disk held back a confirmed block](bug-rotted-mark-holds-a-block-back.md)
- [The flat size of a destroyed tree could be off by more than a percent](bug-sample-misses-by-a-percent.md)
- [A saved block was dropped when the block that it waited for left the window](bug-saved-block-dropped.md)
- [A restarted node took its own saved block for the network's head](bug-saved-block-taken-for-news.md)
- [Blocks that wait for an earlier one could take a store past its bound on disk](bug-saved-blocks-pass-the-bound.md)
- [Nodes that were cut off together forgot all other peers](bug-saved-peers-forgotten.md)
- [A pinned block was given with the transactions of its rival](bug-saved-transactions-of-a-rival.md)
- [A repair's search for deleted pages could take minutes](bug-search-takes-minutes.md)
- [A second node started in the folder of one whose disk was full](bug-second-node-in-a-folder.md)
- [One bad sector brought a deleted page back, and cost a sound root](bug-sector-under-a-clear.md)
- [A gang that had all the first places could get every dial, for good](bug-servers-passed-over.md)
- [Accounts that let go of a shared code made every node drop its held roots](bug-shared-code-drops-roots.md)
- [Contracts that lost most of their slots kept the folder over its limit](bug-shrunken-storage-keeps-its-room.md)
- [A sketch from an earlier opening made an honest peer a liar](bug-sketch-of-an-earlier-opening.md)
- [Under a root source one skipped block dropped every held root](bug-skip-drops-window.md)
- [After a repair, a stray slot kept a store from ever being complete](bug-slot-that-no-heal-removes.md)
- [Where no honest peer has blocks, peers that send theirs slowly could keep a node behind](bug-slow-blocks-pass-for-a-jam.md)
- [A network file from just before a handover cost a node with a slow clock its confirmed blocks](bug-slow-clock-costs-a-handover.md)
- [Far peers threw each other out a second after they had come](bug-slow-dials-throw-each-other-out.md)
- [A busy network came back from an outage only just, or not in time](bug-slow-recovery.md)
- [Calls that waited for the root source kept all reads waiting](bug-slow-source-blocks-reads.md)
- [A slow root source kept a join from ending](bug-slow-source-join.md)
- [A joiner that asked for very small codes was read as slowly as a flood](bug-small-codes-pass-for-a-flood.md)
- [A state of small codes did not fit the advised disk](bug-small-codes.md)
- [Five commands did not do what the documents say](bug-small-faults-of-commands.md)
- [A snapshot could not be larger than 4 GiB](bug-snapshot-of-four-gibibytes.md)
- [After a start, a node blamed its peers for a root source that was behind](bug-source-behind-after-a-start.md)
- [A source that came back during a call had its wrong answer passed on](bug-source-changes-during-a-call.md)
- [A root source that fell back to block 0 wiped the store](bug-source-falls-back.md)
- [A root source's key reached the log, `/status`, errors and the metrics port](bug-source-key-leaks.md)
- [A root source that lagged took the node back](bug-source-lags.md)
- [Sybils that queued could rotate out a follower's only source of blocks](bug-source-rotated-out.md)
- [A node left the block that it had applied for another of that number, which it had only heard of first](bug-stale-loser-of-the-same-root.md)
- [`stored_bytes` stood still while a node followed](bug-stored-bytes-stand-still.md)
- [A lag that swung by three roots kept a node waiting for blocks](bug-swinging-lag-renews-the-wait.md)
- [Sybils that kept asking could keep a joiner out of a server for good](bug-sybils-that-keep-asking.md)
- [In a reorganisation a node said `synced` at a root that was not on its disk](bug-synced-at-an-ancestor.md)
- [After two mendings a node said `synced` with a contract's storage gone](bug-synced-without-storage.md)
- [The files of a block that was taken back kept their room, and a full disk did not open](bug-taken-back-files-kept-their-room.md)
- [Taking writes back on a full disk damaged the store](bug-taking-back-on-a-full-disk.md)
- [Thin uplinks were taken for quick ones, and a quick one for thin](bug-thin-uplinks-misjudged.md)
- [A flipped bit in a header brought back a torn write, and cost a sound root](bug-torn-write-comes-back.md)
- [A node trailed far laggards by their blocks, beside a peer that had fresh roots](bug-trailing-far-laggards.md)
- [A jam on thin uplinks could turn a network to healing for good](bug-trailing-offers-end-the-wait.md)
- [Trust ended two roots too early](bug-trust-ends-early.md)
- [Two bad nodes could take every dial of a node that was behind](bug-turned-away-on-purpose.md)
- [The vote's turns could keep a slow honest peer from ever getting its heals in a row](bug-turns-starve-a-slow-peer.md)
- [Beside a running node, a command missed the last block if two copies of the mark had rotted](bug-two-rotten-copies-of-the-mark.md)
- [A node with two slots can be slow to find the one honest peer among dozens](bug-two-slots-among-many.md)
- [A stranger could have a node send UDP to its own loopback](bug-udp-to-own-machine.md)
- [A block with a wrong root stayed for good in a node whose heal had replaced its root](bug-unchecked-block-stays.md)
- [Unchecked blocks passed the size limit, took a file each, and stayed if the disk was full](bug-unchecked-blocks-take-room.md)
- [A restart at the end of a heal declared a block that nothing had checked](bug-unchecked-twin-declared-after-a-restart.md)
- [A node was synced at a block that nothing had checked, since it claimed the right root](bug-unchecked-twin-declared.md)
- [A peer could send unfinished messages without ever being charged](bug-unfinished-messages.md)
- [Codes that nothing names took memory in proportion to the disk](bug-unnamed-codes-take-memory.md)
- [Where chunks are not signed, a gang that fetches every block kept followers on thin uplinks behind](bug-unsigned-chunks-on-thin-uplinks.md)
- [A full disk served a block, and held it back after a power cut](bug-unsynced-mark-on-a-full-disk.md)
- [A node whose heals were late waited for blocks before each of them](bug-vain-waits-for-blocks.md)
- [One flipped bit lost the handovers, and a full disk could not take one](bug-validators-damaged.md)
- [One near peer could void all of a heal's guesses](bug-voided-guesses.md)
- [Blocks that wait had to be sent again after a repair had led back to the base](bug-waiting-blocks-sent-again.md)
- [The winning block of a number was dropped and fetched again](bug-winning-block-dropped.md)
- [A peer's block with a wrong root could replace the last complete state](bug-wrong-block-replaces-the-base.md)
- [A peer's block with a wrong root could still replace the state before it](bug-wrong-block-takes-the-base.md)
- [A flipped bit in the store's own copy of a debt was never doubted](bug-wrong-debt-never-doubted.md)
- [A wrong network file, used once, was trusted for ever](bug-wrong-network-file.md)
