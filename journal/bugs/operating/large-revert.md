# A revert made an answer of 79 MB

Fixed.

**How it showed.** A tester of clients had a contract revert with an `Error(string)` of 10 MB. Eight such calls took the node to 851 MiB.

**Cause.** Only results were measured against the limit of 17 MiB. The whole reason also went into the message, at six bytes for each zero.

**Fix.** A revert's data is measured before it is written as hex, and the message has the start of the reason.

**Cost.** A reason of over 4,096 characters is whole only in the error's data.

**Test.** `a_revert_is_no_larger_than_any_other_answer` in `crates/node/tests/http/limits.rs`.
