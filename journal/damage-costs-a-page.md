# Damage costs a page, and a synced mark tells it from a torn write

**Status: partly replaced.** The last paragraph no longer holds: a bad record that a read meets is
[dropped without reading all the others](mending.md). Nor does [a lost mark](bugs/damage/lost-mark.md) still cost later blocks. The rest stands.

**The problem.** One flipped bit in RocksDB's log or manifest discarded the whole store. Any other damage needed room for a
second copy, and a shortened log passed for a torn write without a word.

**Why the first round's checks missed it.** The test that harmed every file accepted "it says that it is damaged" as an
outcome, and never counted what was left. The simulator's disk stood in for RocksDB, so it had no log to harm.

**The design** is in [the store](../docs/design/recovery.md#damage). Every record names its own place, so nothing is needed to read
another, and the snapshot is only a shortcut. The simulator now runs the real store on a simulated file system.

**Checksums are salted.** A scan that looks for the next record after damage would otherwise accept one that an attacker
had put inside a contract's code, such as a commit with a header of their choosing.

## Telling damage from a torn write

Bad bytes at the end of the log look the same either way. Only something written *after* the sync can say that they were
once durable.

| tried | result |
|---|---|
| each commit names how far the log was synced before it, and a small file, the mark, is rewritten after each sync but not synced | One sync a block. But a power cut loses the mark, and nothing vouches for the last write. `damage_is_never_served…` flipped a byte there after a power cut, and the store opened one checkpoint back as if torn. |
| the mark is synced too: **chosen** | Two syncs a block, the second of one sector. Whatever was acknowledged is vouched for, and the field in the commits went. |

If the mark is lost and the last file is damaged as well, the store still opens at an earlier commit. It says how many bytes
it left out.

## What a repair keeps

- A bad delta costs the changes in it, and the page goes back to its base.
- A lost page of accounts would have cost their storage too, a tree of 30 million slots among it. Those trees are kept, hidden
  from readers, until their accounts come back or a root is declared.
- One lost code can be named by millions of accounts. The first store left the accounts after 200,000 debts behind. Now it keeps
  them, and lists their debts 100,000 at a time.

In that test a joiner fetches again under a tenth of its small state for at least half of 24 flipped bytes, where the bound for
the first store was a half.

**Left as it is.** A repair reads every record, even when a read has named the bad one. One bad record is seldom alone, and
one way of repairing is easier to trust than two.
