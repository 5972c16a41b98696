# Ranges travel packed, with small storage trees inside them

**Status: partly replaced.** Small storage trees still travel with their accounts. The encoding gave way to
[a smaller one](sending-less.md).

**Problem.** A join is bound by its link, so each byte beyond the leaves themselves is wire ratio.
snap/1 spends up to five bytes of RLP on a leaf, and a second request on each contract's storage.

**Measured** with `cargo run --release --example serving_cost -- STORE` on the state of
`testing/scenarios/unlimited.toml`: 20 million leaves, replies of 512 KiB, proofs included, frames and code not.
The leaves alone are about 48.4 bytes each (`flat_bytes` less 50 MB of code).

| encoding | bytes a leaf | against the leaves alone |
|---|---|---|
| snap/1 | 52.47 | 1.085 |
| packed, no storage with accounts | 48.47 | 1.00 |
| packed, with trees of up to 16 slots | 47.65 | 0.985 |
| **packed, with trees of up to 256 slots** | **47.60** | **0.985** |
| packed, with trees of up to 4,096 slots | 47.63 | 0.985 |

**Why 256.** Bytes hardly tell the last three apart. A tree that comes with its account is never a
debt, is never asked for, and cannot have changed since its account was proven, which speaks for a high
limit. Against that, a larger tree is read up to the limit in vain, and one account can overshoot a
small reply by that much. 256 slots are about 12 KB.

This packing used the same tag byte as the store's pages. A shared prefix saved one or two key bytes, which
about paid for the tag, and we wrote that hashed keys leave no more to take. That was wrong by 9%:
[sending-less.md](sending-less.md) has the encoding that replaced it.
