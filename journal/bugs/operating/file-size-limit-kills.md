# A limit on file size killed the node

Fixed. A tester of the operator's tools found it.

**How it showed.** Under `ulimit -f` of 3 MB a joiner died of SIGXFSZ. P61 says that a failed write does not end the process.

**Cause.** That signal had no handler.

**Fix.** Every command has one, so the write fails with an error.

**Test.** `a_write_past_the_limit_on_file_size_is_an_error_and_no_signal`, which fails without the fix.
