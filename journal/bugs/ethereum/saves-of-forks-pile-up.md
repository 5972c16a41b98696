# Threads piled up behind the saves of the forks

Fixed. A tester of root sources found it, in [the mend that saves compared blocks](compared-blocks-are-forgotten.md).

**How it showed.** With flushes of 400 ms and a block each second, a node had 86 threads after 100 s, and eight more every 20 s.

**Cause.** Each comparison's thread ended with a save, and waited for the file. By its turn a later block had changed the record again, so every thread wrote.

**Fix.** At most one such thread waits, and its save covers the others. In the tester's case the node now stays at 52 threads. On such a disk it still asks for `eth_config` at only a fifth of the blocks.

**Test.** `only_one_thread_waits_behind_a_save_that_is_under_way`.
