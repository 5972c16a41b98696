# Under a renewed network file, a restored node refuses the blocks that it lacks

Open. A tester of the operator's tools found it.

**How it shows.** A lone validator has a backup at block 3, and every signed block up to 8. Block 5 was a handover, and `network current` has renewed the file since. The restored node refuses block 4: "epoch 0, whose validators are no longer trusted".

**Cause.** A submitted header needs signatures that the present file vouches for, although parent hashes lead to it from a trusted header.

**Who is affected.** A node without peers. The old file takes those blocks until its trust period ends, and the refusal now says so. After that only a restart from the backup's block goes on, which gives up the later blocks.

**Fix.** None was tried. To take such a header by its hash is not enough: no hash covers signatures, anybody can submit, and a node that passes on false signatures is banned.
The node would have to check them against the history that it has set aside, and then apply and confirm blocks on a parent that its file does not vouch for.

**Test.** `known_issue_a_restored_node_takes_the_blocks_from_before_its_renewed_network_file`, in `crates/node/tests/cli/handovers.rs`.
