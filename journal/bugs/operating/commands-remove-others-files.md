# Commands removed or overwrote files that they had not made

Fixed.

## How it showed

`init --datadir .` deleted a folder `state` that was no store, with a running node's key and store in it, and exited 0. `run`
did the same once the network's id changed. `network restart --to network.toml` deleted the operator's `network.new`.

Going through every removal, rename and creation found more: folders named `state.loading`, `state.discarded` or
`state.partial` were deleted; so was a symbolic link named `state`; `run` took an operator's `state/20240101.log` or
`state/blocks` for its own, and wrote over `peers.txt` and `pace.json`; and `backup` wrote over a `validators.rlp` in its
target.
On a full disk, `init` left half a `[genesis]` table in the network file.

## Cause

A name was taken for proof of ownership. Any folder without a log opens as an empty store, and drafts had names that a person
might choose.

## Fix

`DataDir` looks at a folder before anything is written to it. It refuses a `state` that is not a store's, and a `peers.txt`
or `pace.json` in a folder that no node has used, and there a `validators.rlp` that is not a sound one of ours. An empty store is discarded only if it is a real folder with nothing but a
node's files in it. All drafts end in `.larkspur-draft`, and that of `--to` has a new random name. A backup refuses a target
that has a node's `validators.rlp`.
`init` takes back a table that it could not write whole.

Removing an empty store's files one by one was rejected: a crash in between leaves a damaged store of another network, which
nothing would discard.

## Cost

An empty store of another network is no longer discarded if it is reached by a symbolic link or has an operator's file in it.
The operator must remove it.

## Test

`crates/node/tests/cli/own_files.rs`, all but its last test, and
`a_network_file_that_has_no_room_for_its_genesis_is_left_as_it_was`.
