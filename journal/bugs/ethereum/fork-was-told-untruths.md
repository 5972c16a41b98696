# A state that was pinned for a fork made up fees, and denied transactions

Fixed.

## How it showed

Under `pin --for-fork` a backup of an Ethereum chain said that no tips were paid and that the base fee would not change, and gave `null` for a transaction of an earlier block.
anvil passed those answers on to its own clients.

## Cause

The flag gave anvil an answer where a backup has none. By its source (1.7.1), anvil needs less than the flag gave:

| call | anvil |
|---|---|
| `eth_gasPrice` | asks once, and goes on without it |
| `eth_maxPriorityFeePerGas` | works it out itself |
| `eth_feeHistory` | passes it on for the forked block, and an error goes to its client |
| `eth_getTransactionReceipt` | passes it on for any transaction that it has not mined, its own too, and an error goes to its client |

## Fix

The flag is gone. `backup` saves the source's `eth_feeHistory` of its block at every whole percentile, with the block's hash, and `pin` answers from that.

No backup can tell a transaction of an earlier block from one that a fork has just been sent, so that call gets an error. Or `pin --root-source` passes it on, as a node does.

## Cost

Without `--root-source`, a client that asks anvil for a receipt before the transaction is mined gets an error in place of `null`. go-ethereum's `WaitMined` asks again; `cast send` gives up.
Hardhat is not affected. A backup of an Ethereum chain makes two more calls to the source, and has one more small file.

## Test

`a_pinned_state_does_not_deny_a_transaction_of_an_earlier_block`, `a_pinned_state_makes_up_no_fees` and `a_pinned_state_has_the_fees_that_the_source_gave_for_its_block_and_for_no_other`
in `crates/node/tests/cli/source_faults/`. In `testing/interop/tools_test.go` both forks still send a transaction through a pinned backup whose source has gone, now without a flag,
and `TestCastSendsThroughAForkOfAPinnedBackupThatHasARootSource`.
