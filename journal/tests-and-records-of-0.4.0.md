# The tests and the records of 0.4.0

Two readings found tests that were easier than they had been, and records that said too little: one of the changes between 0.2.0 and 0.3.0, and [one of the work on slow volumes](review-of-the-work-on-slow-volumes.md).
This entry settles each point. The verdicts are model-labelled, and their author wrote none of the easings. The changes that are made here still need a reader of their own.

## The list of promises

| point | how it was settled |
|---|---|
| P20, P38, P74, P85 and P108 said less than the documents of 0.2.0 | Each row has the stronger words. P108 [does not hold](bugs/damage/stop-costs-older-roots.md) in those, and is marked broken. |
| An unconfirmed block could give way to another of its number, against P26 | That exception has gone. A node stays at its block beside a rival. |
| P37 and P123 contradict each other | P37 [yields](no-answer-no-vote.md). Its row and the changelog say so. |
| P58 refused a format that the node writes | The row names formats 10 to 13. |
| The results were stale or too kind, and no check ran on the last commit | That is the work of the release's last check, which fills [the last column](../testing/outside/PROMISES.md). |

## Three tests that repeated until one try was in time

Each races one of the node's own deadlines, and tried for up to 120 s. A node that was in time once in twenty tries nearly always passed.

| option | outcome |
|---|---|
| One try | A busy machine would fail a sound node. |
| A clock that the test controls | The node has none, and nothing for tests is linked into it. The gateway takes its time as an argument, so the pace after a pause is now also judged there, for every gap. |
| Two tries must be in time, and at most one may be late | Chosen, in `assert_in_time_twice`. A node that is in time once in twenty now passes 0.7% of runs, and one that is in time in half of its tries passes half. |

In five runs of the three tests, at a load of about 25 on 32 cores, none of 30 tries was late.

## Eased before 0.3.0

| test or judge | how it was settled |
|---|---|
| The wide seeds raise `--checkpoint-bytes` by one code | **It stands.** The node and the judge get the same number, so the judge allows nothing over the setting. A smaller setting [cannot be kept](bugs/sync/code-passes-the-checkpoint-limit.md), and P18 says broken. |
| Two tests of heavy calls run alone | **It stands.** They measure memory, which a call that is ended for time has not used. What load does to calls has two known issues, each with a test. |
| The outside check excuses gaps in a ring of two releases | **Narrowed.** It already held only after a crash, for 95 s, and with two gaps. It no longer holds for 0.3.0, which has the fix. Nothing can change 0.1.0 and 0.2.0. |
| Lag is not judged while a link is slower than the chain | **It stands.** No node can keep up then. |
| A peer no longer echoed a draft's header before the refusal | **Restored, as a known issue.** The node [does confirm the draft](bugs/blocks/one-header-vouches-for-a-draft.md). |
| `nor_does_one_that_was_ahead_for_the_handover_itself` | **Already restored,** as `a_handover_that_was_dated_ahead_hides_no_second_chain_that_has_stopped`. |
| Three stories in which a node without a peer had to confirm a block | **They stand.** They test the changed P37: the node refuses, and confirms after `go-on`. |
| A test of crowds tries up to 16 seeds | **It stands.** It repeats exactly, every seed that runs must finish, and it fails if none stages the case. |

## Eased during the work on slow volumes

| test or judge | how it was settled |
|---|---|
| The relay accepted compressed values from anyone | **Restored.** They fail the claim `served` unless a `Compress` of 1 has crossed that connection to their sender. With that note planted out, 104 checks failed in the stories `large-heal` and `flicker`, and none without the plant. |
| The known issue about large codes needed one seed of four | **Restored:** four networks must each show it. Three are the earlier seeds, and one is staged. Seed 23 is still held to the bound. We guessed that first accounts would make it show the issue again, and fifty did not. |
| The late peer's bound went from six times the time alone to 235 s | **Restored,** by [a change to the node](#the-late-peer). The test has both bounds. |
| The fuzzer excuses a repair that refuses to guess | **Not restored.** Without that refusal a repair [loses confirmed blocks](a-set-back-store-deletes-nothing.md#what-else-destroyed-sound-data). A new test holds it to one of the eight ways in which its three files can be away, and to changing no file. |
| The fuzzer excuses a tiny backup that cannot be opened read-only | **Not restored,** and now [a known issue](bugs/damage/fuzzer-meets-two-refusals.md#what-is-left). A reader that took failed reads for bad sectors would call an outage damage. |

In one run of the fuzzer's 488 usual lives, the first excuse was not used, and the second once.

### The late peer

After some pivots that were served and brought no fresh root, [the majority gets a turn](bugs/sync/late-peer-keeps-every-pivot.md). Fewer such pivots help against a peer that is late on purpose, and hurt a slow honest one.
The earlier entry had not measured the second side. The times are virtual, and the join alone takes 29 s.

| pivots before each turn | beside the late peer | distant seeds, whose honest peer is the slow one |
|---|--:|---|
| 4, 8, 12, as it was | 219 s | All 400 pass, and the slowest settles in 353 s. |
| 3, 6, 9 | 165 s | Not run. It would only just meet the test's bound. |
| 2, 4, 6 | 106 s | Of 100, one changed: from 24 s to 45. A peer that needs ten heals in a row would wait four turns, and not two. |
| 1, 2, 3 | 73 s | Not run. One stale heal is too common to act on. |
| **2, 8, 14**, chosen | 106 s | All 400 pass, and the slowest settles in 353 s. |

The cost falls on an honest peer that needs three or four heals in a row, which now waits for one turn of 16 pivots.
The unit test of these counts expects the new ones. Its peer still gets ten heals in a row after two turns.

## A test for each open bug

The README, `docs/known-issues.md`, [the table of open bugs](bugs/README.md#open) and the tests named `known_issue_` were matched against each other. The table and the 28 tests agreed, and each test had its entry.

- **Seven tests are new,** for six open bugs: [older roots after a kill or a stop](bugs/damage/stop-costs-older-roots.md), [a vote behind a large code](bugs/blocks/large-code-holds-up-a-vote.md), [a joiner's code](bugs/room/unnamed-code-outruns-its-collection.md#what-is-left),
  [a heal that is never called stuck](heals-on-a-full-processor.md), the echoed draft and the tiny store. Together they take a few seconds.
- **Twelve tests asserted that their bug was there,** and so were shown as plain passes. Each now asserts its bound first, and then fails with a message that `should_panic` names. No bound was eased.
- **Two tests had no bound.** After a reorg without access lists, no read may be of the abandoned branch, and the node must heal. Two nodes that cannot mend each other may not claim a root, or call each other liars.

No test of a known issue asserts a real speed. Those that have times run on a virtual clock.

### Limits that are not bugs

These entries have no failing test. Each follows from a decision, or from something that no node can know or change.

| why | entries |
|---|---|
| Over a third of the validators sign twice | The README's issue 1, and its narrow cases but for the echoed draft. |
| The only copy is gone | The README's issue 2. Files without parity. A node that needs a peer after an outage of its disk, if it has a root source, or has only followed and has a full disk. |
| A decision | Too small a disk (issue 3). Older roots after a power cut, a repair or a full disk (issue 7). No answer, no vote (issue 8). A key that signs no second block. A damaged store that keeps its files. The least `--memory`. A block of earlier validators under a newer network file. |
| The file system does not pass on locks | The README's issue 4, and `pin` on a share. |
| A root source is trusted for its head, and nothing proves a fork's rules | A backend of another chain (issue 5). Unknown forks (issue 6), forks that were called off, and blocks before the first listed fork. A head from the future. |
| Other software | Peers of earlier releases that kept no headers. A provider's quota. Bootnodes of other clients under a flood. A geth that drops a peer. A kernel that holds a stopping node in a flush. Clients that were not tested. |
| An estimate | The time left, and whether the link or the peers are the limit. |
| Speed | The part of that name, and each other entry whose only harm is time or bytes. [The results](../docs/results/speed.md) measure those. |
