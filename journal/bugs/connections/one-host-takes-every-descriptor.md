# One host could take every file descriptor

Fixed. A tester of peers found it.

## How it showed

Under a limit of 256 open files, one host held 52 slots, 128 sockets that said nothing, and many that lingered after it had dialled again. The store could open no file, and reads were refused.

## Cause

Only the slots followed the limit. Handshakes and lingering sockets had 128 each, whatever it was. So did dials with 80, and tries of other nodes' ports with 32.
A handshake that was dropped to make room also kept its descriptor until its task ran, while the listener went on accepting.

## Fix

`SocketLimits` divides the peers' quarter among all five kinds, after one for each static peer. The listener waits until a dropped handshake has closed.

## Cost

Under a limit of 800 there are up to a quarter fewer slots: 48 where there were 64, at 256. With few handshakes at a time, a flood from many subnets pushes an honest one out sooner.

## Test

`strangers_that_never_begin_a_handshake_get_at_most_a_quarter_of_the_descriptors`, in `crates/node/tests/cli/clients.rs`, and `all_kinds_of_socket_together_stay_within_the_descriptors`, in `crates/net/src/descriptors.rs`.
The tester's script insists on 52 slots, which the node now refuses. It was run again as a copy that takes as many as it is given.
