# `block` gave the token to any listener, and signed the root that it named

Fixed. A tester of the peers found it.

## How it showed

The node ran in a network namespace of its own. A program on the same port outside got the token from `block`, and had the validator's key sign a false root.

## Cause

The folder shows that a node runs, and not who has its address in the namespace of the command.

## Fix

`block` makes one kind of call, `larkspur_checkBlock`. The question and the answer are sealed with the token, which is not sent. A proof of the key before the token would not do, since a listener could relay that proof.

## Cost

`block` refuses a node that has peers and that it cannot reach.

## Test

`block_neither_believes_nor_gives_the_token_to_another_listener_at_its_nodes_address` in `crates/node/tests/cli/gate.rs`.
