# Journal

One entry for each key decision: the problem, what was tried, the numbers, and what we guessed wrongly. An entry that has been overturned
says so in its first line. Its figures, names and commands are those of its day: *cleaning* is now compaction, *taking back* is rolling back, and a heal's *guess* is a prefetch.
For the system as it is now, read
[ARCHITECTURE.md](../ARCHITECTURE.md); for the words, the [glossary](../docs/glossary.md).
Bugs have [an index of their own](bugs/README.md).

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
- [Thin uplinks, scarce servers and a site's own node](uneven-crowds.md)
- [Where a crowd's links were idle](filling-a-crowds-links.md)
- [A peer's window goes by its rate and round trip, and the backlog stays as it is](windows.md)
- [Under snap/2 a heal gets its nodes from the proofs of ranges](snap-2.md)
- [A lone join fetches late ranges twice](late-ranges-fetched-twice.md) (replaced)
- [A join fetches its last blocks beside its last ranges](the-last-blocks-of-a-join.md)
- [A crowd outlives its servers](outliving-the-servers.md)
- [Heals on a full processor](heals-on-a-full-processor.md)
- [Crowds that heal](crowds-that-heal.md)
- [Why roots are late on home uplinks](roots-on-home-uplinks.md)

### The chain

- [Parent hashes choose the chain, from one anchor](the-anchor.md)
- [Catching up before voting](catching-up-before-voting.md)
- [Asking before voting](asking-before-voting.md)
- [No answer, no vote](no-answer-no-vote.md)
- [Only a hash is an answer](only-a-hash-is-an-answer.md)
- [A witness names its store](a-witness-names-its-store.md)
- [No record, no signature](no-record-no-signature.md)
- [One gate](one-gate.md)
- [Proposals](proposals.md)
- [A root source is many machines](many-backends.md) (replaced)
- [Following heads by three rules](following-heads.md)
- [Each head is linked to a block of the node's own](linking-every-head.md)
- [Comparing the EVM with the source's](probing-the-evm.md)
- [Proving a root source's answers](proved-answers.md)
- [Whether a root is the chain's is asked at each read](abandoned-roots.md)
- [Where a store stands](where-a-store-stands.md) (partly replaced)
- [Blocks are replayed over an unfinished heal](replaying-blocks.md) (partly replaced)
- [A block is offered to one follower at a time](offering-blocks-in-turn.md) (replaced)
- [The largest block is 8 MiB, and nobody is sent one by surprise](largest-block.md)
- [A header names its genesis, and a fresh header beats a higher one](wrong-headers.md)
- [A handover is a header, and trust runs out](handovers.md)
- [A restart begins an epoch, and a new network file begins a new node](restarting-a-network.md)
- [One block log](block-log.md)
- [A log of headers, and fetching the links](header-log.md)
- [No gap is crossed, so every node fills its header log](filling-the-header-log.md)
- [A block's root is known before any of it is written](root-before-the-write.md)
- [An access list is a block like our own](access-lists.md)
- [Bearing the root sources that operators have](real-root-sources.md)
- [Other chains' settings and precompiles: refuse what is not known](other-chains-rules.md)
- [The last known losses and wrong answers](last-known-losses.md)
- [Large blocks travel in chunks, and a node announces all that it has](blocks-in-chunks.md)
- [How many blocks go into one write](blocks-in-one-write.md)
- [Blocks from before the window](old-blocks.md)
- [Coming back: missed blocks in one pass, and not a heal](coming-back.md)
- [Staying back: a cold store compacts between blocks](staying-back.md)
- [A replay writes on trial, so a wrong block costs no held root](a-replay-on-trial.md)
- [Trying to break the last changes of 0.4.0](breaking-the-last-changes-of-0.4.0.md)
- [A node confirms only the blocks that it has checked](confirming-only-what-was-checked.md)
- [After a reorganisation the store goes back to the common ancestor](going-back.md)

### Hashing and the store

- [The store of format 13: the design](the-store-of-format-13.md)
- [Work that is in the history, and not in the product](work-outside-the-product.md)
- [One read for a cold change](one-read-for-a-cold-change.md)
- [A join on cloud volumes](a-join-on-cloud-volumes.md)
- [Cold joiners go in a convoy](cold-joiners-in-a-convoy.md)
- [A cold fleet on many machines](a-cold-fleet-on-many-machines.md)
- [Did the work on cold stores slow other joins?](timing-the-work-on-cold-stores.md)
- [Healing a cold store](healing-a-cold-store.md)
- [A join at the largest size](a-join-at-the-largest-size.md)
- [A slow volume, shared among blocks, answers and compaction](a-slow-volume-shared-with-answers.md)
- [A table in front of each page](a-table-in-front-of-each-page.md)
- [Parity mends a bad sector below recovery](parity.md)
- [Parity without a weak spot](parity-without-a-weak-spot.md)
- [One sequence for all damage](one-recovery.md)
- [Checks read the device, and write back what only the cache has](reading-the-device.md)
- [Damaged nodes mend each other by comparing their copies](mending-each-other.md)
- [One hasher, many nodes at a time](hashing-in-batches.md) (partly replaced)
- [Hashing by the depths at which keys part](hashing-by-depth.md) (replaced)
- [Ten gigabits: one write for many replies, packed on all cores, past the page cache](ten-gigabits.md) (partly replaced)
- [A range goes straight into its records, and the writer does not wait to be helped](straight-into-records.md) (replaced)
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
- [A store that damage has set back deletes nothing](a-set-back-store-deletes-nothing.md), with reports of damage, the folder's lock and the library's rules of input
- [A new format opens the released one in place](format-11.md)
- [Deletions are kept in the log](deletions-in-the-log.md) (partly replaced)
- [Live records name the holes](holes-named-by-live-records.md)
- [The cost of a change](the-cost-of-a-change.md) (partly replaced)
- [Joining and following a heavy chain](joining-a-heavy-chain.md)
- [Hashing a tree in one pass, each hash straight into its parent](hashing-in-one-pass.md)
- [A reply is packed into pages by the job that verifies it](packing-where-it-is-verified.md)
- [The slow end of a fast join is the virtual disk's](the-slow-end-of-a-fast-join.md)
- [Millions of small codes cost the joiner's writer, and still do](millions-of-small-codes.md)
- [Held roots outlast a restart](undo-log.md)
- [The check after a crash can run in the background](background-check.md)
- [A start after a crash does not grow with the state](a-start-that-does-not-grow.md)
- [With AVX2, Keccak works on slices of bits](keccak-in-slices.md)
- [A joiner's time, stage by stage](a-joiner-stage-by-stage.md)
- [Small pages cost a block more than they should, and the rest of a change's cost stays](small-pages-cost-a-block-more.md)

### The network

- [Ranges travel packed, with small storage trees inside them](packed-ranges.md) (partly replaced)
- [Ranges leave out what the receiver can derive, and code is compressed](sending-less.md)
- [Two lark/1 nodes leave RLPx's frames for AES-GCM](frames-gcm.md)
- [Serving is shared by cost, and a cost is more than bytes](serving-fairly.md) (partly replaced)
- [A leaf costs a server 120 to 150 ns, and nothing small brings that to 80](serving-cost.md) (partly replaced)
- [Who is connected is one ranking, and one rule for giving way](peers-roster.md) (partly replaced)
- [A newcomer displaces a peer of the most crowded subnet](slots-by-subnet.md) (partly replaced)
- [Rank earns no tenure, and each peer has an allowance for waste](tenure-and-waste.md) (partly replaced)
- [Memory and processor time are charged to addresses](budgets-by-address.md) (partly replaced)
- [A large answer is made again, and not kept](making-large-answers-again.md) (partly replaced)
- [The uplink is measured, and crowded subnets are capped](sharing-the-uplink.md) (replaced)
- [Discovery asks each node for the parts of its table in which we know nobody](discovery-crawl.md) (partly replaced)
- [A node looks for the first subnets in a random order](first-subnets.md) (partly replaced)
- [A node follows one report of its address, and asks to be dialled back](own-address.md) (partly replaced)
- [Discovery trusts an address by who named it, and is paced from outside](discovery-under-attack.md) (partly replaced)
- [lark/2 reserves its codes, and has no list of features](lark-2.md)
- [One queue for all that a node sends, at a rate that it finds](sending-queue.md) (partly replaced)
- [Behind a proxy, hold a crowd back and pace nobody else](holding-a-crowd.md)
- [Peers are kept in fixed pools](peer-pools.md)
- [The bootnodes know every subnet](bootnodes-know-every-subnet.md)
- [Ports behind a home router](port-mapping.md)
- [From page to frame in one pass saves a server a sixth, and not a half](serving-in-one-pass.md)
- [A follower's messages cost it wake-ups, and there are now fewer](the-cost-of-messages.md)
- [Far connections use BBR, and near ones do not](bbr-on-far-paths.md)
- [A range's values are compressed while both nodes have the time](compressing-values.md)

### On many machines

- [Two costs of serving that only small machines showed](cold-disks-and-old-roots.md) (replaced)
- [Blocks do not wait behind ranges](blocks-before-ranges.md)
- [A crowd is spread by dialling the nearest nodes first](spreading-a-crowd.md) (replaced)
- [A crowd is spread by drawing its peers again, and by a quota for each](spreading-a-download.md)
- [Crowds and outages on many machines](crowds-on-many-machines.md)
- [Where the time of a join goes, at full size](where-the-time-goes.md)
- [The brief's test, with outages](the-run-on-a-thousand-machines.md)
- [What a node costs when a core has several](the-cost-of-an-idle-node.md)
- [Runs on up to 275 machines, and a projection without sharing](runs-on-up-to-275-machines.md) (replaced)

### Running a node

- [One list of heads for filters and subscriptions](a-log-of-heads.md) (replaced)
- [A cursor on the chain](a-cursor-on-the-chain.md)
- [Each node is one process with a whole copy](one-process-one-copy.md)
- [Ordinary tools: what a block must have, and a WebSocket of our own](ordinary-tools.md)
- [A network from the command line, and a pinned state that is not a node](command-line-and-pinning.md) (partly replaced)
- [A reason must say what happened](true-reasons.md) (partly replaced)
- [The time left, and what limits a join](time-left.md)
- [The HTTP listener makes room for a new client instead of refusing it](http-listener.md)
- [In a fleet: what a probe may say, and an image with nothing in it](in-a-fleet.md)
- [Calls run on revm, on threads of their own, and refuse a fork in doubt](calls.md)
- [Small calls wait for the disk together](small-calls.md)
- [A read's cost was its change of threads, and then its page](rpc-speed.md)
- [A block's changes are found by comparing tries](changes-for-indexers.md)
- [Other clients' messages, the admin calls, and a backup as a stream](fleet.md)
- [The manual, read by a newcomer](the-manual-read-by-a-newcomer.md)

### Testing

- [What our checks missed, round by round](what-the-checks-missed.md)
- [The simulator: small, awkward states, and checks that were made to fail](simulator.md) (partly replaced)
- [Each seed draws its own features, and the simulator runs the node's own policy](swarm.md) (partly replaced)
- [Large sizes have seeds of their own](wide-seeds.md)
- [Cheap seeds, and what the sweep finds when a fix is taken out](trusting-the-sweep.md)
- [Seeds whose honest peer is far away and late](distant-seeds.md)
- [Each trap is staged by hand, beside the simulator](traps-staged-by-hand.md)
- [Fuzzers that get past the first check](fuzzing.md)
- [The fault scenarios, on seeds chosen beforehand](fault-scenarios.md)
- [The promises, checked from outside](outside-check.md)
- [Followers are damaged from outside too](followers-checked-from-outside.md)
- [Suspicions, and what became of them](suspicions.md)
- [Testers' leads, and what became of them](testers-leads.md)
- [A review of the store, the engine and the driver](review-of-the-core.md) (replaced)
- [The tests of the promises were made to fail](planted-bugs.md)
- [Mutants of the verifier, header trust, the store's recovery and readiness](mutants.md)
- [The store, crashed at every call and harmed in every record](crashing-the-store.md) (partly replaced)
- [No block, and no moment of read errors, may cost a store](one-fault-on-every-node.md)
- [A bad page is mended where it is, and files are checked in the order of the disk](mending.md)
- [The store is fuzzed with a random subset of features for each seed](fuzzing-the-store.md)
- [Hundreds of real nodes in virtual time](many-nodes.md)
- [Are the tests that changed since 0.1.0 as strict as before?](review-of-changed-tests.md)
- [The last check of 0.3.0](last-check-of-0.3.0.md)
- [The last check of 0.4.0](last-check-of-0.4.0.md)
- [The last check of 0.4.0: the promises](last-check-of-0.4.0-promises.md)
- [The last check of 0.4.0: the reproducers](last-check-of-0.4.0-reproducers.md)
- [Are the tests that changed since 0.3.0 as strict as before?](review-of-the-tests-of-0.4.0.md)
- [A review of the work on slow volumes](review-of-the-work-on-slow-volumes.md)
- [The tests and the records of 0.4.0: eased tests, and a test for each open bug](tests-and-records-of-0.4.0.md)
- [A review of the last changes of 0.4.0](review-of-the-last-changes-of-0.4.0.md)
- [A review of the tests that changed for 0.5.0](review-of-the-tests-of-0.5.0.md)
- [A second review of the tests that changed for 0.5.0](second-review-of-the-tests-of-0.5.0.md)
- [The reproducers after the first fixes of 0.5.0](reproducers-after-the-first-fixes-of-0.5.0.md)
- [Tests that only compute run side by side](tests-side-by-side.md)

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
- [Real machines in the lab: a volume by FUSE, packets by TUN, and a chain with a past](real-machines-in-the-lab.md)
- [The bound for joiners that start apart, and the first state of another build](lab-bound-and-builds.md)

### Measuring

- [The figures of 0.4.0](figures-of-0.4.0.md)
- [Results before 0.4.0](results-before-0.4.0.md) (replaced)
- [Earlier results for speed, cost and attacks](earlier-results.md) (replaced)
- [The first version is the baseline](first-version.md)
- [What the fixes for correctness cost a join](cost-of-correctness.md)
- [Measuring against go-ethereum](against-go-ethereum.md) (partly replaced)
- [First runs of crowds, chunks and heavy chains on a quiet machine](first-runs-of-crowds-and-chunks.md)
