# A crowd that had every leaf never finished without its server

Fixed. The simulator found it, an audit of the tests found that wiped storage had been left out to hide a part of it, and a tester of joins had the case with codes.

## How it showed

Four far joiners lose their server as soon as each leaf is on one of their disks. Of seeds 1 to 200, they were not all synced 80 s later in 8 at 400 ms, in 10 with wipes, and in 5 with wipes at 700 ms.

## Causes

The pivots, debts and passes of all four were printed in those runs.

| what was seen | cause |
|---|---|
| One has 64% of a tree from pivot 18, and the others the rest from 12. | A tree was asked for only at a pivot at which the asker had seen its account, and only at its own last two. |
| No debts, and the wrong root. | The roll had skipped a block that the dead server would have sent, or the blocks since an old pivot had been dropped. Only a server's nodes could show where. |
| All lack the same part of one tree. | The chain had wiped it after their pivot, and no pivot moves without a server. |
| One is synced, and the others hardly ask it. | It rested as a slow fellow, compared with the old rates of fellows that had nothing left to send. |

The last also kept the tester's crowd with 6,000 codes from finishing in one run of three. Two more were read: blocks counted as trade, so guessing never began on a live chain, and no fellow's refusal marked a code as large.

## Fix

[A stranded joiner](../../../docs/design/crowds.md#a-stranded-joiner) asks at any pivot that it or the fellow has had, makes up for skipped blocks, and moves past a wipe. Only fellows that still send pieces set the usual rate.
No message is new, so joiners of 0.2.0 answer these requests.

None of seeds 1 to 400 sticks now, in any of the three networks.

## Not chosen

- *Rebuilding the pivot's nodes from outlines,* as damaged nodes do. It would also cover a holder that has restarted, which was [fixed in another way](restarted-crowd.md). But it is all or nothing, among four peers, and an account's storage root would have to be rebuilt too.
- *Moving on with the chain while stranded.* Each move drops the views that ranges are proven from.
- *Staying stranded until a server comes.* Joiners that merely had no slot at the server then guessed throughout their join.
- *Keeping views of seven pivots in the store.* That seemed needed, and was built. With two, none of 600 runs stuck either.

## Cost

A joiner that trades keeps the blocks of seven pivots in memory, and not of two, within the same limit in bytes. Fellows can make a stranded node take a code for large, and so hold it for longer.

## Tests

`a_crowd_finishes_without_its_server_whichever_pivots_its_pieces_came_from`, which was a known issue, and `a_joiner_without_a_server_gets_large_codes_from_its_fellow_whether_or_not_that_names_them`.
