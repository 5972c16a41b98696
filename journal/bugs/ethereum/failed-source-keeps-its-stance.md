# What a source had once said counted for ever

Fixed. A tester of the clients and connectors found it, against go-ethereum.

**How it showed.** In three ways, each with two sources.

- The second was down. The first went back from block 6 to block 3, and the node still gave block 6 as `latest`.
- The second died on a branch that a reorg had left. From then on, any failed poll of the first stopped fresh reads.
- The first had once failed to give some headers. Long after, the node read the abandoned branch while it linked a reorg of that source.

**Cause.** A source's agreement, its dissent and the suspicion against it were kept without the head that they were about.

**Fix.** A failed source vouches only up to the block that it last agreed on. Dissent ends when the node takes a newer head. Suspicion ends when the source names the node's head, unless a head of that source has ever been refused.

**Cost.** A source that keeps failing and recovering can hold reads up for a root interval each time.

**What is left.** Reads do not wait for a reorg that only a source with a backend of another chain has named, while another source still has the node's head. [A later entry](reorg-beside-a-lagging-standby.md) has the other cases.

**Test.** The three tests of `gateway/tests/heads/standbys.rs`.
