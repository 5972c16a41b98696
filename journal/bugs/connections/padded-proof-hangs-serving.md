# One stranger could make a joiner's serving threads spin for ever

Fixed. A tester of the guards against peers found it.

**How it showed.** A stranger relayed true ranges to a joining node, and added one made-up branch to each of twelve proofs. Each branch had sixteen children, all of them the
branch before, and the first had none. It then asked for the piece under the last. Every serving thread walked those 16^12 nodes. The node said `synced`, served no state, used three cores,
and hung at its next reload. The stranger was never called a liar.

**Cause.** Three things together.

- Every node of an accepted reply was kept as verified, whether or not checking had used it. The nodes that a heal excuses were a second way in.
- Padding was judged only by size, and a node counts once for each of three keys. So about a kilobyte of anything passed in each proof.
- The walk under a piece looked at its budget only between leaves, and this tree has none.

**Fix.** `ProvenNodes` has the nodes of a reply that hashes lead to from the trusted one that was asked for. Nothing else can make it, and it is all that `VerifiedNodes` and the
cache of proofs take. A range with any other node in its proof is a lie. Nodes that their parent embeds count as led to, since some clients send those too. The test by size stays, for
true nodes that are sent needlessly or twice. The walk counts each node that it opens, and ends with its budget.

**The same mistake elsewhere.** These were read, and none was changed.

| kept from a peer | why it is safe |
|---|---|
| prefetched nodes | At most 320 of 532 bytes in a pass, used only when a verified parent names the hash, and never served. |
| disputed diffs | At most 2 KiB each, and only compared with the truth. |
| headers that cannot be checked yet | Three for each peer, and never passed on. |
| chunks | Only those that match a signed list are served. |

| loop that a request drives | its bound |
|---|---|
| nodes on the way to keys; a piece's proof | The answer's budget, at each node; three paths. |
| a diff | 256 entries, and the budget at each read. |
| codes, nodes by path, trees, blocks, lists | A count, and the bytes asked for. |

**Cost.** The nodes of each proof are decoded once more. They are hashed no more often than before.

**Tests.** `a_made_up_node_in_a_true_proof_is_a_lie_however_small` in the traps, `only_the_nodes_that_a_trusted_hash_leads_to_are_proven` in `crates/trie/tests/verifier/`, and
`a_walk_ends_even_if_a_few_nodes_stand_for_countless_ones_without_a_leaf` in `crates/serve/tests/serving/`.

The tester's script relied on one stranger being asked for twelve ranges, and that stranger is now banned at the first. A copy in which each made-up node comes from another address hangs 0.2.0, and not this version.
