# A restored node can still vouch for itself through a follower that has no record of it

Open, and no test shows it yet. A tester of votes found it, as a gap in [the first mend](restored-node-vouches-for-itself.md). Release 0.4.0 shows it too. It takes a key that signs twice.

**How it showed.** Node A names B and C. A has confirmed blocks 4 and 5, C has them and is down, and A is restored from a backup at block 3. A confirmed a second block 4 on B's word, in two of two runs of each layout:

- B is stale, and names nobody.
- B is stale, and names A and a new, empty node.
- B names only A, and is restored from its own backup.
- B names only A and is wiped, and A then restarts once.

**Cause, by reading.** A's new store goes by any witness that says it can vote. B withholds that word only if it has a record of every witness, and all of them have lost their stores.

**What to try.** A node says that it can vote only if a witness that counts alone has vouched for it, or the operator has.
