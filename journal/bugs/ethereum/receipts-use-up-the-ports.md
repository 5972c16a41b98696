# One indexer used up the machine's ports to the root source

A tester of clients fetched a few hundred receipts a second on 32 connections. Within a minute 28,237 sockets were in TIME-WAIT, and calls failed. 0.2.0 has it too.

**Cause.** `ureq` keeps three idle connections for a host, and dozens of calls are passed on at once.

**Fix.** All are kept. The turns for the source already bound their number. The same load now leaves 6 such sockets.

A tester of that fix tried a failover that leaves connections silent. Each kept one cost a timeout, and reads stopped until 16 s after it, both with the fix and without. A timeout now drops them all, and in one run no read failed.

**Test.** `calls_that_are_made_together_keep_their_connections_until_one_times_out` in `rpc_client.rs` fails without the fix.
