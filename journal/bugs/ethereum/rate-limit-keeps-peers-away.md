# Behind a source that allowed five calls a second, a node never joined

Fixed. Found by a tester of the connectors to Ethereum.

## How it showed

After 150 s it had no peer, since it did not speak `eth`.

## Cause

Each head set off the same six calls. The sixth was refused, and the other answers were then thrown away.

## Fix

Each answer is kept by itself, and a call without one is made again after a second, up to four times. The genesis is asked for once in each fork.

## Cost

While the source fails, the first dial waits for those tries.

## Test

`TestWeJoinThroughASourceThatRefusesOneCallOfTheHandshakeAtFirst` in `testing/interop/sources_test.go`.
