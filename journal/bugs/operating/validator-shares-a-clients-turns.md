# A validator's block waited for the turns of a client at its address

Fixed. It was left open by the fix that gave submitted blocks their own threads.

**How it showed.** With 100 reads from 127.0.0.1 waiting for the disk, a block from that address waited until they had timed out.

**Cause.** A request took its client's turn before anything looked at its method.

**Fix.** If no turn is free, a POST that is one `larkspur_submitBlock` takes one of the turns that only blocks get. There are an eighth as many.

**Cost.** A request that has to wait is scanned once more.

**Test.** `a_block_waits_for_no_turn_of_a_client_at_the_same_address`, which fails without the fix.
