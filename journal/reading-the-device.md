# Checks read the device, and write back what only the cache has

[Checks read the kernel's cache](bugs/damage/checks-read-the-cache.md), and passed stores that did not open after a reboot. For a node with no peer, that cache had the last sound copy of the page.
The options below were weighed by reasoning. Only the chosen ones were built, and no speed was measured.

| to see the device | |
|---|---|
| Drop the file from the cache first | One call, but it destroys the sound copy and slows the node's reads. |
| Read through the cache, then compare with the device | The check after a power cut would read everything twice. |
| Read each record with `O_DIRECT` | A million small codes would take a million waits. |
| **Read runs of adjoining records with `O_DIRECT`** | Chosen. The usual code checks each record from those bytes. The cache is asked only after a failure. |

| to save the sound bytes | |
|---|---|
| Have the writer move the record | It needs room, cannot touch a pinned base, and leaves a linked backup damaged. |
| Replace the file by a copy | It needs room, and cannot be done to the file that is being written. |
| **Write the same bytes in place** | Chosen. Only bytes that have passed their checksum are written, and only where the device differs. It is the one exception to "no record is overwritten". |

Commands promise to write nothing to the folder. So they only report such damage, and leave the cache alone. They open the store a second time on the device, so that they fail just if a start after a reboot would meet damage.

## What is left

- A sector that takes no write is not saved. The node warns, and a backup to another disk saves it.
- A start drops the last file of the log from the cache, and with it any sound bytes of that file.
- The block log and the undo log are not scrubbed.
- A file system that refuses `O_DIRECT` is checked through its cache.

`mending_reads_little_of_a_store_and_the_check_of_its_files_goes_on_from_there` counted calls, with the scrub's as its measure. The scrub now makes few, so it counts bytes, with the same limits.
