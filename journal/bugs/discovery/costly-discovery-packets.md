# Discovery packets that were costly to read took a whole core

Fixed.

## How it showed

2,000 packets a second from one address, each an answer that nobody had asked for with nine records in it, took 96% of a core. The sender was never blocked.

## Cause

Records were checked as a message was decoded. And the flood guard counted how often discovery's tasks ran, not for how long.

## Fix

Records are checked only in an answer to a request of ours, and seven at most. The same flood now takes 1% of a core. Handshakes are still costly, so every
packet that answers no request of ours is charged the processor time of its thread, against a quarter of a core. When that is spent the socket is not read,
and the heaviest senders are blocked as before. A flood of valid handshakes from one address was blocked within ten seconds.

## Cost

A bootnode that a crowd keeps busy for more than a second answers it with a quarter of a core, where it could take more. That was not measured.

## Test

`packets_get_a_quarter_of_a_core_however_long_each_takes`, and as before `an_address_that_floods_discovery_is_ignored_and_its_neighbour_is_not`.
