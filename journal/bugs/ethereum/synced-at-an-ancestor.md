# In a reorganisation a node said `synced` at a root that was not on its disk

Fixed. With access lists its cost [has since gone](../../going-back.md).

## How it showed

The source replaced block 3. The node said `synced` at block 2, and `backup` gave the abandoned block 3.

## Cause

Reads fell back to an older held root, which is only undo data in memory.

## Fix

Only the store's newest root counts. Three tests asserted the fall back, and now assert that nothing is read. See [where a store stands](../../where-a-store-stands.md).

## Cost

After a reorganisation a node refuses reads until it has healed, where it answered at the common ancestor.

## Test

`reads_stop_while_the_disk_has_an_abandoned_root_and_go_on_if_the_source_returns_to_it` in `crates/sync/tests/traps/root_source.rs`.

The story that first showed it waits for the node to claim the ancestor, and so can no longer go on. In its record the node never did: it said `syncing` throughout.
With that wait taken out, it claims nothing until it has healed, also after a power cut, and its backup, export and disk then have the new branch. The old code still fails that story.
