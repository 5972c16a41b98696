# Heals on a full processor

**Status: partly overturned.** The simulated network [now comes back sooner](crowds-that-heal.md#overloaded-servers). The real nodes have not been run again.

Nodes that heal at once on a shared processor come back slowly, and eight on one small core [did not come back](crowds-on-many-machines.md#the-first-runs). Our guess was that lost passes bring a hurry, which adds load.
**That guess was wrong, and nothing was changed.** Each figure is of one run, on a busy machine.

## Eight real nodes on one core

The lab ran eight nodes under `taskset`, with 2 million leaves, uniform changes, and 16 roots of 2 s. Four were cut off for 50 s.

| changes in a block | share of the core that following takes | heal passes | seconds until all were synced |
|--:|--:|--:|--:|
| 3,000 | 35% | 1 | 30 |
| 7,000 | 55% | 3 | 85 |
| 10,000 | 70% | 5 to 6 | 205 |
| 12,500 | 85% | 4 to 5 | 165 |
| 15,500 | 90% to over 100% | 18 | none was after 560 |

In the first four runs each pass went on from about where the last had ended. The core was full, with serving, checking, writing and rolling forward. The other four nodes stayed synced in all five.
With a deadline of 8 s for every request, so that next to none is sent twice, the second took 70 s, and healed as many bytes. So these heals take as long as the spare time allows.

In the last run the heals ended too, after 290 s. But they ended 26 roots behind, and the nodes then applied blocks no faster than those were made. The blocks expired, and the next heal began.
That node was not called stuck. [The later rule](bugs/operating/futile-heals-not-called-stuck.md) counts catching up too, and a second heal gets no further than the first did.
`a_node_whose_heals_end_without_making_it_synced_is_stuck` plays those statuses, and passed with no change.

A later run had a million leaves and 15,500 changes, on a core that other work also used. Six minutes after the cut none of the four was synced. They said `healing` and `limited by cpu`, but none logged that it was stuck,
since any state that arrives counts as progress. Their warning that healing was not gaining named only the link, the peers and `--download-rate`. It now names the processor and the disk too.

## The simulated network

The network of `known_issue_nodes_that_all_heal_at_once…` differs: its blocks are small, and messages are much of its load. Serving threads have the lowest priority, so each level of a heal takes seconds, and is asked for three to five times.
On 0.10 cores, the servers spent three times as long on state as they did with next to no copies. These are the seconds until all are back; a dash was not run.

| | 0.12 cores | 0.10 | 0.095 |
|---|--:|--:|--:|
| as it is | 47 | 134 | over 200 |
| no hurry | - | 115 | - |
| no search for more than four peers | - | 166 | - |
| no rolling forward | - | over 200 | - |
| all threads at one priority | - | 83 | - |
| a copy only for a peer whose own heals have lately queued for less time than the task has waited | 47 | - | 171 |
| the same, for under half of that time | 45 | - | 153 |
| a deadline of 8 s for every request | 37 | 75 | 101 |

So the load that feeds itself is the copies, and not the hurry. But the last row [lets a slow majority stop a heal](outliving-the-servers.md#many-heals-at-once), and even it misses the aim of 30 s.
The two before it give a slow peer no say over others, but gain too little for another measurement and rule. With one priority, the nodes that were never cut off fell nine roots behind, and not seven.

Two ways to keep a retry from adding load were tried later, each with two seeds. Neither was kept.

| | 0.12 cores | 0.10 |
|---|--:|--:|
| as it is | 47, 50 | 134, 134 |
| a heal's retry goes to one peer, and not to twice as many as the last | 43, 43 | 106, 114 |
| its deadline grows with the number of its copies | 48, 50 | 123, 135 |

Neither let the slow majority of seed 1002703 stop a heal, in 24 draws. But the first gives up the doubling that bounds what a gang can cost, and still misses the aim.

## A node that made no progress after a restart

That was [seen in older code](bugs/following/network-stays-behind.md). Sixty real nodes on one core, which following half filled, were all killed for a minute. All were synced 68 s after their start, so this one run did not show it.
