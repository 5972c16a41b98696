# After a heal, an indexer had to download the state again

Fixed.

**How it showed.** A tester of clients paused a follower at block 5, whose only peer then lacked the next 20 blocks. After the heal `/status` said `oldest` 1, but changes since block 5 were error -32001, and `stateChanges` sent a gap.

**Cause.** Both ends of a comparison had to be linked to the newest block by parent hashes, and nobody had the skipped headers. `oldest` counted every root in the store.

**Fix.** The older end, if it is named by its hash, need only be held and not known to be off the chain. The answer has no value of that state, and is exact whichever branch it is of.
Reads there, and a start by number, still fail: the store also keeps the losers of two signed headers. `oldest` is the oldest linked root.

**Cost.** `/status` has a new field, `oldest_served`, with what `oldest` had. The lab's checker needs it to judge what peers are served.

**Test.** `crates/node/tests/cli/heals.rs`.
