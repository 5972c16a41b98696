# One sequence for all damage

## Problem

Testers lost a confirmed root in eight ways with one damaged place, while all that was needed was sound on the node's own disk. Mending chose among rolling back, applying blocks and dropping by a record's place and kind.
A repair kept whatever could be read, and its snapshot made that last before any root was compared. Our own sweep of sectors passed, since it excused every sector with a live record, and saved no blocks.

## Options

Only the last was built, and no times were measured.

| | |
|---|---|
| A case for each find | The three tests that it would extend were themselves such cases. |
| Apply clear records only with their commit | It misses a page that is lost in the middle of a write whose commit is sound. |
| Take each lost page back by itself | A closed store does not know which pages were in the bytes that it cannot read. Storage also moves between its own pages and its account's, so one tree cannot go back alone. |
| Always go back to the commit before the damage | That cuts off confirmed blocks which have left the block log, and pages that another damaged node may need. |
| Always repair | A large store would be read whole for each bad sector, though nearly all of it is older than the saved blocks. |
| **Try states by reading, and let the root choose** | [The design](../docs/design/recovery.md#damage). The cut is the return to a pinned base, which was safe against crashes already. |

The newest state is tried first, so that nothing is cut when the saved blocks are enough. A running node asks the same function as a repair whether there is a state to go back to, and mends in place if there is none.

## Wrong guesses

- **That a header without a saved block was reached by a heal, unless the commit lists it as checked.** Format 10 has no such list. A released folder went back from block 4 to block 2 for good. A store that knows of no confirmed block now gives up only a declaration of which no commit is left.
- **That a store which has confirmed a block may go back to it whenever its last header has no saved block.** That [cut off the only copy of later pages](bugs/damage/going-back-with-no-way-forward.md).
- **That the first sweep tested going back.** It passed without once doing so, since its blocks happened to set every leaf of the tree. A test now demands a sector that makes the store go back.

## What is left

- [A page that is older than the saved blocks](bugs/damage/bad-sector-in-a-live-page.md).
- The whole store goes back or none of it. So a page that was split or merged does not come back once compaction has removed any file that the earlier state needs, even if its own old record is still there.
