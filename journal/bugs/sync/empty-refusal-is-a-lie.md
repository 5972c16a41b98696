# A refusal as the specification describes it counted as a lie

Fixed.

## How it showed

A peer that answered GetAccounts or GetStorage with all lists and strings empty was banned for a malformed message.

## Cause

`bits` begins with the number of accounts, which takes one bit even if it is 0. Our own refusals have that bit, so no test met another.

## Fix

An answer of size 0 may leave `bits` empty.

## Cost

None.

## Test

`an_answer_whose_lists_and_strings_are_all_empty_is_a_refusal` in `crates/wire/tests/bytes.rs`.
