# Catching up before voting

Overturned in what follows the last witness and in `--go-on-from` by [no answer, no vote](no-answer-no-vote.md), and in the key's record by [no record, no signature](no-record-no-signature.md).

Extended by [asking before voting](asking-before-voting.md). Overturned in one point: the record beside a key now [refuses the same height too](bugs/blocks/last-number-signed-again.md#one-rule-instead).

## The problem

A validator's node came back on an old disk, and the tutorial's `block | submit` signed and confirmed a second block 2. Confirmed blocks 2 to 4 then left every node
([the bug](bugs/blocks/old-disk-votes.md)). Signing never asked where the network was. To ask for `synced` would not do, since a halted chain could then never go on.

## One verdict

`Chain::catch_up` says caught up, behind, or not heard yet. [The promises](../docs/design/promises.md#a-node-catches-up-before-it-votes) have the rules. The choices in them:

- **Who must hear from a peer.** A node that names another. To go by `peers.txt` would stop a network of one node once a visitor had left.
- **Old blocks in order.** A node at 2 that knows of 141 cannot tell the real block 3 from a new one by hashes. To refuse both would end [replaying](replaying-blocks.md). So the date decides: a new block is
  later than the highest header, and than the node's start. While a peer offers that number, the submitted block first waits 5 s for it. A block that was too late once stays so when a newer head comes.
  The price: a real block that is dated after the highest header is held up, and a false one that is dated back is taken.
- **A submitted header without its parent** counts only for that parent. The first design counted its own number, but a validator may sign that again after the refusal.
- **The step for a person** is `--go-on-from N`. It names the block, and counts at one start. `network restart` alone would have done, but it needs a new file on every node for one dead peer.

## Whose word counts, and for how long

At first any peer's `Holding` set a flag for good. [That lost blocks in four ways.](bugs/blocks/heard-was-a-latch.md) Now `chain/witnesses.rs` judges the connected peers at each step.

- **No new message.** Released nodes send `state_bytes` exactly when they have a complete root, even while they serve none. So nodes that restart together on a halted chain still vouch for each other.
- **An echo.** An empty joiner copies our root by hash within seconds, and is then complete. So what counts is what a peer says *first*. After a reconnection it does pass for a witness.
- **Named peers with nothing** count only all together. One wiped peer must not speak for another that is paused.

When the last witness goes, no rule is both safe and always available, since a dead peer and a cut link look alike:

| option | result |
|---|---|
| Always go on | Both sides of a cut vote. |
| Never go on | A follower's crash halts the chain. |
| Go by how the connection ended | Chosen. After silence nobody goes on. After a hang-up, which a proxy can also cause, only the node that was first to have the last block votes. |

A planned move to a follower must not need a flag, so a node that is stopped now sends devp2p's "client quitting", once nothing is queued for that peer.

## Telling another process

| option | why not |
|---|---|
| a fact in the store, or in a file | It is copied with the folder, and outlasts a crash. |
| asking over HTTP | `block` needs only the folder, and may run in another network namespace. |
| `flock` | A command can test it only by taking it. |
| a POSIX lock, tested with `F_GETLK` | Chosen then: shared meant running, and exclusive meant caught up. [`block` now asks the node](one-gate.md). |

The file's length says whether the node was given peers. That is a setting of the last run, and must not go back with a restored `state/`.

## Saving the highest header

It goes with the floor, by a checkpoint. At first it was saved whenever a lead had lasted a checkpoint interval. That adds syncs to a node that follows over a slow link, and it failed
`a_gang_that_really_fetches_every_block_from_every_follower_does_not_jam_thin_uplinks`: a follower was 8 behind, where 7 is allowed. How the added checkpoints cost that block was not traced.
A node that is following now saves nothing, and the test passes unchanged. Such a node can forget a lead of up to 8 blocks in a crash. If it names a peer, it must hear from one anyway.

## A record beside the key

A node with nobody to ask cannot know that its disk is old. Tendermint and EIP-3076 keep the last signed height with the signer, and so do `block --key` and `sign`.

- They refuse the *same* height too. We cannot: a refused block is signed again, and so is one that was made while the node was going down, and the signer sees neither. So a disk that is exactly one block old takes [a second record, in the store](bugs/blocks/last-number-signed-again.md).
- It has one entry for each genesis and handover. So one key serves several networks, and a restart needs no step.
- A read-only folder gives a warning and not an error, since keys are often mounted so.

## What it cost

- After a start among late peers, the first block waits 2 s.
- A node whose named peers are all down makes and confirms no new block until its operator says so.
- `block` refuses a stopped node that has peers.
- Each signature costs two syncs.

## Tests that were changed

- Three places in `traps/all_or_nothing.rs` and `traps/blocks/during_heals.rs` relied on a crash to make the node forget header 4, and then gave it blocks that contradict that. Each now runs twice: with the saved header dropped and its assertions as they were, and with the plain crash. There three of them expect an earlier refusal, and one expects no read.
- The last step of `a_confirmed_block_is_left_once_the_chain_goes_on_from_a_conflicting_header_that_was_heard_of_first` confirmed a block 3 that the known header 4 contradicts. A peer now shows that header first.
- Two tests in `cli/handovers.rs` and `cli/trust.rs` sign two histories on purpose, and now delete the record first.
- `joins_following_restarts_and_backups_carry_on_across_handovers_and_an_expired_file_does_not` once read `starting`, since a peer can connect before the store is open. It now waits for both.
