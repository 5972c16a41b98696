# A refused handover can count as a second history

Open.

## How it showed

In simulator seed 2000030007039 a node has heard a third header for number 24, while its clock was wrong. Its validator hands in a header 24 with a wrong root, and then the right one. The node halts for good.
It gives no wrong answer, and the validators did sign all three.

## Cause

A submitted header whose number already has another is refused as an equivocation, and is taken in as proof of that, before its root has been compared. Both submitted headers are handovers, so the node then
knows of two histories. Without the third header the wrong one is refused for its root, and forgotten.

## Fix

None has been tried. To halt on two signed handovers is right. What is in doubt is whether a header that only this node has seen, and has refused, should count as one.

## Cost

None.

## Test

`known_issue_a_node_goes_on_after_it_has_refused_a_handover_with_a_wrong_root` in `testing/simulator/src/tests.rs`.
