# A root source gives heads, and nothing else

**Status: partly replaced.** The first decision, to keep no chain of headers, let the node read from an abandoned branch, and gave way
to [a check at each read](abandoned-roots.md). The store now [keeps its roots over a gap](bugs/ethereum/skip-drops-window.md). The rest stands.

**Problem.** An Ethereum chain has no signed headers of ours and no blocks that we can apply, it
reorganises, and go-ethereum drops a peer that offers `snap` without `eth`.

**Decisions.**

- *Poll for the latest block, and pass on whatever it is.* No chain of headers is kept and no fork
  choice is made. Healing already takes a whole tree to any other, so a shorter branch or an old root
  is no special case. The store drops its held roots unless the new header names the last as its parent.
  Subscriptions would need WebSockets, and would save a tenth of a root interval at most.
- *Ask for the chain id with every new head*, not once. What stands behind a URL can change without a
  call failing.
- *Take the fork id from `eth_config`.* From reading geth's filter, the checksum of the genesis alone
  is accepted only with the right next fork, so it cannot be guessed. Echoing the peer's own Status
  would work with geth, but geth's conformance suite sends none until it has read ours. The network
  file's `[eth]` table serves endpoints without that call.
- *Announce the genesis as our newest block*, since we can give no other.

The first decision was wrong about abandoned branches: see [what replaced it](abandoned-roots.md).

**What the outside tests found.** Reading geth's suites before the server and the network were written
gave a list of facts to honour: byte limits counted exactly as geth counts them, empty strings for
impossible paths, Status first, eth/72's offsets. With those, both suites passed on their first run
against a node. The snap suite of 1.17.10 has 39 requests; we had expected 42.

A whole geth node cannot be the joiner in a test, because it fetches headers and bodies before it asks
for state. Its snap/1 syncer is run by itself, with the test moving the pivot.
