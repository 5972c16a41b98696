# `init` took repeated fields and empty slots

Fixed. A tester of the tools found it.

## How it showed

Of two balances of one account the last counted, two lists of slots were merged, and `""` or `"0x"` was slot zero. A later `config` also wiped out a chain id, which then went unchecked.

## Cause

Each field was assigned as it came.

## Fix

A field that matters may come once in an object, in any case of letters. A file may name one root and one chain id. A slot's key and value need a digit.

## Cost

go-ethereum takes such files, and they must now be edited.

## Test

`a_wrong_file_is_refused_with_what_is_wrong` in `crates/node/tests/dump.rs`.
