# A node could not make its key on a file system without hard links

Fixed. It was among the known issues.

## How it showed

On a FUSE mount that has neither hard links nor `RENAME_NOREPLACE`, the first `run` or `key enode` failed with "cannot use node.key: Operation not permitted".
On any file system, all but one of several processes that made the key at once failed with "File exists".

## Cause

The key must appear whole, and must never replace another. Only those two calls give both by themselves.

## Fix

Those who make a key take turns by a lock on an empty file. The first renames its key into place, and the others read that. The file is removed only once there is a key, so a process that locks a later file of that name finds the key too.

Writing `node.key` in place would leave half a key after a crash. A plain rename as a fallback could replace the key of a node that has just started.

## Cost

A kill at that moment leaves the empty file `key.larkspur-lock`.

## Test

`all_who_make_the_key_at_once_get_the_same_and_leave_nothing_else` and `a_link_to_a_missing_key_is_not_replaced`, in `crates/node/src/datadir.rs`.
No test mounts such a file system. It was checked before and after with `strace -e inject=renameat2:error=EINVAL -e inject=linkat:error=EPERM`.
