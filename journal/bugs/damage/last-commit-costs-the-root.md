# Damage to the last commit cost a root whose pages were all sound

Fixed. Its rule for a write that has lost pages too has been [overturned](half-a-write-is-kept.md).

## How it showed

On the simulated disk, a bit was flipped in the last commit of a store that had not been closed. The repair kept every page and code of that block's state, and the store held no root.
A copy of the commit mended that, but not a bad sector under both. Under an unfinished heal, a flipped bit in the heal's last commit cost the root below it.

The same cause had two more effects, which the test of every commit under a heal covers. If the last final commit could not be read and a heal followed it, the repair took that final write
for a part of the heal. It then took a block back with a trial, or dropped pages that cleaning had just moved.

## Cause

Only a commit said which header the pages belong to, and whether the writes before it were final. A repair could not tell what an unreadable one had been.

## Fix

The mark has a *note*: where the last final commit ends, and the base after it (`files/note.rs`). A repair makes all before that place final, and takes back all after it.
If the pages then have the note's root and nothing is owed, that header is the base. If some of them were lost with the commit, the base stays the one before, so that the block can be applied again.

A sync writes the note only when it has changed, and a repair's own commits do not change it. At first every sync wrote it, sealed for the mark's position. A kill between the copies and the note
then lost it in the middle of a repair, which ended without a root. The fuzzer then showed that the note is also needed after that repair, if its snapshot is lost before the next write.

A copy of each provisional commit would not outlast a sector either. The copy of a commit that moves the base stays, for when the mark is damaged as well.

## Cost

Format 10. A sync of a final write makes one more write to the mark, of about the size of a signed header, and no more syncs.

## Test

`crates/store/tests/store/last_commits.rs`.
