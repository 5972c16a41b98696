# A healing node was killed for memory, and then at every start

Fixed. A tester of the system's limits found it.

## How it showed

A follower was away while the chain gained 1.5 million small contracts, and no peer kept the blocks. At `--memory 256MiB` its heal took up to 639 MiB. Beside fellows that were ahead, it opened over a million debts.
Debts are durable, and the engine loaded them all. So the node was then killed within two seconds of each start.

## Cause

1. Nothing stopped a heal from bringing accounts. At the limit on debts it only lost its turn at servers, and fellows were asked before the limit was looked at.
2. The limit was 100,000 debts whatever `--memory` was, and 16,384 nodes could be under way, each bringing 16 accounts or more.
3. Healed leaves that waited for their write counted only by their bytes.
4. The allocator kept its free memory beside all that.

The heal could not simply be stopped, since it also confirms the debts at a new pivot.

## Fix

- The frontier knows which nodes a debt waits for: those of storage, and those above an account that is being confirmed. At the limit only those are asked for, from any kind of peer. A quarter of the room for sketches is theirs alone,
  and an account is confirmed once the nodes above it are closed. So the nodes that wait never hold up the debts.
- Healed leaves count toward the limit while they are unwritten, and by an estimate while they are asked for. Only the debts count that this pass will see paid.
- The limit is a third of the shared memory at 2 kB a debt: 30,000 at 256 MiB, and 100,000 by default. The nodes under way are a fifth of that.
- The engine takes only that many debts from the store, and reads more when it has room.
- Debts count against the allocator's free memory, as deltas do.
- An account in a range no longer counts as a debt on its way if the store has its code. Otherwise the lower limit would hold back joins of contracts that share their code.

## What was tried

Single runs at `--memory 256MiB`, on a machine at a load of 50 to 200.

| | 1.5 million new contracts, anonymous MiB | 1.2 million accounts that gain a slot, resident MiB |
|---|--:|--:|
| before, by the tester | 490 to 639 | |
| only due nodes at the limit, which counts spans and is 30,000 | 308, 338 | |
| and the allocator keeps nothing, with a limit of 20,000 | 151, 181 | 258, 305 |
| and spans that are asked for count | | 245 to 266 |
| and leaves count in place of spans | | 126 to 141 |
| the same with a limit of 30,000, as it is now, on a quiet machine | 158, 163, and 160 beside fellows | |

- **A span was taken for one leaf.** Neighbouring leaves share a span, so a dense heal passed the limit threefold.
- **One code let all debts in at once.** The store reports every account that waited for a code, and the engine took those reports in. A stricter test showed that.
- **Due nodes first, always,** made twelve nodes that heal together take over six heals from their server. They fetched storage that a fellow was about to offer. The order is as before until the limit is reached.

## Cost

A heal at the limit waits for its debts, and takes more processor time while the allocator keeps no free memory.

## What is left

The store itself keeps every open debt in memory. A folder with 250,000 peaked at 210 MiB. One that a node with much more memory has left with a million needs more than 256 MiB.

## Test

`heal_memory.rs` in `crates/node/tests/cli` has both real cases, in a container of 512 MiB. With the limits taken out they peak at 332 and 445 MiB.
In `crates/sync/tests/traps`, these then fail too: `a_heal_that_brings_many_contracts_waits_for_their_debts_to_be_paid`, `a_store_with_more_debts_than_the_limit_pays_them_a_batch_at_a_time`, and
`fellows_bring_no_more_accounts_than_the_limit_on_debts_allows_while_the_servers_send_no_storage`. `a_heal_at_the_limit_on_debts_confirms_them_at_a_new_pivot` guards against a heal that waits for ever.
