# Comparing the EVM with the source's

## The problem

After a fork that adds no header field, and that no list and no `eth_config` has described, calls ran under the old rules. On a chain with its own instructions or prices they ran under Ethereum's. Two earlier entries said that the node cannot see either.
It can: the source has the chain's EVM, and runs code for anyone.

## Options

| option | result |
|---|---|
| Refuse calls once the built-in schedule is old | A date says nothing of a private chain, and would stop right calls on mainnet. |
| Require `eth_config` | A late backend describes the old fork, and many providers lack the method. |
| Send each call to the source too | It doubles the provider's bill, and shows it every client's calls. |
| **Run one probe on both sides at each block** | Chosen. The call names the block by hash, so only a backend that has the block can answer. |

The probe deploys a contract with a stub for each instruction, calls each stub and each precompile with a fixed amount of gas, and hashes the outcome, the gas used and the length of the result. It needs no override, and only instructions that Paris has.
Its result differs between any two of the six forks, and equals go-ethereum 1.17.12's at Prague, Osaka and Amsterdam. At Osaka, anvil and Hardhat give go-ethereum's result too. No other client was tried. The source can only stop calls with it, and cannot change a result.

Where a fork is only the operator's list, the probe leaves out addresses that are no precompile of that fork. A call that reaches one of those is refused anyway, and all other calls on such a chain stay answered.

A failed comparison is saved with the forks, so that it holds while the source is down, after a restart and in a backup. The next comparison that agrees ends it.

## Three wrong guesses

A tester found them in the first version.

- It took no client's share, so one client's calls at 60 held blocks ran into a provider's rate limit and stopped the node's following. Only the probe at the latest block is free now.
- It kept a failure as the block's verdict for good, so one HTTP 429 left a block under the wrong rules. The next call now tries again.
- It asked the source on the call's own thread, so a source that hung stalled calls at blocks that had been compared long before. A call now leaves its thread, waits as a call for `finalized` does, and runs again.

## A comparison that fails

The second version let a call run when the probe had failed, so that calls would go on while the source is down. [One hang-up or one HTTP 503](bugs/ethereum/probe-is-skipped.md) then gave a wrong result.

| option | result |
|---|---|
| Try harder, and then run the call | It only makes the wrong result rarer. |
| Fail the call | Alone, this stops calls at `latest` in any outage that begins before that block's first call. |
| **Fail the call, and compare each block as it comes** | Chosen. A source that is down gives no new block, so the latest one has its verdict. It adds one call to the twelve that following takes for a block. |

A refusal can mean three things, and clients have no common code for any of them. So the node records two facts.

- **Whether this source has ever run the probe.** If so, a refusal is a failure. If not, the node asks for the probe at `"latest"`, which every backend has. Only a source that refuses that too runs no calls. A timeout, a server's error, HTTP 429 and errors -32002, -32005 and -32603 show nothing.
- **The newest block that has been compared.** go-ethereum keeps 128 states, and a node or a backup may hold older ones. A refusal of an earlier block lets calls run, since an undescribed fork would show at the later block too. If one has shown, [calls run only up to the last block that has agreed](bugs/ethereum/compared-blocks-are-forgotten.md).

## What is left

- A source that runs no calls shows nothing. To refuse calls then would take them from every user of such a source.
- A source that refuses every call for a moment, before it has run any probe since the node's start, is taken for one that runs none at that block.
- A backup that is pinned without a source knows only what its node had found.
- Each instruction runs once, with zeros. A change that only other arguments show is missed, such as the price of a new slot. So is a change of a transaction's own gas, or a precompile at a high address.
- `--evm-fork` skips the comparison. The flag is how an operator reads tokens on a chain whose EVM is known to differ, so with it a modified instruction still gives Ethereum's result.
