# Where a store stands

**Status: partly replaced.** No block is on trial any more, and the flags are one value: see [the root before the write](root-before-the-write.md).

**Problem.** Sixteen bugs lost confirmed blocks or read from the wrong chain, and nearly all lay between different ideas of where the store stood. The base moved
with blocks that nobody had checked. Commands went by the held root, reads by any held root, and the pivot by a base that the follower could drop. A healthy peer healed each
mistake before a test saw it.

**Choice.**

- The *base* moves only in the write that declares it. Success, reads, commands and the floor all go by it. Replayed blocks move the *tip*, which promises nothing.
- Provisional writes can be taken back. One flag in the commit puts them on trial, and the next opening cuts them off the log. So a wrong root, a crash, a full disk
  and damage are one case.
- One file, `sync/chain/standing.rs`, says whether the base may be read, built on, or left.

**Options for taking back.**

- *Undo in memory.* The undo data is what a large block has too much of, and a crash needs another way in any case.
- *A record that cancels the writes before it.* It needs room on a disk that the pieces have just filled, and a replay without a snapshot could meet the pieces after
  the file with that record has been cleaned away.
- *Cut the log.* A trial starts a new file, so that removing files is enough. Only a heal under it shares a file with earlier writes, and that file is replaced by a copy of its start. Chosen.
  Its price is a reopening, which drops the held roots.

**What was easy to get wrong.**

- The node's own header must be announced, and must not count as news. Otherwise an old disk is its own proof of being current.
- A header that the network file contradicts can still be among the known ones. Declaring it again and again was a loop without end.
- A read-only opening must end at the base, or a backup links files whose numbers are then used again.
- If a peer's block fills the disk, the node must get past it all the same. So [it heals](bugs/blocks/wrong-block-takes-the-base.md) once that trial has failed.
