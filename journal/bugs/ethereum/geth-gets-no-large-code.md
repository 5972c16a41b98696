# go-ethereum could not join a state that has a large code

Fixed.

## How it showed

A node answered go-ethereum's request for a code of over 512 KiB with nothing, though it had that code. go-ethereum's join never ended.

## Cause

A large code is sent only to [a request that has room for it](../../largest-block.md). Our nodes make room after a few refusals. go-ethereum never does, and stops asking a peer that sends nothing.

## Fix

A peer without lark/1 is sent the first large code whenever its answer would otherwise be empty. go-ethereum's servers send such a code too, so its clients expect it.
Our own nodes are answered as before, also under `--plain-snap`.

## Cost

The hashes of such a peer's request are looked up twice if none of them gives a small code. It is charged for the time and the bytes.

## Test

`TestGethFetchesCodesThatAreLargerThanItAsksFor` in `testing/interop/to_geth_test.go`, with codes of up to 8 MiB.
