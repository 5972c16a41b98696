# Two machines could write to one folder on a share without locks

Fixed. Found by a tester of deployments.

## How it showed

Two nodes opened one folder through two mounts, and damaged the store.

## Cause

Every lock succeeds on such a mount, and keeps out only this machine. A first fix read the mount's options, but only for a node's start, and only for NFS and SMB.

## Fix

The store itself checks, in `Store::open` and `Store::repair`. `run`, `init` and `restore` make the same check before they write. `backup` may still put a copy there.

FUSE has no option for this, and we had thought that one machine cannot tell. It can: the kernel lists a lock in `/proc/self/fdinfo` only if it keeps that lock itself.

What is left: a mount that takes locks and drops them, and virtiofs. We do not refuse virtiofs, since some container runtimes put every volume there. Real NFS was not run.

## Cost

A local FUSE file system without locks is refused too, unless it is on a block device or is a container's overlay.

## Test

`run_init_and_restore_refuse_a_share_without_locks_before_they_write_and_take_one_with_locks` in `crates/node/tests/cli/shares.rs`.
