# One flag told a leaf from an extension, and a node now doubts itself

**Status: stands.**

**Problem.** One diff from a peer without keys stopped a heal for good. All eight honest peers were then called liars, and
the liar was not. A slot with a value of 31 bytes is encoded as `[key, 0xa0 ‖ 0x9f ‖ value]`. So is an extension to depth 64
whose child has the "hash" `0x9f ‖ value`, but for one flag, and the hasher set that flag whenever a path ended at depth 64.
The diff verified, the false hash became a node to fetch, and the cache of fetched nodes brought it back after every move of the pivot.

**The fix.** The first idea was a check in the diff's verifier, that no lone part lies at depth 64. We fixed the hasher in its place:
leaves and extensions have encoders of their own. Every verifier rests on one argument, that *a tree which has the trusted hash is the trusted
tree*, and that holds only if no two trees have one encoding. A check in one caller would have left the argument false.

**Other pairs with one encoding.** We went through all that the hasher can be given, and found no other.

| pair | told apart by |
|---|---|
| a leaf and an extension | the flag |
| either, and a branch | two items against seventeen |
| an embedded node and a hash | a list's first byte against a string's |
| a slot of one byte, and a longer one | the value's own RLP; a leading zero and an empty value are refused |
| two slim accounts with one full form | a slim account that spells out the empty root or the empty code's hash is refused |
| an account and a slot | the tree says which, and no slot is as long as an account |

**Doubt.** The damage came less from the forgery than from what followed: a wrong premise made every honest peer a liar, and
nothing ever questioned it. A flipped bit in memory would do the same. Now, when three subnets have all failed on requests that
name one trie node or one storage root, the node drops its heal pass, its cache of fetched nodes and its confirmations of debts, and starts
again from the pivot's root. The third peer is not blamed. What is on disk stays, since the next pass compares it anyway.

| option | why not |
|---|---|
| Blame nobody until another peer's answer has verified | A liar could go on lying for as long as the node stayed open, on every request. |
| Count failures since the last success | Other requests succeed meanwhile, so one wrong node would cost a peer each round trip until it was the last node. |
| A fixed quorum | A gang could have the cache dropped again and again, and on a thin link a heal needs it to end. |

So the quorum doubles each time: 3, 6, 12, and then no more until the store is complete. A gang gets three restarts of a pass for 21 lies.

**Left.** A flipped bit [is known by the first true answer](bugs/sync/blamed-without-a-proof.md). For a hash that is wholly wrong, two honest peers are banned before the doubt arises, and [pardoned afterwards](bugs/sync/blamed-before-the-doubt.md). A node with peers in fewer than three subnets [doubts too](bugs/sync/few-peers-no-doubt.md).
