# Large blocks travel in chunks, and a node announces all that it has

**Status: stands.** [The messages](../docs/design/lark-1.md#chunks), and [the rules](../docs/design/bound.md#blocks-in-chunks).

**Problem.** A block moved only whole. Among 72 nodes on 15 Mbit/s, blocks of 3 MB need 13% of an uplink, and yet the network fell ever further behind: three uplinks were full,
and the median one was idle. The engine paced its uplink by hiding blocks, at a guessed rate, and nothing enforced that.
