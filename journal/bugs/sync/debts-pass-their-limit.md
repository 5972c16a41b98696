# A join opened 13 times the debts that it allows

Fixed. What it says of heals has been [replaced](heal-is-killed-for-memory.md).

## How it showed

A state of 3 million accounts, each with its own code, brought a joiner to 1.35 million debts against a limit of 100,000, and to
about 2 GiB of memory. Debts are durable and every opening loads them, so a joiner that was killed for its memory made no more
progress.

## Cause

Only debts that the store had reported were counted. Over a million accounts could be asked for or queued before that.

## Fix

`snap/debt_limit.rs` also counts the contracts in accepted ranges, and those expected of open requests. The expectation is wrong
where contracts crowd a few keys, so at twice the limit ranges that arrive are dropped and asked for later.

The same join now has at most 105,832 debts, and a peak of 594 MiB.

A heal took turns with the debts, and opened them faster than they were paid. At the limit it now gets only the peers that can pay no debt.
It is not stopped, since it is what confirms debts at a new pivot. So the accounts of a heal that are on their way, which the checkpoint limit bounds, can come on top:
with a limit of 50, heals of 3,200 and 6,400 contracts had at most 769 and 795 debts, against 2,636 and 5,166 without it.

## Cost

At most 100,000 contracts are on their way at once, also if their code turns out to be stored already. That can hold back a very
fast link; it was not measured.

## Test

`accounts_that_are_on_their_way_to_the_store_count_toward_the_limit_on_debts` and
`contracts_that_crowd_a_few_keys_open_little_more_than_twice_the_limit_on_debts`, in `crates/sync/tests/traps/debts.rs`.
For a heal, `a_heal_that_brings_many_contracts_waits_for_their_debts_to_be_paid` in the same file.
