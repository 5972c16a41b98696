# `eth_getCode` could put a sound node into repair

Fixed.

**How it showed.** A read whose thread was held up for four blocks failed with "the store is damaged", and the node began to repair itself.

**Cause.** The view was dropped once the account had been read. Code that no view names can be collected, and its absence was taken for damage.

**Fix.** `eth_getCode` and `eth_getAccountInfo` keep the view until they have the code.

**Cost.** None.

**Test.** `crates/node/tests/slow_read.rs`.
