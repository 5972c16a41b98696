# Dozens of peers were blamed for a full link

Fixed, in that the node no longer guesses. [Runs in the lab](../../time-left.md) found it.

**How it showed.** With 24 or 48 peers behind a full link, `limit` was at times `peers`.

**Cause.** `peers` was whatever was not `link`. The share of the peers' changes that shows in their sum was 0.09 to 0.74 on those links, and 0.27 to 0.53 with as many slow peers. No line parts those.

**Fix.** With more than eight senders, `peers` takes evidence that the link has room: it has carried more for five seconds on end. Otherwise `limit` is null.
Queueing delay was weighed, and not built: peers whose own uplinks are full add to it just as our downlink does.

**Cost.** Dozens of peers that were always slow are no longer named. A link that has become slower can still be taken for them.

**Test.** `dozens_of_peers_are_named_only_if_the_link_has_been_seen_to_carry_more`, in `monitor/limit.rs`.
