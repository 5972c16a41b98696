# Calls run on revm, on threads of their own, and refuse a fork in doubt

**Problem.** No token balance could be read: `eth_call` was an error that pointed to anvil.

**The EVM** is revm 43, with alloy's request types, alloy-evm's movable precompiles and revm-inspectors' access lists. That raises the least Rust to 1.94.1.
Two of alloy-evm's helpers were read and not used. Its `try_into_tx_env` puts the effective price where the fee cap belongs, so a sender whom geth calls too poor would pass.
Its `apply_state_overrides` clears the storage of an account that has nothing else, when it is given a `stateDiff`.

## Which fork

| option | against it |
|---|---|
| A setting only | Every operator must change it at the minute of a fork, or give wrong answers. |
| The public schedules only | Nothing works on a private chain, and a fork after this release is silently run under the old rules. |
| The header's fields only | Prague and Osaka have the same, and the price of blob gas changes between forks. |
| **`eth_config` with the header's fields; the schedule without it; a setting over both** | One call to the source a minute. |

`eth_config` does not name its fork. geth's next fork, Bogota, adds an opcode and two system contracts, so unknown system contracts mean an unknown fork. On a public network so does
any activation after the last that we know, even one that only changes blobs: that cannot be told from one that changes prices.

## Limits

The first plan was to let gas bound time and memory, at 50 million. But geth 1.17.12 gives a call 200 million, and by arithmetic that buys two million writes to transient storage, or 77,000 codes.
revm's own memory limit fails only the frame, as if out of gas, so a caller that ignores the failure would return what no other node returns. A watchdog therefore ends the whole run, by the
path that a failed read takes. The first plan also had a rayon pool. A blocking pool that starts threads on demand costs an idle node nothing.

## Checked against

- go-ethereum 1.17.12, at Prague, Osaka and Amsterdam, by all three methods: OpenZeppelin's token with overrides, fees, blobs, delegations, failures, and 200 random programs that report their gas after each step.
  Results, gas and estimates are equal. The first run differed in the words for four of Solidity's panics, and in one estimate: we gave the exact gas of a transfer that makes an account after Amsterdam, and geth 1.4% more. Both now follow geth.
- Two differences stay. geth ignores `movePrecompileToAddress` in estimates and refuses it in access lists, and we honour it. Where a new code is both too large and too dear, it names the gas before Amsterdam, and we the size.
- execution-apis: 29 of the 32 cases at the head passed at first. The other three want an error for `maxFeePerBlobGas` without blobs, and now get it.

## What a second comparison found

Seventy odd requests were put to both nodes, at Osaka and Amsterdam. Three answers were wrong, and are now geth's.

| wrong answer | cause |
|---|---|
| At Amsterdam a deployment was estimated at 73,968 gas, and geth said 259,900. | The transaction's nonce was always 0. revm looked for the new account by that, found the sender's first contract, and charged for none. The first comparison deployed only from an unused sender. |
| An inner call that wrote at 64 MiB ended the whole call for want of memory. In geth it alone is out of gas. | revm tests its limit on memory before the gas. |
| At Amsterdam an access list was made for a call that no transaction has the gas for. | The cap of 2^24 was lifted there as at Osaka. |

These differences were left. Those that gave a wrong result have [since been closed](bugs/ethereum/calls-differ-from-geth.md).

- We refuse a `type` that is no number, `data` that differs from `input`, an account's override that is `null` or has an unknown field, an estimate under a `gasLimit` of 0, and an access list for a tip without a fee cap.
- geth refuses `withdrawals` and `beaconRoot` in a block override, which we ignore, and an access list with fees of zero or with both `gasPrice` and authorizations.
- `pending` is our newest block, and geth's next.
- A deployment by a sender whose nonce is 2^64 - 1, and a `blobBaseFee` over 128 bits.
- `eth_config` describes no past fork. So a node that ran no call before a private chain's fork has no rules for the roots that it holds from before it.

On a Larkspur network `BLOCKHASH` at first failed beyond the held roots. It now reads the block log too. A node that has just joined lacks the older headers, and gives an error.
