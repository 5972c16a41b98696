# `init` loaded a wrong state from another client's genesis

**Fixed.** A Parity chainspec has `accounts`, as a geth dump has, so it loaded, without its `constructor`s or its `accountStartNonce`. An OP-style genesis with
`stateHash` and an empty `alloc` loaded as the empty state. The cause was one line: unknown fields were skipped, as geth skips them.

| option | against it |
|---|---|
| Refuse the five fields that were reported | The next client's field is silently dropped too, and so is a mistyped `storge`. |
| Refuse all that geth's own types lack | Besu's sample files, with `comment` and `privateKey`, load in geth and would stop loading here. |
| **Pass over only what is known to be harmless** | A file with a note under an unusual name is refused. The message names the field. |

`config` is the exception: it has dozens of fork rules and each chain adds some, so there only the settings that are known to make state are refused.

Reading for the same kind found two more. A second `alloc` was merged with the first, where geth keeps only the last. And an account's storage `root` with no slots was
dropped unless the file also named the state's root. Both are refused.

Test: `a_field_that_may_change_the_state_and_is_not_understood_is_refused_by_name`.
