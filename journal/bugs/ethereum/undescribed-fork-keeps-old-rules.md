# Calls kept the old rules after a fork that nobody had described

Fixed where the source runs calls. It was a known issue.

**How it showed.** A node whose list ended at Prague, beside a source without `eth_config` that was at Osaka, called `CLZ` an invalid instruction.

**Cause.** Nothing that the node asked the source could show such a fork.

**Fix.** [The node compares its EVM with the source's](../../probing-the-evm.md), which also says what is left.

**Cost.** One call to the source, and its round trip, for the first call at each block.

**Test.** `TestAForkThatNoListOrSourceDescribesStopsCalls` against go-ethereum, and `the_probe_has_another_result_under_each_fork`.
