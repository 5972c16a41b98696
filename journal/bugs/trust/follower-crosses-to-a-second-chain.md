# A follower crossed to a second chain on a timer

Fixed in 0.5.0. It was a known issue, and a tester showed it on the real programs.

**How it showed.** The follower's only peer had joined a second chain late, and lacked the headers between. Within seconds a payment that the follower had given as `finalized` was gone, and no equivocation was counted.

**Cause.** A node that had never confirmed a block crossed any gap that its peers did not fill in time.

**Fix.** Every node waits as `unlinked`, and looks for other peers. [Peers now have those headers](../../filling-the-header-log.md). The exception is a follower whose network file is dated a trust period after its block.

**Cost.** [The decision](../../filling-the-header-log.md#what-it-costs) has the costs.

**Test.** `a_node_waits_at_a_gap_that_no_peer_fills_and_looks_for_other_peers` and `only_a_follower_whose_trust_had_expired_before_its_new_network_file_crosses_a_gap`, in `crates/sync/tests/traps/going_back.rs`.
