# For two seconds after a reload, open connections were told ready and refused

Fixed. A tester of the operator's tools found it.

**How it showed.** On a connection from before a new network file, `/ready` was 200 while reads got -32002, 87 times in a row. Then the connection was cut.

**Cause.** Each node had its own HTTP server. The old one went on for two seconds, with the new node's probes and the stopped node's reads.

**Fix.** A process has one server, which is given each node in turn, as it was already given the first. WebSockets are closed at that moment.

**Cost.** None.

**Test.** `a_connection_from_before_a_new_network_file_is_answered_by_the_new_node` in `crates/node/tests/cli/source_faults/streams.rs`.
