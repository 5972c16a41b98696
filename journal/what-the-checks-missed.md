# What our checks missed, round by round

**Status: stands.**

The node was built in rounds. The first two each ended with all checks passing, and each time a review that tried to break the node on purpose then
found defects that give a wrong answer or stop the network. This entry says which, why the checks could not see them, and what we changed.

## The first round

**What passed.** 100,000 seeds of the simulator, 40 of 40 runs of the fault scenarios, five fuzzers, and all 17 claims of
[a check from outside](outside-check.md). [A review of the core](review-of-the-core.md) found no way to serve unverified data.

| missed | why | changed |
|---|---|---|
| Sixteen of fifty peers could [keep a join from ending](bounded-harm.md), without one wrong byte. | Each simulated bad peer had one habit, acted alone, and never chose its moment. | [A search](searching-for-gangs.md) for the most harmful joint strategy. |
| One address [took a node to 5,957 MiB](budgets-by-address.md), and three [shut all joiners out](slots-by-subnet.md). | The lab's attackers were built on the node's own network code, so they had one identity and backed off politely. No test reconnected. | [Attackers](lab-attackers.md) that share only the handshake with the node, on many addresses. |
| Twenty nodes with default flags [formed no network](own-address.md). | Every test node lived on loopback and was told its address. | A test in network namespaces, with NAT. |
| A node [answered from a branch](abandoned-roots.md) that it knew to be abandoned. | The check was that a root had *once* been the chain's. | The simulator looks after every step of the engine. |
| A resumed join [waited for ever for code](confirming-debts.md) that no peer had any more. | All honest peers answered from one store, which never lost a code. | In half of the seeds, peers have only the code that their roots name. |
| A node that had begun to heal [confirmed blocks that it did not apply](replaying-blocks.md). | No test both healed and submitted blocks. | Tests that do both, with power cuts. |
| One flipped bit [discarded the store](damage-costs-a-page.md). | The test accepted "it says that it is damaged", and never counted what was left. | [Every record is harmed in turn](crashing-the-store.md), and the loss is counted. |
| With five serious bugs planted together, all of `cargo test` passed. | Nobody had seen those tests fail. | [73 planted bugs](planted-bugs.md), and a test for each that got through. |

## The second round

**What passed.** 200,000 seeds, 40 of 40 fault runs, 22 of 22 claims from outside with 214 power cuts, and a search through 375,000 attack strategies.
The new store had been crashed at every call to the disk.

| missed | why | changed |
|---|---|---|
| Deleting one slot [aborted every node](one-fault-on-every-node.md) that had been following, and again at each restart. | It took cleaning and a shrinking tree together. The store's tests had one kind of state and one script. | [A fuzzer](fuzzing-the-store.md) that draws a subset of about twenty features for each seed. |
| [One forged diff](doubting-ourselves.md) stopped a heal, and got every honest peer banned. | Liars altered bytes, which no hash survives. This lie was true bytes in another structure. | Liars that change the structure. |
| A node said `synced` while [its disk had no complete root](provisional-heals.md): 17 of 60 backups had none. | Roots were audited when they were declared, and never in between. One audit had failed, probably for this reason, and was left unexplained. | The promises are checked at random moments. |
| Wrong timestamps [halted a node at a handover](handovers.md). Under a root source it believed peers' headers. | Each needs two features that no seed had together. | [No feature excludes another](swarm.md). |
| A growing state took [901 MB for 125](a-bound-on-the-disk.md), and backups grew the store without end. | Cleaning was tuned on a state that neither grew nor was backed up, and nothing checked its result. | One bound, checked by the simulator, the lab and the check from outside. |
| The fastest third of the peers [kept a synced node behind](tenure-and-waste.md), or filled its link with junk. | The simulator ran no peer manager, and the lab stopped judging a joiner once it had synced. | The real peer manager runs in the simulator, and the lab judges the lag. |
| Four bugs planted in the node's driver all passed `make test`. | The simulator imitated the driver, with knowledge that no node has. | That policy moved to `node/supervisor`, which both run. |

## The third round

The rebuilt simulator and the store's fuzzer found seven new defects by themselves. They still had holes.

| missed | found by | why | changed |
|---|---|---|---|
| One misdated header could halt a network that had stood still. | [the check from outside](outside-check.md) | In every test a peer soon showed a fresh header, which cures it. | That check sends such headers while no root is fresh. |
| Peers that offer blocks and never send them kept a node from becoming fresh. | the same, on an overloaded machine | Not established. | That check has such peers. |
| A slow joiner [let blocks expire](rolling-forward.md) before it fetched them. | the same | Healing made up for it, so only time was lost. It struck 9 joiners of 130. | Tests for two of its three causes. |
| A short outage [suspended every honest peer](attacking-the-bound.md). | an attack by someone who had not built the defence | Not established. | A test that stages it. |
| A block that waited for an earlier one [was not durable in time](waiting-blocks.md). | the simulator | It was seen, and then exempted from the check. | Such blocks are saved, and the exemption is gone. |

We also took the second round's fixes out again, one at a time. [Five were not found](swarm.md#each-fix-was-taken-out-again) in the minutes that each was given.
[A second attempt](trusting-the-sweep.md) found those, and showed two more holes: no simulated write was cut into chunks, and one regression test could no longer fail.

## Checks that were loosened

Our rule is that a failing fault test is answered by fixing the node. In every round somebody who had not written the changes compared the
tests with their earlier versions, and [in every round](outside-check.md) found some that had become looser. Four of those
had hidden real defects:

| eased | once it was restored |
|---|---|
| The largest simulated states got larger requests. | A join on a thin link did not end in time, because [each reply repeated the same proof nodes](slow-links.md#proofs-without-the-nodes-that-the-asker-has). |
| Simulated I/O faults no longer overlapped. | Two passing read errors were taken for a bad sector. A read is now retried three times. |
| The bound on the disk was checked with a factor of two. | Pages that only old roots read could grow without limit. The node now gives up those roots. |
| Simulated nodes got at least 8 peer slots, and not 2. | The peer manager needed three fixes. |

## What we take from it

- Nearly every serious defect lay between two features, or in a part that the tests imitated. More seeds of the same kind would not have found them.
- Check at any moment, and not only when a join ends. Healing hides earlier mistakes, so a right result says little about the way there.
- A check counts only once it has been seen to fail.
- Most of the defects above were found by someone who had not written the code. Nothing suggests that the last round's were the last.
