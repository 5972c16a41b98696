# A validator's node confirms no block while it sends a large code to its witnesses

Open. A tester of the core found it. It is a cost of [asking before voting](../../asking-before-voting.md), and breaks P37 and P142.

**How it shows.** The node has an uplink of 2 Mbit/s, and its only peer joins and fetches a code of 7 MB. For 28 s each block gets -32020, and the root goes stale: 5 of 5 runs. The same bytes as 290 codes cost 1.1 s at most.

**Cause.** A code is one frame, and nothing on its connection overtakes that. The question before a vote waits behind it, and a block waits only 5 s for the answer.

**Options.** To vote without the answer would bring back the loss that the question prevents. To wait longer would confirm the block no sooner than submitting it again does.
Only codes in several frames would cure it. That changes the protocol, and was not tried.

**What was changed.** The refusal advised only `--go-on-from`, which is the wrong step here. It now says first that a connected peer's answer may be held up.

**Test.** `known_issue_a_block_is_confirmed_while_a_large_message_holds_up_its_only_witness`, and `a_block_whose_only_witness_takes_six_seconds_to_answer_is_confirmed_when_it_is_sent_again`.
