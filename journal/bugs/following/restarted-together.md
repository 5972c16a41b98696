# Nodes that restarted together answered several roots behind the network

Fixed.

## How it showed

`scripts/faults` failed in `gauntlet.toml`, seed 102, 128 MiB. Three servers were killed for 10 s and started at once. Two of them said that they were synced at block 12,
and served peers, when the others had block 16. A third did the same later. The roots were fresh and the answers true, but a node that restarts is to catch up first.
The same was then seen in seed 104 without rolling forward, so in two runs of nine.

## Cause

A node answered as soon as it held the first fresh root that it heard of, whoever had sent that, and even if it had heard of newer ones while it checked its files. Nodes announce the header on their
own disk, so two that restart together each give the other a goal that it has already reached. Any peer that lags does the same. The logs do not show which peer it was in that run.

## Fix

A goal that is two root intervals old is *late*. It gives way to any newer header until the node is ready, and the node does not become ready by it until 2 s after it has met its first peer.
The first goal that is not late stays, so a node that is slower than the chain still gets there.

Counting only peers that serve roots would not do: after a restart of the whole network none does.

## Cost

A node that starts while the chain stands still, or among lagging peers alone, answers up to 2 s later. One whose first header is on time waits no longer than before.

## Test

`nodes_that_restart_together_do_not_take_each_others_old_root_for_the_networks` in `crates/sync/tests/traps/floor.rs`, and the test after it.
