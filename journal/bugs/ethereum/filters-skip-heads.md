# Filters and subscriptions left out heads that could be read

Fixed. [One list of heads](../../a-log-of-heads.md) has since replaced the fix.

**How it showed.** A filter that was installed while the node was syncing gave 1 of 5 heads. After a heal over blocks 5 and 6 it gave 7, and not 2 to 4.
After a reorganisation from A2 to B2 and B3 it gave only B3.

**Cause.** It remembered one head, and walked back from the newest until it met that number or a block that was not held.

**Fix.** It remembers the hashes of the blocks that were held when it was last asked, and gives all readable ancestors after the last of those.

**Cost.** Up to 4 KiB for each filter and each subscribed connection.

**Test.** `a_filter_gives_every_readable_head_of_the_new_branch` in `crates/node/tests/cli/source_faults/`.
`a_filter_that_is_installed_while_the_node_is_syncing_gives_every_head_from_then_on` in `crates/node/tests/http/`.
