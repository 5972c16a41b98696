# One peer that served each pivot late kept a node from ever being synced

Fixed. The late peer's share of the pivots [has grown since](turns-starve-a-slow-peer.md), and the first turn [now comes after two](../../tests-and-records-of-0.4.0.md#the-late-peer).

## How it showed

The honest peer keeps four roots and no blocks, and with it alone the node is synced after a few lost passes. A snap/1 peer holds each answer until its root is 18 roots old, and sends one node at a time.
Beside it the node was not synced in ten minutes. Every heal ended, at a root that was long stale.

## Cause

After a lost pass the pivot waits for a peer that is about to get it, and needs fewer votes to stay. A wait counted as paid if the peer served anything. So that peer had every pivot to itself,
and each heal had too many roots to make up for the honest peer's window.

## Fix

After four pivots that were served and brought no fresh root, the plain vote gets a turn: for 16 pivots, none is waited for or kept for a few peers. Each further turn is 16 pivots longer, up to 256,
until a heal ends at a fresh root (`phase/waits.rs`).

It was not enough to stop waiting for such a peer, since its vote also kept the pivot.

## Cost

If the late peer is the honest one, and its heals are stale four times in a row, a majority that keeps one root can then cut that many passes short.

## What is left

A late peer can still cost a node two slow heals whenever it has lost a pass: the node of the test is synced after 106 s, where it needs 29 s alone. The rest of this part is from when it cost four,
and the node took 235 s against 53. `known_issue_that_peer_does_not_double_the_time_of_a_join` bounds that.
Since [small requests to late servers are gathered](../../crowds-that-heal.md#overloaded-servers), the node needs 29 s alone, and still 219 s beside that peer. So for a time the test allowed 235 s, where it had allowed six times the time alone. It now has both bounds.

Until its heals end, the node cannot tell that peer from [a slow honest one beside a majority that keeps one root](turns-starve-a-slow-peer.md), which needs several heals in a row.
A shorter first turn only moves the cost to that case. To end the turn when a heal is no quicker than the last would not help either, since the peer decides how long each takes.

Two changes were tried later, when the node needed 44 s alone.

| | synced after | |
|---|--:|---|
| as it is | 228 s | |
| the plain vote decides once the pivot is stale | over 600 s | |
| the vote's first turn comes after one fruitless pivot | 73 s | The other 17 traps of late, far and snap peers passed. It was not kept: it only changes a count, and was not run against the distant seeds, whose honest peer is the slow one. |

## Test

`a_snap_peer_that_serves_a_little_of_each_pivot_late_cannot_have_every_pivot_wait_for_it` in `crates/sync/tests/traps/live_chain/`.
