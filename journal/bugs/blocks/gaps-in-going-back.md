# Gaps in what a node does when validators go back

**Closed by [the anchor](../../the-anchor.md):** parent hashes now choose the chain, and the rules below that go by dates are gone.

Fixed in part: see [what is left](#what-is-left). A tester of [the first fix](follower-erases-its-chain.md) showed each gap on real nodes.

| how it showed | cause | fix |
|---|---|---|
| A follower that had healed, or was restored after catching up, went back to the second chain. | A base counted as a stray unless the store had applied it by itself, or had its parent's header. | A declared header is kept, unless it was declared in this very run with no parent known. |
| A follower that had kept its blocks erased them once the second chain was as long. | The base then looked like the loser of two headers. | If the node has seen the validators go back, a later header in the base's place ends all trust, as a second handover does. |
| A node that had itself confirmed the first chain counted no equivocation. | `head_below` left out heads below the confirmed block. | Only giving up the base has that bound. |
| A restored follower counted an equivocation between its misdated block and that block's own ancestor. | An unknown link was taken for a broken one. | With no link known, the head must be dated after the node had its base. |
| A node below a saved handover advised `--go-on-from`, and with that flag and a piped key confirmed a second block. | The flag set the handover aside, so that being behind would not spend it before a restart. | The handover always counts, and the refusal names its number. It does not spend the flag. |

## Not chosen

To stop at the first head below the base would let a stranger halt a resting chain, by replaying a block that was refused for a future date. So the stop waits for a header that contradicts the base by hash, and has another parent. Without that last condition, a second refused block was enough (`strays_do_not_pass_for_a_second_chain`).
To keep every declared header would let one header with a made-up number, and the present root, halt all followers.

## Cost

Followers that saw both chains stay at `equivocation` until the network is restarted, or their folders are emptied.
A node that has declared a header with a made-up number, and restarts before the chain goes on below it, keeps that header and raises the alert. No command of ours makes such a header.

## What is left

A follower goes with the second chain if it never saw that below its base, dated over twice the freshness limit later, in its present run. It then sees the loser of two headers, and is promised to follow the chain that went on.
One that has healed beside peers that could show only a single header goes back at once.

The tester of these fixes showed four more on real nodes. No fix has been tried for them.

| how it showed | cause |
|---|---|
| A handover in the second chain, below the base, erases the first chain. If it is the second chain's first block, that happens even at the node that confirmed them, with no alert. | The handover makes the base `Contradicted`, and the base is dated too early to be a proof. |
| A node that saw the validators go back heals to the second chain, if it misses the headers at and just after its base. | Only those two can contradict the base. |
| A node that has confirmed one block of the second chain votes beside a witness that has the first. | `counts` takes a header that is dated before the base for misdated. |
| After a restart, a node that stopped at a second chain answers -32020 to blocks that it confirmed. | Not traced, and it has no test. |

## Test

`crates/sync/tests/traps/going_back.rs`, and `a_second_block_below_a_saved_handover_is_refused_for_that_whatever_the_operator_says` in `votes/` there.
Real followers that had caught up, joined or been restored all lost block 28 or 29 before. Now all three keep it over a kill, and the network is restarted from each.
