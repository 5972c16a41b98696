# A new format opens the released one in place

## Problem

`c6ddbc0f` is released, and opens only its own format. Earlier changes of format told operators to join again, which a network whose nodes all upgrade cannot do.
Two facts bound the answer. Backups share the files of the log by hard links, so those cannot be rewritten. And the release takes a record that it does not know for damage, and repairs by dropping it.

## Choice

Each file keeps the format that it was written in, and both are read. The release refuses a folder if any sound header has another format, before it changes anything. So the switch is the
new mark that every opening writes anyway, and then a new file of the log.

| not chosen | why |
|---|---|
| copy the store into the new format | It needs twice the room, and a heal or a trial would have to end first. |
| switch by the mark alone | Once the mark was lost, the release would repair a folder whose files beside the log it does not know. |
| keep backups of an old folder in format 10 | The mark's note would have to be written in two encodings for good. The older version can make such a backup. |

## Evidence

[Nine folders](../testing/released/README.md) were made first, by the release. They take 543 kB with gzip and 95 kB with xz, whose window sees that they share their keys.

By hand, the released program refused each of the nine after the switch, with and without its mark, and changed no file of the store. So it did with one copy of the mark switched, as a power cut can leave it,
and with two folders that were switched on a full tmpfs.

The `follower` folder was meant to be an ordinary killed node. It was killed so soon after a handover that it caught the release's loss of one, and so tests that such a folder is cured.
