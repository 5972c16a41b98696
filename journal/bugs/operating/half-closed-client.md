# A client that shuts its sending side gets no answer

Fixed. A tester of clients got 0 answers of 20, and 20 from go-ethereum. 0.2.0 has it too.

**Cause.** On the wire that is the same as a client that has hung up, and `hyper` takes it so.

**Not chosen.** `half_close(true)` alone would answer it. But the node could then not tell that any client has gone, and would work off every call that a client had given up. Those would take the turns of that client's retries.

**Fix.** When a client's input ends while its request is being answered, the node sends the first byte of the response, which is always `H`. If the client has gone, its machine answers with a reset, and the request is dropped.
Otherwise the rest follows when it is ready.

**Cost.** A hang-up is noticed one round trip later, and not at all if a firewall drops the reset. The request then runs to its end, for at most 30 s.

**A wrong first try** watched the socket before the body had been read, took that for a next request, and missed 12 hang-ups of 20.

**Test.** `a_client_that_shuts_its_sending_side_is_answered`, and for the opposite case `the_rest_of_a_batch_is_dropped_when_its_client_hangs_up`.
