# A network file that was put back was never taken

Fixed. A tester of the tools found it.

**How it showed.** A node was reloaded with a wrong file, and the right one was put back with no signal. When the wrong one left the node stuck, it did not take the right one, though its advice said that it would.

**Cause.** A stuck node tries each text once. It had tried this one at its start, while it had no peer, and a reload by signal did not make it forget that.

**Fix.** Such a reload does.

**Test.** `a_file_that_is_put_back_after_a_reload_is_taken`, in `reload.rs`.
