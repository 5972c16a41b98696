# A panic on some threads left the node half alive

Fixed for `larkspur run`. Since [proposals](../../proposals.md#panics), a program that hosts a node gets the hook only if it asks for it.

## How it showed

By reading: a panic in a task of the network or of HTTP, or on the thread of the root source or the monitor, ended only that.
The node went on answering `/health`.

## Cause

Each thread had to hold a guard that aborts, and only some did. A runtime catches the panics of its tasks before any guard
sees them.

## Fix

Starting a node installs one panic hook for the process, which prints the message and aborts. It aborts after a second even
if the message cannot be written. The guards are gone.

## Cost

A panic that used to cost one connection or one call now costs a restart, with its check of the files. A program that embeds
`Node` gets the hook too.

## Test

The three tests of `crates/node/src/driver/abort_on_panic.rs`.
