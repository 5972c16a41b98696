# Under a rate, a large block's receipts were never given

Fixed. A tester of the clients and connectors found it, against go-ethereum.

**How it showed.** The source lacked `eth_getBlockReceipts`, and the rate was 5 calls a second. Each call for a receipt of a block with 200 transactions fetched the same first receipts, and ended in -32005.

**Cause.** Receipts that had come one by one were dropped when the client's share ended.

**Fix.** They are kept, and the next call goes on from there. They are proved only when the list is whole, and dropped if that fails.

**Cost.** A sixteenth of the memory for proved answers, which headers had.

**Test.** `receipts_that_come_one_by_one_are_kept_when_the_clients_share_ends`.
