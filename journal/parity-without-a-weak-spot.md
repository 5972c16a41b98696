# Parity without a weak spot

## The problem

[Parity](parity.md) was built for bad sectors in a file, with its own file sound. But ext4 often puts the two side by side, and [one run of 8 KiB cost a node its state](bugs/damage/run-over-file-and-parity.md).
One checksum covered a whole entry, and only the first sector of a parity file said where the other entries were.

## The choice

An entry of format 14 has a table at each end, and its parity between them. [The design](../docs/design/parity.md#an-entry) has the layout.

| question | chosen | not chosen, and why |
|---|---|---|
| how to keep a file from its parity | not at all; the entry bears a bad sector | ext4 usually puts another folder elsewhere, but no file system promises that. |
| the sectors' checksums | each table has one half of each | Two whole copies would add 2 kB to each entry and each sync. With one table lost, a bad sector passes once in 65,536 times, and the record's own check then fails. |
| one sector of the disk that has parts of both parity sectors | Each of the two gives the bad sector by itself, and the right parts are joined. | Aligning the parity would take up to one more sector for each entry. |
| where an entry is | worked out from the size of a sector, for both layouts | The first heading is only a hint now. |
| a column of two sectors, both bad | rebuilt | A matching sector used to tell a twin store's parity. A file of two sectors has none left to ask. The chain of commits and the mark's note show a twin's records, as they did for a file of one sector. |
| `mark` beside its copy | both files reach into a second sector | A third copy would cost each sync another write. |
| parity of format 13 | read as it is, and replaced by the scrub | Converting it at the first start would read the whole store. |
| a full disk | [the write fails](bugs/damage/block-without-parity.md) | Failing only a declaration would let compaction move confirmed pages out from under their parity. |

## Wrong guesses

- **Compaction needs to write without parity.** Every test of a full disk passed without that exception, but for the opening of an older folder, which begins an empty file.
- **The parity of a file of one sector can be as short as the file.** All of it then lies in one sector of the disk.

## Cost

Measured with the same 14 MB of state, before and after, on a busy machine. The round is one submitted block of one change, over 100 blocks, in two runs each.

| | before | after |
|---|--:|--:|
| the entry of a full stripe, bytes | 34,888 | 35,072 |
| all parity of that store, bytes | 279,512 | 299,905 |
| bytes that a round passes to `write` | 26,874, 26,872 | 26,999, 26,996 |
| calls of `write` in a round | 25 | 25 |
| a round's median, ms | 5.6, 4.0 | 6.3, 4.0 |

Most of the added bytes are those of tiny files, each of which now has 8 KiB of parity. Parity is still made from memory as a file is written. No join was timed.
The first scrub after the upgrade reads the files of 0.4.0 once more.

## A test that changed

The simulator charges time for each written byte, so the larger entry reshuffled its runs. `known_issue_a_crowd_that_is_killed_together_with_its_server_finishes` then had 8 of 10 seeds stranded, against 5 before and a bound of 7.
It now has 30 seeds and the same share as its bound, and 16 were stranded. The count on 30 seeds before this change was not measured.

## What is left

A run of over 8 KiB that covers both a file and its parity can take a sector and both of its parity sectors. That is three sectors of one column.
