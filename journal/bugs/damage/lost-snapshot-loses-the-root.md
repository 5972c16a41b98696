# One flipped bit in `index` took the root from a store whose log was sound

Fixed, but this fix is overturned: [deletions are now kept in the log](../../deletions-in-the-log.md).

## How it showed

A block cleared a contract's storage, or emptied one page of a tree. Some blocks later `index` was lost, or had one bit flipped. The repair said "lost 0 pages and 0 codes",
and the node held no root from then on, unless a peer healed it.

## Cause

Cleaning moves pages and code, and drops a clear record with its file. The page that it cleared can stay in an older file. Without the snapshot a repair replayed every file, and so brought that page back.
For the same reason it could not tell where a file ended whose successor was gone, and took in the write that a crash had torn there.

## Fix

Each snapshot begins by appending an **inventory** to the log: where every live record starts. It lies in the first file that the snapshot needs, so it stays until the next snapshot is complete.
A repair without a snapshot finds the last inventory, takes only the listed records from before it, and replays all that follows. Deleted pages, collected code and torn writes are not listed.

| not chosen | why |
|---|---|
| prefer inline slots that have the account's root | It does nothing for a page that was emptied in a tree that lives on. |
| carry clear records forward | Nothing knows which files still have a page under one, so they would pile up for as long as the oldest file stays. |
| keep the snapshot twice | It doubles the snapshot's writes and room, and the log would still not be enough. |

The fuzzer found two flaws in the first version. The inventory is needed even if no file has been removed, since a clear record may have rotted. And a listed delta belongs to the listed page,
whichever place it names, since one from a twin's file can differ in just that.

## Cost

The format changes: there is a new kind of record. Each snapshot costs one more synced write, of a few bytes for each live record, for which the writer walks the index once.
The reserve is 4 bytes larger for each page and code.

## Test

- `the_log_alone_gives_exactly_the_state_however_many_files_have_been_cleaned_away`
- The store's fuzzer rebuilds a copy of the store without its snapshot after each opening that finds it complete and sound, and demands the same root.
