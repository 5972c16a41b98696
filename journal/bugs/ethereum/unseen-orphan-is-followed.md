# A late backend led a node to an orphan that it had never seen

Overturned: [other backends are no longer asked](../../following-heads.md), so any orphan that is newer than the head is followed.

Fixed if another backend gets one of three calls, and otherwise open. It was what the fix of [an abandoned head](abandoned-head-followed-again.md), which a tester of root sources had found, left open.

## How it showed

One of two backends stood at an orphan that was dated no earlier than the node's head. The node gave it as `latest`, and took the true head for a late one.

## Cause

One answer that named a newer head was enough to leave a branch.

## What can tell

| the orphan | evidence |
|---|---|
| is of our head's second | Another backend still names ours. Dates do not say which of the two is late. |
| is later, and the other backends have had it | One batch shows that a backend has the orphan and still names ours. |
| is later, and no other backend has had it | None. "Backend 1 names the newer block, and backend 2 names ours and lacks it" is also every real reorganisation with a late backend. |

Even the second row proves nothing, since a backend has a block a moment before it chooses it. So evidence against a rival does not make ours readable.

## Fix

Before it leaves a branch, the node asks for the head three more times. If a backend dissents, neither branch is read. That ends with our branch's next block, with a block of a later second on the other, or after 0.8 root intervals without dissent.

A backend dissents if it names our head, whatever else it has. At first the third row was followed, to spare an ordinary reorganisation the wait.
But the node cannot tell the two apart, so it must either wait in both or be wrong in one. It waits.

## Cost

Each reorganisation takes three more calls and one more round trip. One that any backend has not heard of yet stops reads for up to a block. A dissenter that gets none of the three calls is not heard: the source has then said only what a single machine says at a reorganisation. Our branch's next block ends a dispute even if it is of the rival's second, and so may be an orphan itself.

## Why the rest has no fix

Let a balancer give the poll and the three calls to the backend at the orphan. The node has then had, byte for byte, the replies of one sound machine whose chain has gone to that block. It must follow that machine, since a chain that
mines on demand may have no further block. So whatever number of calls it makes, a balancer that gives them all to that backend misleads it. More calls only make that rarer, and not even that after a failover.
To wait for the next block would stop reads in every reorganisation, and an orphan can have a child too. Only the chain's consensus tells the two apart, and a node does not run that.

## Test

`an_orphan_that_the_node_never_saw_is_not_followed_while_a_backend_dissents`, which fails without the fix, and the two after it. `known_issue_an_orphan_whose_backend_gets_all_four_calls_is_followed_until_the_next_block` bounds the rest.
