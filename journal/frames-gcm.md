# Two lark/1 nodes leave RLPx's frames for AES-GCM

**Status: stands.** Code, which travels uncompressed here, has since been [compressed inside its message](sending-less.md).

**Problem.** A whole join has about 10 ns of processor time for each byte. RLPx authenticates frames
with a running keccak, which cannot be computed in parallel lanes because each block depends on the last.

**The parts**, in ns a byte on 512 KiB, best of five, one core of a shared AVX-512 Xeon:

| part | ns a byte |
|---|---|
| keccak256, `sha3` 0.12 | 2.10 |
| keccak256, `alloy-primitives` | 2.13 |
| keccak256, `keccak-asm` | 2.34 |
| AES-256-CTR, 128-bit counter | 0.21 |
| AES-256-CTR, 64-bit counter | 0.17 |
| snappy compression of noise | 0.07 |
| AES-128-GCM, `aes-gcm` 0.11 | 0.32 |
| AES-128-GCM, `ring` | 0.10 |

Two guesses were wrong. The assembly keccak is not faster than the plain one here, and snappy is
nearly free on noise. We still send noise as one literal, because the receiver then needs no second
buffer. With the MAC at 2.1, no tuning of the standard frames could matter much.

**Both, built.** `cargo run --release -p larkspur-net --example frames` (at commit `bd1c435`) moves 2 GiB between two
nodes over loopback, and counts each one's threads, kernel time included. Three runs, on a machine
busy with other work (load 12 on 32 cores):

| frames | reply | receive, ns a byte | send, ns a byte | MB/s, one connection |
|---|---|---|---|---|
| standard | 64 KiB | 2.82, 4.97, 2.67 | 3.11, 5.45, 2.59 | 320, 179, 384 |
| standard | 512 KiB | 3.43, 4.04, 4.23 | 3.73, 4.40, 4.43 | 259, 211, 202 |
| lark/1 | 64 KiB | 0.36, 0.58, 0.38 | 0.41, 0.74, 0.44 | 2,331, 1,280, 2,095 |
| lark/1 | 512 KiB | 0.42, 0.48, 0.50 | 0.56, 0.56, 0.74 | 1,786, 1,655, 1,337 |

**Decision.** GCM costs an eighth, for joiner and server alike, and saves about a third of the
joiner's whole budget. It is kept, and specified in `docs/design/lark.md`. It also gives each direction
its own key, where RLPx uses one key stream for both. The standard frames stay for every peer
without lark/1.

**What it costs.** About fifty lines, and no compression between our own nodes. Ranges are packed
hashes and lose nothing. Contract code on a real network does compress, and travels whole; the lab's
code is random, so that loss was not measured. A frame's size is in the clear, which an observer of
the standard frames could already tell from the packets.

**Tried afterwards, and dropped: waking less often.** On `standard.toml` (scale 0.05, all 50 peers
honest) replies arrive in pieces of 12 KB, and the joiner's network threads cost about 1.6 ns a byte,
not 0.5. Setting `SO_RCVLOWAT` to the rest of the frame took them from 951, 803 and 697 ms to 763, 631
and 658 ms, in alternate runs on a heavily loaded machine. That is 2% of the joiner's 6 to 8 s. It needs
`unsafe`, and a timer so that a slow connection still shows signs of life, so it was not kept.
