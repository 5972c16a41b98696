# A source that came back during a call had its wrong answer passed on

Fixed. That a load balancer cannot be noticed is [overturned](../../many-backends.md#answers).

## How it showed

Four clients called `pin --root-source` while its source lagged, changed branch, changed chain and came back, twice a second. Of 8,000 calls, eight got the other branch's fees or block,
or a wrong answer for a receipt.

## Cause

The source's [chain](other-chain-passed-on.md) and [branch](answers-from-another-branch.md) were checked only after its answer. One change was enough to pass that: a source that lacks the pinned block
denies a transaction, and has the block a moment later. A node's calls had the same gap for the chain id.

## Fix

Both are checked before the call too. The same clients then got no wrong answer.

A source that leaves and returns between the two checks cannot be noticed, nor can a URL that deals its calls out to machines which disagree. Such answers are the source's word. State is never among them.

## Cost

A call that is passed on takes three calls to the source, where it took two, and five where the branch is checked, where it took three.

## Test

`nothing_is_passed_on_from_a_source_that_changes_once_during_the_call` in `crates/node/tests/cli/source_faults/`.
