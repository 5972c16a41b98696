# `init` refused an export, and dropped fields of a genesis

Fixed.

## How it showed

One balance of exactly 64 decimal digits made `init` refuse what `export` or `geth dump` had written. In a genesis, `Nonce`,
`Code` and `Storage` with capitals were dropped, and an `address` inside an entry of `alloc` moved the account. Both gave
another root than geth's, with exit status 0.

## Cause

A rule against hex that has lost its prefix was applied to dumps too. Fields were matched exactly, where Go ignores case.

## Fix

In a file that has named its root, a balance without `0x` is decimal: the root shows a wrong guess. Exporting hex would not
have helped with geth's dumps. Fields are matched in any case, the chain id too. An account whose `address` differs from the
one that it is listed under is refused.

## Cost

None.

## Test

The last three tests of `crates/node/tests/dump.rs`.
