# A file of a twin store hid sound pages

Fixed. Found by a developer's reading, and then shown in a test.

## How it showed

Two stores went on from one backup, and a file of one took the place of the other's. A replay took the twin's pages for the newest. The repair said that it had lost nothing, and left no root,
though every live page was sound.

## Cause

Twins share their salt, so their records pass each other's checksums. The search for a state to go back to ended at the twin's first commit, whose header no saved block leads on from.
A commit that followed another store's did not count as a place of damage at all.

## Fix

Such a commit does, and so does the start of the file before it. The search passes over all commits in a damaged file that are out of reach. The root then decides as for any damage.

Where no saved blocks reach back so far, the repair reads the store without the last file that does not end in the commit from which the log goes on. If that gives the root, it removes the file.

## Cost

Mending an old page reads one more file of the log. A repair that finds no root, and such a file, reads the store once more.

## Test

`the_saved_blocks_lead_past_a_file_of_a_twin`, and `a_file_of_a_twin_that_is_older_than_the_saved_blocks_hides_no_page`. No test shows going back for files of the same size.

## What is left

If the file that was replaced had live records, it is a lost file like any other. The first test of this had such a file by mistake, so it now stands for [that case](bad-sector-in-a-live-page.md).
A store that has a twin's file, and loses all later files and its block log, cannot be told from that twin: its bytes are those that the twin once had.
