# Six faults of the first probes, witnesses and disputes

Fixed. Found by a tester of [those fixes](../../many-backends.md#a-probe-in-the-same-batch), against real go-ethereum; no release had them.

| how it showed | cause | fix | test |
|---|---|---|---|
| After a restart in a dispute, the node answered from the abandoned block. | The rival was only in memory. | It is saved beside the floor, which costs two syncs. | `a_restart_does_not_make_the_old_side_of_a_dispute_readable` |
| After one search got HTTP 504, a late backend denied a transaction. | That batch's failure passed for a refusal of all batches. | A batch of two `eth_chainId` decides that. | `a_first_batch_that_fails_for_its_question_does_not_end_the_probes` |
| Behind a gateway that splits batches, an old log was left out. | The probe was trusted to cover all but the last 128 blocks. | The witness is sought over the whole range again. On a busy chain that can cost a timeout or a refusal first. | `the_search_for_a_witness_covers_the_whole_range_though_the_source_takes_batches` |
| An empty search failed on a node that had just joined. | A witness that was 110 blocks back was linked header by header. | Only logs that are given are linked. | `such_a_witness_needs_none_of_the_headers_between` |
| One receipt kept its WebSocket silent for 25 s. | A first call waited out any pause. | It waits for up to 2 s. | `a_single_call_waits_out_only_a_short_pause` |
| With 5,000 transactions in a block, each old receipt parsed the whole window twice. | The search for it in our blocks outgrew their cache. | It stops at half of the cache. | None, since it is a speed. |
