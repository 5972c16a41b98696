# The lab leaves nothing behind, even when it is killed

**Status: stands.**

**Problem.** A run has up to hundreds of processes and tens of gigabytes of files. A lab that is
killed by a job runner or for lack of memory runs no destructor and no signal handler.

**Processes.** Each child asks the kernel for SIGKILL when its parent dies (`PR_SET_PDEATHSIG`). That
also ends a child that a `pause` has stopped, which watching a pipe would not, and it needs nothing of
the node. The tie is to the parent *thread*, so only the main thread starts processes. It has to be
set between fork and exec, which is the lab's one `unsafe` call.

**Files.** A four-line shell waits on a pipe from the lab, and removes the files when the pipe closes.
An orderly end closes the same pipe and waits, so the way that runs after SIGKILL is the way that runs
every time. The shell holds the folder's lock, or it could remove the files of the next lab there.
Only the three names that the lab made are removed, and it refuses a folder in which those are not its own.

**The first state** is generated by a child, `prepare`. Ctrl-C then needs no way to cancel the
generator, and its memory is back with the kernel before the nodes start.
