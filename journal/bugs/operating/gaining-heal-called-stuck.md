# A heal that gained in a large storage tree was called stuck

Noted by the developer of [the advice for futile heals](futile-heals-not-called-stuck.md). No release has it.

## How it showed

A heal that spent over four passes in one storage tree gave the advice for a stuck node, and set `larkspur_stuck`, though each pass got further than the last.
A real node that healed a tree of 599,000 slots at 600 kbit/s, with a window of 8 s, said so from its seventh pass, and was synced in its eighth.

## Cause

A pass was measured only by its share of the accounts. Storage goes before further accounts, so that share stands still in a large tree. Changed slots do not make the store grow either.

## Fix

The engine also reports the first storage tree that the pass is in, and its share of that (`Progress::heal_storage`). Trees are healed in order, so a later tree is a gain, and so is 1% more of the same one.

The monitor keeps the furthest place in the accounts and the furthest in storage apart. If a gain in one reset the other, two passes that end alike would each seem to gain, and no node would ever be stuck.

With the fix that node was synced in its ninth pass, with no advice. At 160 kbit/s it was three quarters through after 43 passes, also with none.
With `--roll-forward never` as well it hardly gains. It was then called stuck in its 13th pass, and from its 21st to its 43rd.

## Cost

A node that only keeps level can get further than ever by chance. It then drops its advice for four passes, as that one did in its 44th.

## Tests

`a_node_whose_passes_get_further_in_storage_alone_is_not_stuck`, in `node/src/monitor/gain.rs`, fails without the fix. It also has passes that get no further.
`a_heal_says_how_far_it_is_in_a_large_storage_tree`, in `crates/sync/tests/traps`, checks the engine's figure.
