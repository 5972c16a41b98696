# Joiners that had met stalled on codes of over 64 KiB

Fixed beside a server. A crowd without one may still not pass such codes on. A tester of joins found it in 0.2.0.

## How it showed

Two joiners of a state with 3,000 codes of 70 kB had next to nothing after a minute, beside an idle server. Apart, each needed 7 s. Crowds without a server also stuck on such codes.

## Cause

A code is taken to be large once it has been the first of a refused request three times. A lone joiner always asks for the same one first, but one in a crowd drew it at random, and each refusal backed the server off further.
A fellow's refusal never counted.

## Fix

A code that has been refused, or is taken to be large, goes first in a crowd too (`sync/src/snap/bytecodes.rs`).

Counting a fellow's refusals too was tried and taken back. Fellows are also asked for codes that they may simply lack, and small codes then became suspects.

## Test

`a_joiner_that_has_a_fellow_finds_out_after_a_few_refusals_that_its_codes_are_large` in `crates/sync/tests/traps/debts.rs`.
