# Followers are damaged from outside too

**Status: stands.** It continues [the check from outside](outside-check.md), by someone who wrote none of the code.

**Problem.** In release 0.1.0 one bad sector took a follower's `finalized` back, and `make outside` passed.

| why it passed | now |
|---|---|
| Any harm to a follower's files made the judge forget what that node had answered. | Only an older store, a torn copy or an empty one does. |
| Only `latest`, a status and a confirmation counted as said. | So do reads by number and by hash, roots served to peers, and heads sent to subscribers. |
| A damaged follower always had a current peer, which healed it first. | Twelve stories give it none, or one that lags. |
| `damaged-index` damaged nothing: a clean stop writes no index for so small a store. | A repair writes one first. Damage that finds no file fails the check. |

**What the new stories show of 0.1.0.**

| stories | claim | wrong |
|---|---|---|
| `follower-…`, first draft | `forward` | 6,634 of 16,278 answers |
| | `commands` | 44 of 108 |
| | `reapplies` | 8 of 32 |
| `follower-handover` | `trust` | 4 of 12 crashes |
| a heal without room, on a node that has confirmed a block | `held` | 2 of 2 |

**The runs on the new code,** each on five cores of a machine with a load of 40 to 175.

| commit | stories | reads | kills | power cuts | broken |
|---|---|---|---|---|---|
| 50d2648f | all but `no-room-…` and `upgrade` | 291,402 | 187 | 414 | `reason` once; `http`, by the check's own fault |
| daf84c0e | all | 305,741 | 197 | 406 | `alive` once |
| 65e2ca90 | the network, confirmations, followers, files, branches and room | 183,740 | 165 | 349 | none |

- **`reason` is a bug.** A lone node that restarts and is given its own last block confirms it, and then says `syncing` for a second (8 of 8, in 0.1.0 too).
  In that run it also said that it had heard of no root, for just over the second that the judge allows.
- **`alive`:** a node binds its HTTP port and answers there only once its store is open, as in 0.1.0. With 1.2 million small codes that took 6.4 s after a power cut,
  while a second check ran on the same five cores. The check's client waits 5 s. Its limit is unchanged.

**The upgrade.** Three servers of 0.1.0 were upgraded in turn under load, after SIGTERM, a kill and a power cut, and each first start was cut short. An old and a new node
joined meanwhile, and a third was upgraded in its join. The servers fetched no range, and that joiner fetched 45 bytes twice. Nobody counted a lie, no read
was wrong, and 0.1.0 refused all five folders and left them as they were.

**Wrong guesses.**

- A kill after a node had *caught up* over a handover did not show the bug of 0.1.0, in eight tries. A node that follows live, after a random pause, shows it.
- A node whose peers have no blocks does not heal to the next root at once. It waits four intervals, unless they go on.
- Calls under our root source got error -32004 even with `--evm-fork`, since its blocks lacked fields that every Ethereum header has. The message still advises that flag.

**Not checked from outside.** Access lists: our peers do not speak eth/71. A heal that passes the size limit, and damage to a pinned base. `--give-up-root`.
An upgrade in a heal or a repair. In the older stories, a node that has once been damaged may refuse reads for the rest of the story.
