# The manual, read by a newcomer

The aim for 0.4.0 was that someone who has read only the documents can add a fleet, build a node on Larkspur, follow an Ethereum chain and size a machine.
To check that, a model that had not seen the source or the design did each task from README.md and docs/ alone. The verdicts are model-labelled, and come from one reading.
The commands ran on one machine, in a network namespace, at 9e071e1e and, apart from anvil and the test of a cloned key, again at 4bdff140. The program on the library was built once, before 4bdff140, with no lock file.

## The tasks

| task | from the documents alone | what was run |
|---|---|---|
| Start a network | yes | The tutorial, as written. |
| Add a fleet | yes | Nodes with `--peer`, `--netrestrict` and `--nodiscover`; `admin_addPeer` and `admin_removePeer`, also without the token and for a shut-out address; a backup through a pipe, through a file, and cut short; a key on a read-only bind mount, and behind a symbolic link. The state had 50,000 accounts. |
| Propose, read, commit and drop over JSON-RPC | yes | The guide's script, a proposal on a proposal, and a proof of the commitment. Dropping was only in the reference. |
| Build a program on the library | in part | The guide's code compiled as written, outside the checkout. So did a program with stacked, rival and dropped proposals, from which a second node joined. But the code failed on the network that the guide named, and a key's `Record` could not be used. |
| Follow an Ethereum chain | yes with go-ethereum; no with anvil | go-ethereum 1.17.12, driven through its engine API, was the source and the peer. The node joined, followed, ran a call, and passed a transaction on. With anvil alone the node waits for a peer for ever, and nothing had said so. |
| Size a machine | in part | Disk and cores, yes. The advice on memory was wrong, and the limit of a cloud volume was only in the reference. |

Not tried: Kubernetes, Docker, the Debian package, `cargo install --git`, Hardhat, and joins from Besu, reth or BNB Smart Chain.

## What was wrong, or had to be guessed

| where | what | now |
|---|---|---|
| the library | The code opened `data` and signed with one key. The tutorial, which it sent the reader to, makes `first` and needs two keys: "the header has 1 signatures and needs 2". | The code has `first` and both keys. [A second reading](#a-second-reading) compiled and ran it. |
| the library | "`add` the header" hid a second parameter, and nothing said how to read a record. The guess did not compile. | The guide gives the three calls, taken from the source. |
| the product | `status`, `network current` and `go-on` said "no node is running" in the folder of a hosted node that served HTTP. | Fixed in 4bdff140. |
| sizing | It said that a node takes up to a quarter of the machine on top of `--memory`. The node no longer does. | The row is corrected. There is a row for the disk's speed, and a worked example. |
| sizing | The index "comes on top", with no figure for any state. | The reference calculates one. |
| Ethereum chains | The guide has a section on development chains, but anvil and `geth --dev` cannot be peers. It did not say that no bootnodes are built in. | It says both. |
| the tutorial | It did not say how `larkspur` gets on the `PATH`, what the trust period is, or how to reach a second machine. | It says so. |
| `init` | It prints one hash, and writes another into `[genesis]`. | The reference explains the second hash. |
| fleets | Two synced nodes with one key pushed each other off their peer for 40 s, and neither had a warning or advice. The status names a cloned key only once a node is stuck. | The guide says so. The product is unchanged. |

## The rewriting

The README's known issues, the guides' tables and the glossary now name their nouns, and define *confirm*, *delta* and *chunk* where those first matter.
The changelog of 0.4.0 had seventeen topics, no summary, and one unsorted list of upgrade steps. It now has a summary, nine topics, four numbered upgrade steps, and a table for each kind of reader.

| words, by `wc -w` | before | after |
|---|--:|--:|
| README.md and docs/running, which must stay under 10,300 | 9,633 | 10,060 |
| docs/reference, with 4,058 generated words in commands.md | 17,758 | 17,399 |
| docs/glossary.md | 2,392 | 2,600 |
| the changelog of 0.4.0 | 3,220 | 3,303 |

**The reference hardly got shorter.** We guessed that much of it was said twice. A comparison of each of its sentences with the rest of the manual and the design found only a handful that were.
Its length is in facts, such as limits and edge cases, and saying the noun again adds words. It also took in the guide's two paragraphs on TCP. A much shorter reference needs a product with fewer rules.

## A second reading

Another model did the two tasks that had been done only in part, at 5b707267, before it had read any source. Its verdicts are model-labelled too.
It built the program outside the checkout, in the debug profile and with no lock file, and ran it in a network namespace.

| task | from the documents alone | what was run |
|---|---|---|
| Build a program on the library | yes | The tutorial, then the guide's three blocks of Rust as written, which committed a block. A copy with the three steps for a `Record` compiled at the first try, committed block 3 and moved both keys' records to 3. `larkspur status --datadir first` found that node, and the tutorial's second node took the block from it. |
| Size a machine for 60 GB on a cloud volume | in part | Nothing. The disk, the cores and the rate of changes needed no guess. The index and `--memory` had figures for about 20 and 180 GB, and no rule between them. |

The records work both ways: the program refused a number that `larkspur block` had signed, and `larkspur block` signed on from a record that the program had written.
The guide's code as written leaves the records where they were, as the guide says.

| where | what | now |
|---|---|---|
| the library | The program ends in half a second, and its node with it. The reader added a sleep so that `status` could ask. | The guide says how to keep the node running. |
| the library | The crate with `Record` was named in the text, but not in `Cargo.toml`. | It is in both. |
| the library | The commands take turns at a record. Nothing said that a host's three steps do not. | The guide says so. |
| sizing | No rule for the index, or for a `--memory` that holds the deltas. | The row has both. The index's rule is the straight line from the measured 20 GB to the calculated 180 GB. |

The answer for 60 GB is calculated: four cores, and a volume of 91 GB, or 181 GB on a validator's node. The node takes 1.5 GiB by default, or 3.8 GiB with the deltas in memory.
A volume of 3,000 I/Os a second and 125 MB/s is enough for about 750 changes a second, and a join takes about 10 minutes. The machine's memory beyond the node's own is still the reader's choice. The guide's times assume a tenth of the state.
