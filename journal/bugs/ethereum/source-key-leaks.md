# A root source's key reached the log, `/status`, errors and the metrics port

Fixed.

**How it showed.** A URL that was refused was printed whole. A source's refusal that quoted the key was repeated wherever the node gives its reason.
A syntax error in the settings file quoted the line, and `--help` showed the file's URL as the default.

**Cause.** Only our own messages left the URL out. Those of the source and of libraries were passed on as they were.

**Fix.** Nothing that the source says is repeated but its error's number (`source_client/mod.rs`). Cutting the key out of its words would miss
one that is shortened or encoded. The command line, the environment and the settings file name what is wrong without the value.

**Cost.** An operator who wants the words of a refusal must ask the source. A syntax error in the settings file gives the line's number, and not its text.

**Test.** `a_key_that_the_source_quotes_goes_no_further` and `a_url_that_is_refused_is_not_printed` in `crates/node/tests/cli/source_faults/`.
