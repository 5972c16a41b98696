# The store's fuzzer took two designed refusals for failures

Fixed in the fuzzer. Reading for the cause also found a flaw in the list of failed reads, which is fixed too.

Both failures seemed to come from the threads of readers, since they did not repeat. A variant with nothing but bad sectors, many restarts and many backups met each within a minute.

| the refusal | why it was right | what the fuzzer does now |
|---|---|---|
| A repair does not guess the floor. | Harms add up over a seed, until the log's last file, the mark and the block log all have one. | It checks that from its own record and the simulated disk, and deletes the file that the message names. |
| "The disk fails reads again and again." | A backup shared a file with a bad sector, and was opened read-only. Such an opening cannot write a probe, and no file was over 4 KiB. Reading a smaller file does not show that the device works. | It checks that there is no such file, and opens a copy for writing. |

The first guess was a race for the folder's one list of failed reads. That was not the cause, but the race was there. A backup's thread used the list beside the writer, and
a read-only opening of a store that is going back to its base used it twice over. Whichever attempt ended first took the list, so the other could take a moment of errors for a bad sector.
Each attempt now has its own list.

## What is left

The second refusal names the wrong cause. `known_issue_a_reader_of_a_tiny_store_tells_a_bad_sector_from_an_outage` shows it, and that a writer opens the same store whole.
The first is meant. `a_repair_refuses_to_guess_only_if_the_last_file_the_mark_and_the_block_log_are_all_away` holds it to its one case.
