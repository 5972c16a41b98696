# Retired keys got a false root read

Fixed.

## How it showed

(a) A node knew that a set had handed over at block 10. That set signed a fresh block 2, and the node healed to it and read from it.
(b) A node read from header 200, then learnt that its signers had handed over at 100, and saw no equivocation, because they had also
signed a header 90 a millisecond later.

## Cause

(a) Any header numbered below the handover was trusted, whatever its time. (b) A new handover was compared only with the latest header by time.

## Fix

(a) A header of an ended epoch is not taken in while it is fresh and the end of that epoch is not. It is not counted as an equivocation:
anybody could then halt a node by replaying an honest header that was dated ahead. Once stale it is taken, since nothing is read from
it, and a handover that was dated back must not keep a node from the blocks before it. A root that was taken in before the handover
was known is no longer read if it is dated well after that.

(b) A new handover is compared with every header in the window. Keeping the highest header beside the latest would not do: the thief signs one more decoy.

## Cost

After a misdated handover, a node that was away gets the last blocks before it only once they are stale. After one that is dated back,
no node answers reads until it has a block of the next epoch.

## Test

`retired_validators_get_no_fresh_root_read_by_numbering_it_below_their_handover`, `a_root_is_no_longer_read_once_its_signers…` and
`a_header_past_its_signers_handover_is_an_equivocation_even_if_they_date_a_lower_one_later`, in `crates/sync/tests/traps/trust.rs`.
