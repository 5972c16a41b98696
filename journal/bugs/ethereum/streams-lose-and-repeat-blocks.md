# Filters and subscribers lost blocks without a word, and got some twice

Fixed. Three testers found its three forms.

**How it showed.** A filter gave 3, 12 and 13 across a repair. It lacked 14 heads after a pause that was longer than the window. It gave 3 to 6 a second time when the chain left its branch and returned between two polls.

**Cause.** A client had a place in a list, which was put together from the window, the held roots and the store's memory of merged blocks. A reopening lost the last of those, and a branch that came back got new places.

**Fix.** [A cursor on the chain](../../a-cursor-on-the-chain.md).

**Cost.** A client gets blocks whose state cannot be read. Under a root source, a filter is lost after a gap that is longer than the window.

**Test.** The unit tests of `head_log.rs`, `the_blocks_that_a_node_passes_in_a_pause_longer_than_its_window_are_in_its_filter_and_given_by_hash`, and `a_filter_and_a_subscriber_are_told_when_the_node_has_no_headers_for_a_gap`. The outside check now allows no gap at all.
