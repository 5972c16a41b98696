# A refused send locked its account out

Fixed. Two testers found it, against go-ethereum.

**How it showed.** After "address already reserved" or one HTTP 429, the send was -32020, and the account's pending nonce was -32001 until a restart. So ethers and viem could send nothing for it.

**Cause.** A refusal in unknown words counted as a transaction that the pool must have, for ever.

**Fix.** HTTP 429 and eleven more of go-ethereum's refusals count as not sent, as does Besu's new wording for a lack of funds. No list of words is ever complete, so an unclear send now holds the nonce back for three blocks only. By then a transaction that any backend took has spread or is mined.

**Cost.** A backend that still lacks such a transaction after three blocks gives a nonce that leaves it out.

**Test.** `a_send_that_fails_keeps_the_pending_nonce_from_its_sender_for_three_blocks_at_most`.
