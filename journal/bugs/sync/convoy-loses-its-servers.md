# A convoy that loses its fast servers is slow, or never ends

Open, and no test shows it yet. A tester of convoys found both cases, with a state of 390 MB and joiners of 256 MiB. Both are worse than before [convoys](../../cold-joiners-in-a-convoy.md).

## No server is left

Two joiners start 3 s apart. The first is paused for 6 s, and the servers are killed once the two have every key between them. Neither finished in five runs; without convoys four of six runs ended. That breaks P85. Both finish when a server is back.

The cause is inferred from controls. In a convoy each joiner moves its own pivot, and rolls forward with no heal pass, so it cannot prove most of its ranges to a fellow. The pair finishes if the pivot never moves, or the blocks are empty.

## One slow server is left

Four joiners lose two servers of 1 Gbit/s, and keep one of 350 Mbit/s. They took 20.7 and 20.8 s, against 6.8 and 6.9 s. Five staggered joiners on one server of 600 Mbit/s took 1.2 to 1.5 times as long, with no fault. That breaks P87.

A convoy holds down to 8 MB a second for each joiner, so that the slow seconds of code do not end it. It should tell code from a slow server, and not go by the rate alone.

## Why convoys stay

Without them two such joiners took over 200 s where they now take about 50, with no fault at all.
