# A client that shuts its sending side gets no answer

Open. A tester of clients got 0 answers of 20, and 20 from go-ethereum. 0.2.0 has it too.

**Cause.** On the wire that is the same as a client that has hung up, and `hyper` takes it so.

**Not chosen.** `half_close(true)` would answer it. But the node could then not tell that any client has gone, and would work off every call that a client had given up. Those would take the turns of that client's retries.
No library that we know of half-closes, while all of them time out and retry. `nc` needs to be run without `-N`.

**Test.** `known_issue_a_client_that_shuts_its_sending_side_is_answered`.
