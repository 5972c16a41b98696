# After an outage, a source was taken to refuse batches

Fixed. Found by a tester of clients.

**How it showed.** A balancer that keeps batches whole gave HTTP 502 for a while. For a minute after that, its late backend denied a mined transaction.

**Cause.** The node took four failed batches and then one good single call for a refusal of batches, and went without probes. An outage that ends between the two looks the same.

**Fix.** Batches must also fail after the single call has worked.

**Cost.** A source that takes no batches is offered three more each minute.

**Test.** `an_outage_that_ends_just_before_a_single_call_does_not_end_the_probes`, which fails without the fix.
