# The HTTP listener makes room for a new client instead of refusing it

**Status: stands.**

**Problem.** The RPC library counts a request as in progress from the moment that its head arrives, and
answers 429 beyond 128. So 128 requests with half a body shut the RPC. A request with half a head was
worse: it had not reached the router, where the 30 s timeout was, and nothing ever closed it. Nothing
bounded connections either.

**Why the checks missed it.** Every HTTP test sent whole requests. The check from outside lists 408 and
429 among the things that it does not try.

**Options.**

- *Timeouts alone* (hyper's `header_read_timeout`, a body timeout). A client that reconnects every few
  seconds keeps all the places all the same.
- *A cap for each address.* The RPC listens on loopback or behind a reverse proxy, so the stalled client
  and the honest one nearly always have the same address. A cap would shut both out, sooner.
- *Make room.* When connections or buffered bytes run out, the address that holds the most loses the
  connection that has waited longest. An honest request is whole within a round trip, and to close it
  an attacker at the same address must open 512 connections within that time. Chosen. The timeouts
  remain, but only to free memory.

A request now reaches the router when it is whole, and waits there for a turn instead of getting 429.

**What was easy to get wrong.**

- Collecting a body as the pieces that hyper hands out lets each piece of one byte keep a buffer of
  kilobytes alive. The pieces are copied.
- Shutting a socket does not end a request that is waiting for its turn, because hyper is not reading
  then. The task is ended too.
- A client that hangs up ends its request, but not the read that it started. The turn is held until the
  answer is ready, or hanging up would be a way around the limit.

The three tests in `crates/node/tests/http/` that stall connections failed before the change: two
still had their connections open after 60 s, and the third was refused.

One of them at first expected the flood's first connection to be closed, and failed under load. The test was
wrong: a connection that is served late has not been idle longest. It now counts the closed connections.
