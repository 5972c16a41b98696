# A handover is a header, and trust runs out

**Status: stands, but for which saved history counts under a network file ([now only one that descends from it](bugs/trust/wrong-network-file.md)).** What a peer may send unasked now grows [with each header](tenure-and-waste.md#waste), and not with the set in the
network file.

**Problem.** Changing the validators took a new network file on every node. A node with the old one called its honest
peers liars.

**What a handover is.**

- *A message of its own*, signed by the old set. It needs its own signatures, gossip, RPC call and rule for conflicts.
- *A header that names the next set*, as in Tendermint, with the addresses beside its signatures, as in Clique. Followers
  get it by gossip, validators submit it with its block, and two handovers are two conflicting headers. Chosen.

Each header also gives its epoch and the hash of the handover that began it. Without them, a header by newer validators
looks exactly like a forgery, and so does one from a second history. With the hash alone, a peer could leave out handovers
between sets that recur. A header that we cannot check is kept, one for each peer, and earns that peer a request.

**Fetching** goes through the scheduler like any task, at most 64 handovers a reply. Two first versions were wrong:

- A reply with any handover in it completed its task, so the next went to the best-ranked peer again. With 16 of 48
  peers answering one at a time and twice as fast, 1,000 handovers took about 145 round trips, in 115 of which the gang
  set the pace. No reply now completes the task, so the rest goes to random peers, and the test allows fewer than 100.
- To find where another history parts from ours, we asked one epoch earlier each time. Each answer counted as a failure,
  and 200 epochs were not done in five minutes of virtual time. It is now a bisection, and such answers are not held
  against the peer.

**The trust period** counts from the last moment at which a set is known to have been in office. It is optional, because a
default would make the file of a network whose validators never change expire for nothing. Handovers older than the period
are of no use to anyone, since a file from before them has expired too, so the list that a node keeps is bounded.

That list is a file beside the store, and not a part of it, so that repairing the store cannot lose it. It is rewritten at
each handover and 64 times a period. The network file overrules it wherever the two disagree, which is how an operator
chooses between two histories.

**The largest set.** With 256 validators and a handover at every root, a header has 17 KB, which was just what a peer may
send unasked. The four headers that a new peer sends were never made up for, and its replies waited behind them: a join of
5 MB with one restart took 20 to 31 s, against 10 s with 12 validators. The allowance now grows with the set in the network
file, and that join took 15 s. Every peer still sends every header, so such a set doubles what a small join receives.

**Wrong times.** Handovers and [headers with impossible times](wrong-headers.md) were at first tested only apart. Together:
a misdated header above the chain made the next honest handover a second history, for good; a set that dated its handover
ahead never expired; one that dated it back was forgotten at once, with the handover that joiners needed; and anybody could
renew a set's trust by replaying a header from the future.

- *Refuse a misdated handover.* It is in the chain, and every later header names it, so the node could never go on.
- *Take the next set's first header as the time of retirement.* One header dated back would then expire every earlier set.
- *Keep, for each handover, the last moment at which the node itself saw that set in office.* It never goes back and never
  passes the clock, whatever was signed. Chosen. A header above a handover proves a second history only if its time is
  possible: not in the future, and not from well before that moment.

A misdated handover that is *not* in the chain can still halt a node that a peer shows it, though [not one that it is submitted to](bugs/trust/refused-handover-halts.md). Its heirs can sign fresh headers,
so it is a real second history.

**What is not done.** A node does not fetch handovers from before its own first network file, since it
could check them only backward, by hash. [The file now carries them](bugs/trust/later-file-strands-a-joiner.md).

**Checks.** The simulator's validators hand over in a quarter of its seeds, and retired sets sign second histories. With
the end of their period ignored, 13 of the first 400 seeds fail. `testing/scenarios/handover.toml` passes: on a shared 32-core Xeon
under other load, the join took 58.3 s, of which 15 were its outage, against 40.7 s for a plain copy.
