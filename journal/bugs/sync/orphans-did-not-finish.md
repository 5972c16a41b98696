# Four joiners did not finish after their server died

Open, and not traced. CI found it in the story `orphans` of `make outside`, with `-seed 1799617777341522206`.

The server was killed, and all four joiners still said "downloading the state" a minute and a half later. That breaks P85. The claims `kept` and `stored` then failed because no joiner had a root; none had claimed one.
The story passed in the two full runs before, and the only code that changed after the second is for root sources. So the failure is a matter of chance.

It may come from [the work on cold joiners](../../cold-joiners-in-a-convoy.md), which changed how late ranges are rolled forward. A tester also saw the code before that work stall in two of six similar runs.
