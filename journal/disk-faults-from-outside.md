# Disk faults come from a preloaded library with a ledger

**Status: stands.**

**Problem.** `power-loss` must really drop what was not synced, and `disk-stall`, `disk-full` and
`disk_rate` must act on the unmodified node, without root. SIGKILL alone drops nothing: the kernel
keeps the dead process's dirty pages, so a node that never syncs would pass.

**Options.** None of the first three was built; each was ruled out by what it needs.

| way | why not |
|---|---|
| device mapper (`dm-flakey`, `dm-log-writes`), cgroup `io.max` | needs root and kernel modules |
| a FUSE file system | needs `/dev/fuse`, which containers often lack; a hard link cannot cross into it, so nodes could not share the base; every read pays for it |
| ptrace or seccomp notification | stops the node at every write, sockets included, and spoils its CPU figures |
| `LD_PRELOAD` | chosen: no privileges, reads untouched, and only the nodes that need it get it |

**Holding writes back, or undoing them.** A shim that keeps unsynced writes in memory must also
answer reads, `stat` and listings from there, and its memory counts as the node's. Ours lets every
write through and records only syncs: a file's length, a folder's names, and a hard link that keeps
each named file alive. The first overwrite of synced bytes copies the file. After the kill, the lab
builds the folder again from that record.

The rules are the least that POSIX promises, which is less than ext4 gives: a synced file in an
unsynced folder is lost, and an unsynced removal is undone. The record outlasts a plain `kill`, as
dirty pages do.

**Limits.** It does not see stores to mapped files, `O_SYNC`, or writes made inside the C library
(RocksDB's diary), so a power cut drops those too: it errs against the node. A stall or a full disk
does not stop them, nor `copy_file_range`. It drops all unsynced writes and never a random part of
them; the simulator does that.

Stable Cargo cannot depend on a shared library, so the lab's build script compiles the shim, which
has no dependencies, and the binary carries it.
