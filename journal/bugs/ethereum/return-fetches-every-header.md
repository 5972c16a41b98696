# A node that came back fetched every missed header

Fixed for a node without a floor. A tester of root sources found it, against go-ethereum. It came with [linking each head](../../linking-every-head.md), and was in no release.

**How it showed.** After 1,200 missed blocks, at a source that allows 25 calls a second, the node was still syncing after 90 s. 0.4.0 took 0.5 s.

**Cause.** Only parent hashes could link a head to the node's blocks.

**Fix.** [One call at the head](../../linking-every-head.md#one-call-in-place-of-the-walk) looks up the hash of one of those blocks. The same return took 0.3 s and 8 calls, and one after 10,000 blocks 0.6 s.

**Cost.** If the source cannot answer, a walk has one more call each time that its length doubles.

**Test.** Those of `gateway/tests/heads/ancestors.rs`, and `TestANodeThatHasMissedManyBlocksComesBackWithoutFetchingTheirHeaders` against go-ethereum.
