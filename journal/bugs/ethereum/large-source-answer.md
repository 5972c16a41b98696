# A block of over 10 MiB could not be passed on

Fixed.

**How it showed.** A call for a whole block of 10.8 MB failed, and said that the source "does not answer".

**Cause.** The HTTP client's default limit was below our own of 17 MiB.

**Fix.** Replies of up to 20 MiB are read. A larger one gets error -32008, as any answer that is too large does.

**Cost.** None.

**Test.** `an_answer_of_the_source_is_passed_on_up_to_the_limit_of_any_answer` in `crates/node/tests/cli/source_faults/`.
