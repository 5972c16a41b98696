# Some calls gave another result than go-ethereum's, and no error

Fixed.

**How it showed.** Testers of clients and of the outside world put the same calls to both nodes. The project's own comparison had left three more.

**Cause.** Where revm or alloy-evm has another default than go-ethereum, or cannot do what was asked, the call went on.

| call | it gave | it gives |
|---|---|---|
| seven blobs from Osaka on | an estimate | an error |
| a payment to a balance of 2^256 - 1 | a failed inner call | a balance that wraps; for a new contract, an error for the whole call |
| code of `0xef0100` and an address, before Prague | the delegate's result | an invalid opcode |
| an overridden precompile | a cold address, and a warm one where it moved to | the fork's own addresses are the warm ones |
| the same in an estimate or an access list | no precompile there | the precompile; a move is an error |
| an account's override of `{}` | an account that exists | none |
| `withdrawals`, `beaconRoot`, or too large a number or fee in a block override | a result without them | an error |

**Fix.** The last column. `payments.rs` sets the recipient's balance aside while revm makes the payment.

**Cost.** `movePrecompileToAddress` works only in `eth_call`. One difference is kept: in an estimate that overrides `number`, `BLOCKHASH` gives the real hashes, as go-ethereum's
`eth_call` does. Its estimate gives zeros there. A deployer's nonce of 2^64 - 1 was thought to give a wrong result, and proved to be an error already.

**Test.** `crates/evm/tests/results.rs` has one for each row.
