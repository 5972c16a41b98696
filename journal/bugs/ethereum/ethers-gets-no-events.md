# ethers got no events over HTTP

Fixed. A tester of the clients found it, and so did one who went through other projects' reports.

**How it showed.** `provider.on(filter, …)` got none of 15 events, and no error.

**Cause.** The node has no `eth_newFilter`. ethers then polls `eth_getLogs`, but only if the error says that the method "does not exist", as go-ethereum's does. Ours said "Method not found".

**Fix.** go-ethereum's words. The method's name is cut at 64 characters.

**Cost.** None.

**Test.** The requests in `crates/node/tests/http/requests.rs` check the words.
