# Testers' leads, and what became of them

Each tester ends with doubts that it had no time for. Another went through those. What it calls a bug has its own entry in [the list of bugs](bugs/README.md), which says whether that is fixed.

Testers' leads, judged at `8ad7a9d9`. "Ran" means real nodes. "Read" means only the code or the linked entry.

| the doubt | verdict |
|---|---|
| Two nodes can each take themselves for the first to have a block, and both vote after a hang-up. | **A bug**, after a restart or if both are given the block at once. A confirmed block is lost. Ran. |
| A goodbye counts for ever, even if that peer comes back out of reach. | **A bug.** A confirmed block is lost. Ran. |
| A key's refusal names only its last draft. | **A bug.** A truthful `--instead-of` replaces an earlier, confirmed one. Ran. |
| After a pause, a witness need only stay for 2 s. | True: with its link cut, a node made blocks from 2 to 10 s after waking. That is [the known time before a cut shows](catching-up-before-voting.md). Ran. |
| Calls that fail count as no dissent. | **A bug.** After HTTP 429 the node gives an orphan that the prompt backend has rejected. Ran. |
| A clock that was once ahead hides a second chain after the next handover. | **A bug**, beyond [the known one](bugs/trust/clock-once-ahead.md). Ran. |
| A stop straight after `submit` leaves the follower without the block. | **A bug.** It cannot take over: 12 of 12 stops at 50 ms. Ran. |
| `eth_getLogs` says "unknown block" for a block that the node has given. | **A bug** behind a late backend. With one sound source it no longer shows. Ran. |
| One HTTP 429 at a start makes a node heal. | **A bug.** Its earlier roots are lost too. Ran. |
| `BLOCKHASH` asks the source for each old hash, and can pass the 5 s. | **A bug** beyond 128 blocks, where repeating the call does not help. A first call within them took 7 s. Ran. |
| A batch that waits out a pause can get HTTP 408. | **A bug.** It loses the answers that it had. Ran. |
| On a fast chain, honest peers are dropped for unasked bytes. | **A bug** after a pause, at 150 ms a block, despite [a fix](bugs/connections/dropped-for-piled-up-headers.md). Ran. |
| A submitted header with another parent is not counted as an equivocation. | True, and [meant](bugs/blocks/losers-child-confirmed.md), but [the promises](../docs/design/promises.md#validators-that-change) say that it counts. Ran. |
| A request that is never answered stays awaited. | Still true. While that node is behind, it reads requests at 128 kB/s. Read. |
| Subscriptions' ids start at 1 on each connection. | Still true. No client is known to be harmed. Read. |
| An access list with a wrong root is logged as "a signed block". | Still true. Read. |
| Damage to the end of a heal, or to the commit that pins a base, costs a sound root. | The first is [fixed](bugs/damage/end-of-a-heal.md). Ran. The second was not run, and a sweep guards it. |
| Losing `index` bars the way back by blocks. | [Fixed](bugs/damage/lost-index-bars-blocks.md). Ran. |
| A start on a full disk skips the block log for good. | [Fixed](bugs/damage/full-disk-skips-saved-blocks.md). Ran. |
| A restored validator's node gives up its root. | [Fixed](bugs/room/restored-validator-gives-up-its-root.md). Ran. |
| The upgrade makes a stray block final. | [Fixed](bugs/blocks/upgrade-makes-a-stray-block-final.md). Ran. |
| A backup with no root exits with 0. | [Fixed](bugs/operating/backup-without-a-root.md). Ran. |
| An unfinished join is taken under another genesis. | [Fixed](bugs/operating/join-under-another-genesis.md). Ran. |
| A backup of a backup loses transactions and fees. | [Fixed](bugs/operating/backup-of-a-backup.md). Read. |
| The scrub reads only the cache. | [Fixed](bugs/damage/checks-read-the-cache.md). Read. |
| A repair logs "lost 0 pages" for a lost page. | [Fixed](bugs/damage/repair-says-it-lost-nothing.md). Read. |
| On a halted chain, peers repair nobody after a reload, a full disk or a handover. | [Fixed](bugs/following/restarted-peers-serve-nothing.md). Ran only the reload. |
| A damaged node that outstays its trust never applies its saved blocks. | [Fixed](bugs/trust/current-file-strands-saved-blocks.md). Read. |
| A confirmed block is denied after a replay, or refused for its chunks' signatures. | [Fixed](bugs/damage/going-back-denies-confirmed-blocks.md), [both](bugs/blocks/confirmed-block-called-refused.md). Read. |
| After the upgrade from format 10, applied blocks get -32020. | True, and [meant](confirming-only-what-was-checked.md). Read. |
| Saving handovers has no time limit. | [Fixed](bugs/blocks/handover-hangs-on-a-stalled-disk.md). Read. |
| The count of equivocations is zero after a restart or a reload. | No bug for two headers of one number: it stays 1. Ran. |
| A skipped block comes from the abandoned branch. | [Fixed](bugs/ethereum/skipped-block-of-another-branch.md). Ran. |
| A block that was just given is `null` by its hash. | [Fixed](bugs/ethereum/given-block-is-null.md). Ran. |
| `safe` can be below `finalized`. | [Fixed](bugs/ethereum/restart-takes-finalized-back.md). Read. |
| An abandoned block's logs are given by its hash. | [Fixed](bugs/ethereum/logs-of-an-abandoned-hash.md). Read. |
| A stream gets an ancestor of its last head, or starts from roots out of order. | [Two](bugs/ethereum/ancestor-after-its-descendant.md) [causes](bugs/ethereum/shorter-branch-drops-the-floor.md) are fixed, and the roots are in order. Read; the soaks were not repeated. |
| A deep reorganisation needs logs that the source may have dropped. | No bug: the subscriber is disconnected, as promised. Read. |
| A reload forgets the source's forks. | [Fixed](bugs/ethereum/reload-forgets-the-forks.md). Read. |
| A filter of 1,000 addresses is sent on with 1,001. | [Fixed](bugs/ethereum/full-filter-is-widened.md). Read. |
| The source's pause freezes a WebSocket. | [Fixed](bugs/ethereum/pause-freezes-a-websocket.md). Read. |
| An odd refusal of `eth_config` stops every call. | No longer, on a chain with a public schedule. HTTP 400 has [its own fix](bugs/ethereum/refusals-under-http-400.md). Ran -32000, -32001 and a `current` of `null`. |
| A transaction that timed out is called refused. | [Fixed](bugs/ethereum/timed-out-transaction-refused.md). Ran. |
| Other clients' refusals become a bare -32603. | [Fixed](bugs/ethereum/other-clients-refusals.md). Read. |
| Seven blobs, an override of `{}`, an estimate's `BLOCKHASH` and `gasUsedRatio` differ from go-ethereum's. | Fixed: [calls](bugs/ethereum/calls-differ-from-geth.md), [estimates](bugs/ethereum/estimate-under-another-number.md), [the ratio](bugs/ethereum/last-digit-of-a-ratio.md). Read. |
| `debug_storageRangeAt` differs at index 0. | No bug: 108 were equal, and in the other 49 go-ethereum gave an error. Ran. |
| Proofs at an old block hold up a validator. | [Fixed](bugs/operating/old-reads-keep-others-out.md), [twice](bugs/operating/validator-shares-a-clients-turns.md). Read. |
| One busy moment caps a peer, and random refusals stall a join. | [Fixed](bugs/ethereum/busy-moment-caps-a-peer.md). Read. |
| Late replies are thrown away, as on a link that slows down. | [Fixed](bugs/sync/late-replies-thrown-away.md). Read. |
| Large answers get honest askers or slow servers dropped. | [Fixed](making-large-answers-again.md), [both](bugs/connections/reservations-hold-others-up.md). Read. |
| A crowd without a server sticks on codes of 150 to 400 kB. | Not seen: four of four finished within 30 s, though [the fix](bugs/sync/crowd-stalls-on-large-codes.md) claims only crowds beside a server. Ran. |
| Joiners at 2 Mbit/s never finish beside odd messages. | No bug: all three did within 230 s. Ran. |
| Reloads leak memory. | Not on an idle node: 5.5 MB became 6.2 in 100 reloads. Ran, without a root source. |
| The lab's random scenarios 2025 and 4019 fail. | Both pass once. The first was the checker's fault. Ran. |
| `network current --to` drops the owner and mode. | [Fixed](bugs/operating/replaced-file-loses-its-owner.md). Read. |
| The unit forbids netlink, and an early SIGHUP ends it. | [Fixed](bugs/operating/gaps-in-the-unit.md). Read. |
| `memory.high` is not read. | [Fixed](bugs/operating/memory-high-ignored.md). Read. |
| `--map-port` misses the router, or believes an empty lease. | [Fixed](bugs/discovery/router-is-missed.md), but for an idle first service. Read. |
| Some FUSE file systems take no key, or no backup. | The first is [known](../docs/known-issues.md). The second is right, if a folder cannot be synced. Read. |
| One bad sector halts a chain whose only sound peer is further behind than the block log reaches. | Not settled: not run. [Mending](../docs/design/standstill.md#limits) cannot help if the page has changed since. |
| At several blocks a second, the abandoned branch's next block ends a dispute. | Not settled: the testers' chain dates each block a second after its parent. |
| A peer that sends only headers can put off a heal. | Not settled: it needs a mock peer. [The honest case](bugs/following/short-window-never-catches-up.md) is fixed. Read. |
| A call that waits for the saver during a stop takes 10 s. | Not settled: not run. |
| `eth_createAccessList` differs with tight gas, surplus entries, a failing opcode or only a blob fee. | Not settled: not run. |
| A subscription that is made while syncing keeps 4 KiB uncounted. | Not settled: not measured. |
| A restart costs a few held roots on a roomy disk. | Not settled: two sightings, and no script. [One cause](bugs/room/restart-after-a-deletion.md) is fixed. |
| `disk_full` lingers on btrfs; a node is "already connected" after two power cuts; a list of 9.4 MiB makes a node stale; a follower of 0.1.0 peers heals over 8 MB. | Not settled: not run again. Each cost only time. |
| A lagging indexer never catches up; 256 open files slow a crowd; joiners keep a follower nine roots behind. | Not settled: timing them needs a quiet machine. |
| Nethermind's proofs count as surplus; other clients gossip too much, or drop a peer that has no headers. | Not settled: it needs those clients. |

## Older reproducers that no longer reach their fault

Of 118 cases from before 0.2.0, none showed its bug at `8ad7a9d9`, and 12 could not stage it. The tester traced 11 of those, and every refusal was right.
Ten signed one number twice, which `KEY.signed` now refuses, and passed with a copy of the key. One of them also needed a small disk, since a heal now keeps its root.
The other submitted a rival handover, and passed when a peer showed that instead. Each copy ran once, and none against a build that has its bug.
The twelfth passed unchanged in a network namespace of its own. It uses fixed ports, which another run was using too.

## The simulator wrote next to no unchecked block

In 6,000 ordinary seeds it wrote 3, and in 751 lonely ones none. A block is unchecked only after a heal has taken the root, and a node that has confirmed a block does not let that happen.
The cramped seeds stage it first. 495 of them wrote 5,103, beside 1,475 wrong roots for a half-healed store, and all passed.
