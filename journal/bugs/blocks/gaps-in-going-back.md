# Gaps in what a node does when validators go back

Open. A tester of [that fix](follower-erases-its-chain.md) showed each on real nodes. Causes are from reading, and no fix has been tried.

| how it showed | cause |
|---|---|
| A follower that had caught up by many blocks at once, and was then restored from a backup, went back to the second chain. | Blocks that are applied together are not noted as checked, and a backup has no parent header. |
| A node that had itself confirmed the first chain kept it, but counted no equivocation. | `head_below` leaves out heads below the confirmed block. |
| A restored follower counted an equivocation between its misdated block and that block's own ancestor. | `head_below` takes an unknown link for a broken one. |
| A node below a saved handover advised `--go-on-from`, and with that flag and a piped key confirmed a second block. | The refusal does not name the handover, and the flag sets that aside for one block. |
