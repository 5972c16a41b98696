# A lone node that lost `validators.rlp` could make no block

Open. A tester of the operator's tools found it.

**How it showed.** The manual listed that file as safe to delete. On a lone node that had been restored after a handover, a key then signed a block, and the node refused it: it had not seen the handover.

**Cause.** Only that file and the block log have a handover, and a backup has no saved blocks.

**Done so far.** The manual no longer calls the file safe to delete, and a running node refuses before a key signs.

**What was tried.** A spare copy of the file made the tester's script pass. With it, the simulator's seed 2400000000014 failed with "a stop has cost block 111".
The extra write probably only moved that seed's timing onto a fault that is there anyway, but that was not traced then, so the change was left out. The same seed later showed [such a fault](../blocks/saved-blocks-after-giving-up.md), which is fixed.

**What is left.** Keep the handovers in the store. No test shows this yet.
