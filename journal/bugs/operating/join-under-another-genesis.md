# An unfinished join was taken under another genesis

Fixed. Found by a tester who followed others' leads.

## How it showed

A joining node was started with the file of another network of the same id. It replaced its download.

## Cause

Only a base named the genesis, and a first join has none.

## Fix

Its commits name the genesis, from its first data until it has a base.

## Cost

34 bytes in each such commit. A join that an earlier release began is bound by [the first write that adds data](upgraded-join-keeps-a-wrong-genesis.md).

## Test

`an_unfinished_join_is_refused_under_another_genesis_and_an_empty_store_is_not`
