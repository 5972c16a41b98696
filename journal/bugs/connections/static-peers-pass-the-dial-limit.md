# Static peers that were down were dialled past the limit

Fixed. Found by the tester who checked a cluster's record against the promises.

**How it showed.** A node whose 40 static peers all hung up made 17.7 dials a second, and 48 with 120 of them. The limit is four.

**Cause.** Static peers were exempt from the rate, so that strangers could not delay them. Each is due again after 2 s.

**Fix.** They count. Static peers and other nodes each get half of the rate, and what the others leave, so neither can starve the other. Static peers have a burst of their own, and take turns.
To put them first within one budget would have been shorter, but eight that are down would then take every dial.

**What its tester found.** At first those turns were equal. A follower that named its server and 60 dead nodes needed 13 s to find the server after a restart, where it had needed one.
Each now waits in proportion to how long it has been away, up to two minutes, which is also what one that never stayed connected counts as. To put all that have served first would have let a few of them starve the rest.
That first went only by whether a peer had served us, and a second tester showed the same wait for a validator's follower, which never does.

**Cost.** Once that burst is spent, each of `n` static peers that have been down for two minutes is tried every `n / 4` seconds, or every `n / 2` while other nodes are dialled too. Up to four are tried as often as before.

**Test.** `static_peers_that_are_down_share_the_rate_of_dials_with_each_other_and_with_the_rest` and `a_static_peer_that_restarts_does_not_wait_behind_those_that_have_long_been_down`, in `crates/net/src/peer_manager/tests/mod.rs`.
