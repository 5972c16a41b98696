# One request of 17 MiB took a gigabyte

Fixed.

**How it showed.** A POST whose `id` was a list of nested lists took a node with `--memory 256MiB` from 17 to 1,119 MiB.

**Cause.** jsonrpsee builds a tree of an `id` before it finds that it is neither a number nor a string. It also lists a whole batch before it counts it.

**Fix.** A request of over 16 KiB is first read without building anything (`http/rpc/screen.rs`). It must be JSON, have at most 1,000 calls, and
each large call must be an object with one plain `id`. The same request now takes the node to 88 MiB, as any of that size does.

A string of 16 MiB of the byte 0x7f got past that, and took a node to 200 MiB: a parser's complaint quotes it with six bytes for each. So a large call
must also be ASCII without escapes or that byte, as hex digits are.

**Cost.** Large requests are scanned twice more. One large call that is malformed fails its whole batch.

**Test.** `a_request_takes_a_few_times_its_size_however_it_is_nested` and `a_request_takes_a_few_times_its_size_whatever_its_strings_hold` in `crates/node/tests/cli/websockets.rs`.
