# A wrong network file, used once, was trusted for ever

Fixed.

## How it showed

A node ran once under a file with a stranger's key and a later epoch. With the right file put back it still took the stranger's
blocks, read from them, and named that key in `network current`. If the wrong file was dated in the future, no newer file helped.

## Cause

The saved history of validators was kept under any file of a lower epoch and an earlier time, related to it or not. That was meant for
a node's own first file, whose handovers it has since forgotten.

## Fix

A history counts only if it has the file's validators for the file's epoch, or was used under a file that named them. It remembers 64 files.

Any other is set aside in the same record, and the log says so. Up to eight are kept, those with handovers first. Throwing one away
would let a wrong file destroy handovers that only this node has. It counts again when its file is put back, or when handovers lead to its
first set. Until then a header on disk that only such a history knows is not read, and is [contradicted once that is shown](older-file-costs-blocks.md).

If several histories descend from the file, one with a proof of equivocation is chosen, then one that was used under this very file, and
only then the longest: a thief of retired keys can make his as long as he likes. A file's time is no longer copied into the history.
A file whose `[epoch]` is later than now, by more than a root stays fresh, is refused.

## Cost

The format of `validators.rlp` changed. A node whose clock is far behind its file's `[epoch]` does not start, and says why. An expired
file that a node never ran under, and whose handovers it has forgotten, no longer works with its history.

## Test

`a_wrong_network_file_is_not_trusted_once_the_right_one_is_back_and_costs_no_handover` and `a_network_file_from_the_future_is_refused`, in
`crates/node/tests/cli/trust.rs`. In `crates/chain/tests/validators/`, the five from `a_history_from_a_wrong_file_counts_under_no_other…` on.

The first reproductions with a file from the future cannot start their node any more. They were run with that file dated a minute ahead.
