# A state file is sorted on disk, and header 0 needs no signature

**Status: stands.**

**Problem.** The store loads leaves in the order of their hashed keys. A genesis file is in any order,
and even geth's dump, whose accounts are in that order, lists slots by number and names an account
only after its slots. One account can have 30 million of them. So neither the file nor one account
of it may be held in memory.

**Options.**

- The `extsort` crate. Not used: from reading version 0.5.0, when the last record happens to fill a
  run, `done` returns its empty buffer and forgets the runs on disk. Losing a state silently for one
  input size in two million is not worth sixty lines.
- Trusting dumps to be in order, and sorting only genesis files. That is two mechanisms, and geth's
  slots would need sorting anyway.
- One small external sort, used twice: for the slots of the account being read, and for all leaves.
  Chosen. Its property test varies the run length so that every boundary is met.

**Measured** on the 20 million leaves of `unlimited.toml`, a 2.6 GB dump, on a machine with a load of
over 100:

| | CPU, s | peak memory |
|---|--:|--:|
| `larkspur init`, first version | 61 | 420 MB |
| `larkspur init` | 39 | 421 MB |
| `larkspur export` | 6 | 24 MB |

The first version lent its `BufReader` to `serde_json`, which reads byte by byte; the standard library
has a fast path for that only when the reader is owned. The parser is still the largest part. The
export loaded again gave the same root.

**Header 0** is computed from the file and held without signatures, as any client holds its genesis.
The alternative was a ceremony (load, collect signatures, load again) that protects nothing: the
operator already trusts the file. Signatures matter only to other nodes, so they can be added later,
with `larkspur sign`, and submitted like any block.

**Export** cannot be geth's format exactly, since a node has no preimages. It keeps geth's names and
adds `hashedStorage`. geth writes a contract's code with every account that has it; here that would be
600,000 contracts of 5 KB, twice in hex, so each code is written once.
