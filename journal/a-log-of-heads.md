# One list of heads for filters and subscriptions

Replaced by [a cursor on the chain](a-cursor-on-the-chain.md).

## The problem

A client's cursor was the hashes of the roots that were held when it last asked, and its news was what was held now, less those. Testers found four ways in which that is wrong:
[heads left the window between two polls](bugs/ethereum/filter-loses-heads.md), a store that was closed [passed for an empty one](bugs/ethereum/subscriber-at-a-start.md), a cursor
[had no head](bugs/ethereum/logs-while-syncing.md), and a new network file ended all cursors. A cursor could not say "gap" at all.

## Options

| option | why not, or why |
|---|---|
| Keep the cursors, and fail one that knows no held root | It cannot tell a heal over a whole window, which is no gap, from heads that were missed. With a window of two roots nearly every poll would fail. |
| Send every header of the chain, readable or not | Clients read at the heads that they are told of. After a heal nobody may have the skipped headers. |
| A queue for each client, as go-ethereum has | Memory grows with clients times heads, so filters must expire. |
| One list, filled by the task that wakes subscribers | That task sleeps while nobody waits, and may be late. A head that it missed would look like one that a heal skipped. |
| **One list, filled by the engine's thread** | That thread starts every write, so it sees each head before the next can replace it. A client is a number. |

Only the last was built.

## What it took

- The list is one branch. A head that the chain has left is taken out, so a filter that is polled late does not name blocks that can no longer be asked for. If the chain returns, they are news again.
- A read can see a head a moment before the engine's next step, so clients add to the list too. Whoever adds asks for the head under the list's lock. Otherwise a delayed thread could put an abandoned head back.
- The first guess was to start the list at the first header known. A store that `init` made holds none, and its first block would then have passed for an old one. It starts when the store is first opened.
- 1,024 heads are seven minutes at a block every 400 ms, and over three hours at 12 s.
