# A call runs at a block whose EVM was seen to differ

Open, and no test shows it yet. A tester of root sources found it. Release 0.4.0 gives the same wrong answer.

**How it showed.** A listed fork was put off, and the source has no `eth_config`. A call between the listed and the real time was error -32004 at first. After a restart of the node and of go-ethereum, which dropped the old states, the call gave 617 gas where go-ethereum had given 317.

**Cause, by reading.** The first agreement after the real fork clears the saved difference. The source then refuses the probe at the old block, and the call runs.

**What to try.** Keep the span of a difference that has ended.
