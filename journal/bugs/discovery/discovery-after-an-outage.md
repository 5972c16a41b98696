# Discovery did not recover from 90 s without UDP

Fixed.

## How it showed

After its UDP had been cut for 90 s or more, a bootnode listed nobody, and still nobody ten minutes later. A new node behind NAT found one of four nodes.

## Cause

Three timeouts made us forget a node, and during an outage that is all of them. The way back was a new handshake, but both sides kept their old session for good.

## Fix

- A listed node that goes silent is kept in `discovery/lost.rs`, and pinged after an eighth of the time that it has been gone: at least 4 s, at most ten minutes, for a week.
  Any answer puts it back in the list and the table.
- A session ends five minutes after our last request in it. So a node that we have forgotten for any reason, and that still talks to us, shows its record again.

A minute after a cut of 300 s, at the bootnode or at a server, or after a forged flood of 120,000 packets a second for 240 s, the bootnode listed all three servers.

## Cost

Up to 128 nodes that have left for good are pinged for a week, in the end once in ten minutes each.

## Test

`a_node_that_was_unlisted_for_its_silence_is_listed_again_when_it_answers`, and `a_node_that_we_no_longer_ask_anything_must_show_its_record_again`.
