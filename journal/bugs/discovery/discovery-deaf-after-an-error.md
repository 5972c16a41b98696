# One failed receive left discovery deaf

Fixed.

## How it showed

After one `recvfrom` had failed with ENOMEM, none of twenty newcomers was answered, and the log said nothing.

## Cause

In the `discv5` crate an error disabled the branch that reads the socket.

## Fix

We read the sockets ourselves (`discovery/sockets.rs`). After an error we wait 10 ms and go on, with a warning at most once a minute. With the same fault, all
twenty are answered.

## Cost

None.

## Test

`packets_are_still_received_after_a_receive_has_failed`, which has the kernel fail a receive.
