# Under a root source, tips and the next base fee were made up

Fixed.

## How it showed

On an Ethereum chain `eth_maxPriorityFeePerGas` was zero, `eth_gasPrice` was the bare base fee, and `eth_feeHistory` said that no transaction had paid a tip and that the base fee would not change.

## Cause

The answers were made from headers, which show none of that.

## Fix

The three calls are passed on to the source. A history is still cut to the blocks that are held, and is made from headers only if those have all of it: no tips are asked for, and the chain has no base fee.
A pinned state answers with [what its backup has saved](fork-was-told-untruths.md), or with an error.

## Cost

These calls fail while the source is down, and in a pinned state that has no source, but for the history of its own block.

## Test

`fees_that_no_header_shows_are_the_sources_and_are_never_made_up` and `a_pinned_state_makes_up_no_fees` in `crates/node/tests/cli/source_faults/`. `TestUnderARootSourceEthclientGetsTheChainsRealHeaders` expected the bare base fee,
and left tips out. It now compares all of them with go-ethereum's.
