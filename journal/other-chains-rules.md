# Other chains' settings and precompiles: refuse what is not known

## The problem

Two answers were wrong because the node took an unknown thing for a harmless one.

- `init` exited with 0 on an Avalanche Subnet-EVM genesis whose `config` mints balances, and printed the root without them. In `config`, only two names counted as making state.
- On BNB Smart Chain every call gets -32004, whose text advises `--evm-fork`. With `--evm-fork cancun`, a call to that chain's precompile 0x64 gave `0x` where the chain gives an error, and `DIFFICULTY` gave the mix hash where the chain gives 2.

## A genesis file's `config`

| option | why not, or why |
|---|---|
| Add Subnet-EVM's six names to the refused ones | The next client has a seventh. Bor's `blockAlloc` is one already. |
| Refuse objects and lists, and pass numbers under a name that ends in `Block` or `Time` | This was the first guess. go-ethereum's own `binaryTrieTime: 0` is such a number, and it changes the root. |
| **Pass only names that are known to make no state** | Chosen. It is the rule that the rest of the file already has. |

The price is that a genesis with a fork newer than the list is refused until the user removes that line, which the message says. One test expected `someForkTime` to pass. It now expects the refusal.

## Calls under `--evm-fork`

| option | why not, or why |
|---|---|
| Refuse every call on a block that has a difficulty | It loses all reads of tokens on that chain, which are right. It also misses chains that have no difficulty and a precompile of their own, such as the OP Stack's 0x100. |
| Implement BNB Smart Chain's six precompiles | They are light-client verifiers, and each fork changes them. It mends one chain. |
| **End a call that reaches what may be a precompile** | Chosen. It holds wherever the fork is only the operator's word. |

What may be a precompile is an address in the range that EIP-1352 reserves and that has no code, or any address whose code is the one byte that Avalanche or Arbitrum puts there.
The zero address and 0xdead are left out, since contracts send funds there.

This is not a proof. A chain that changes an instruction or a price of gas, or has a precompile at a high address with no code, still gets Ethereum's result under that flag.
Nothing on the node's side can show such a change, so the flag stays the operator's statement that the chain runs that fork.
The new behaviour is tested with a header like that chain's, and was not run against a real node of it.
