# A second review of the tests that changed for 0.5.0

The verdicts are model-labelled. A second reader, who wrote none of the changes, read the difference from commit `1b53b676` to `c895401c`. Nothing was built or run, so no mend below has been tried.
The question was whether each test is as strict as before, and whether the design allows each narrowed promise. A dagger marks what the authors' lists of changes do not say.

Two replacements are weaker, one fuzzer covers less, and P41 is narrowed further than it needs to be. No unit test inside a crate's source and no existing scenario has changed.

## What needs mending

**1. The two removed tests of a witness that came empty have weaker successors.†** The old tests showed that a witness which connects empty, or says that it is joining, does not count by itself, whatever it says later.
In the new tests such a witness always admits that nobody has vouched for it, or the node has a record of its old store. Without a record, `Origins::counts` believes the witness's `is_vouched_for`, even if the node has just seen that witness empty.
So a wiped peer can join from a stale node, be vouched for by a stale replica, and then let the stale node confirm a second block. The earlier code refused that while the connection lasted. Every node lacks records at its first start after the upgrade.
The known issues name the case, but not that it was refused before. P123 allows no such step back.
To mend it, keep the record, and also discount a witness that has answered `Tip::Empty` or said that it is joining on this connection, until it is accepted. Then run `a_wiped_witness_does_not_count_after_it_has_joined_and_connected_again` with `WIPED_AND_VOUCHED_FOR` too, on the first connection and after an empty answer.

**2. The workload of the cold store's tests is easier.** `age` now runs maintenance to its end after each block, and `aged_beside_answers` runs one step. The old tests showed that deltas are folded even when blocks leave no time between them.
The node's writer calls `maintain` only after 10 ms without a write, so a node that is behind may get no such step. The new test without `maintain` checks the size limit only, and has no answers. Nothing bounds the deltas in that case any more.
The check of the size limit in `aged_beside_answers` has also moved from just after the block to after the step of maintenance.†
To mend it, check the limit at both places, and keep the old workload as a second case. That case passes only if folding is put off by a bounded amount, as it already is for answers.
If the store is meant not to fold then, the case should state a bound on the deltas under a small `slack_bytes`, and show that they are back under the old bound after a pause.

**3. The fuzzer of heads covers less.** Its limits and judges are the same. But every far head used to need a walk, and now each call for an ancestor spares the walk half of the time, and a failed call is made again. So few long walks reach their end.
The new draw also changes what each seed plays. The author reports that seeds 0 to 700 pass, so the change hides no known failure.
To mend it, play each seed twice: once with calls that give no hash and draw nothing, and once as now. The lying backend should also lie in that call.

**4. P41 is narrowed, and the rule on errors allows only a part of that.** A node used to run calls while its source was down. It now refuses them at a block that it has not compared. The design does not name P41.
For a block that was never compared, the right rules cannot be known, and error -32603 says why. That is allowed.
But the node also refuses at blocks that it compared before a restart, and so does `pin` for a backup whose source is gone. There the answer was known and has been forgotten. That also contradicts P41's new wording, "calls go on at the blocks whose rules it has compared".
To mend it, save the blocks that have been compared beside the failed comparison, also in backups, and test a restart with the source down. Until then P41's row should say *broken* for that case. P41 is also missing from the exceptions at the top of `testing/outside/PROMISES.md`.

## The other tests

| change | verdict | reason |
|---|---|---|
| A probe that fails, and its verdict after a restart | Stricter | Five kinds of failure must each refuse the call, and the very next call must have the verdict. |
| The known issue of a source that runs no calls | As strict | The assertions are the same, two blocks later. |
| The outside check lets the call for an ancestor pass | As strict | It matches only the node's exact code, and gives no hash. Any other read of state still fails. |
| The staged backends of the tests of heads answer calls | As strict | They offer none unless a test asks for that. |
| A first search for logs may fetch one block's receipts | Rightly replaced | The call checks the chain's blooms. The list of calls is still exact, and the old case follows at no cost. |
| The known issue of false blooms | Stricter | The old case is now a passing test, and what is left has its own expected failure. |
| A wiped witness that connects again, and a witness whose heal has ended | Stricter, apart from point 1 | Both now pass, and check signing as well as confirming. |
| A witness that joins while another vouches | Rightly replaced | The other witness now answers once more. The old order must fail, and a new test shows that. So the stall has shrunk to one round trip, and has not gone. |
| Scripted peers and the adversary's replica say that they can vote | As strict | That is the claim which a node believes most readily. |
| The two known issues in `giving_up.rs` | Stricter | Both pass, with no fetch at all. The bug that is left, with a chain that stands still, has no test. |
| The round trip of `Tip`† | Stricter | It draws credentials too. `lark/4` has not been released. |
| A replay that a crash has cut short† | As strict | The old case is unchanged, and a second is added. |
| The harness can skip its check after each write† | As strict | Only new tests do so. The new cold heals also end with an audit, and no longer with a proof of every key. One small cold heal and one small convoy should keep both checks. |
| The simulator's witnesses, and two helpers of the serving tests† | As strict | Only types and visibility change. |

## The other promises

| change | verdict |
|---|---|
| A node with a new store or a backup needs all its witnesses, or one that can vote (P37) | Allowed, since P37 yields to P123. The changelog's entry should name P37 too. |
| A witness that is not in the record counts if its store is vouched for | Not allowed where the node has seen that witness empty. See point 1. |
| A witness of an earlier release counts if it came with blocks, or has brought a new header | Allowed. It must still answer by hash, and P80 needs it. No test was found for the new header. |
| The operator's word outlasts a witness that has vouched at any time since it came† | Allowed. The word is still given to the running process, and no stranger can end it. |
| Reads wait for up to a root interval for a source that names a reorg and then fails (P148)† | Allowed. The design names P148, and P39 needs the wait. The changelog's entry should name P148. |
| One call links a far head, in place of parent hashes† | Allowed as a way to choose the head, for which the source is trusted. A floor still needs hashes. The review did not trace every use of that link. |
| A node says `synced` later after a replay, and old blocks outrank garbage | No row is narrowed. |
| The README's first issue no longer mentions a peer that has lost its state† | The case is still there for copied folders, earlier releases and point 1. The README should keep a sentence on it. |

## What came of it

All four points were mended afterwards, and a third reader compared the tests again. No assertion was dropped or loosened.
One input is easier: in `convoys.rs` the machine has 300,000 bytes and not 10,000, since the slack of a convoy is now a quarter of that. The reader accepted that.
