# A filter or a slow subscriber lost heads without a word

Fixed. The checker of a cluster's record found it, and so did a tester of the clients.

**How it showed.** 150 heads became readable, and a filter then gave the last 128. Filters that were polled every few seconds lost heads too, after a full disk, a repair or a heal.
A new network file ended every filter.

**Cause.** A filter kept no list. It gave what was held when it was asked, and started at the oldest of those if it knew none. Filters belonged to the HTTP server, and each network file got a new server.

**Fix.** [One list of the heads that became readable](../../a-log-of-heads.md), which the engine's thread adds to. A client that falls off its end is told. The list and the filters outlast a new network file.

**Cost.** 1,024 headers in memory, about 16 MB on Ethereum's mainnet and under 1 MB with a few validators. Each filter and subscription has lost its own 4 KiB of hashes.

**Tests.** `a_filter_gives_the_heads_that_have_left_the_window_since_it_was_asked` and `a_filter_outlasts_a_new_network_file_and_a_subscriber_is_disconnected` in `crates/node/tests/cli/source_faults/streams.rs`;
`a_client_is_told_as_soon_as_one_head_has_left_the_list` in `crates/node/src/head_log.rs`.
