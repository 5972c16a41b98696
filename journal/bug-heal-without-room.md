# A heal that does not fit beside the last complete root replaces it

Open.

## How it showed

A heal rewrites every page of a store that may grow by only a half. Until it ends, the disk has no complete root. The node says `syncing`, and no answer is wrong.
If every peer vanishes then, it needs the blocks since its last root. It cannot check those until the last, so if the validators hand it one with a wrong root, only a peer can make it whole.

## Cause

Two states that share no page take twice the room of one. The folder is promised to stay within 1.5 times, and the advised disk has no more.

## Fix

The root [now stays while there is room](bug-large-heal-costs-the-root.md). Beyond that no fix is possible: the node would have to pass its limit, or never catch up.
Memory can end it sooner, at about 800,000 pages by default, since an opening holds all provisional writes at once. Reading them twice would lift that, and has not been built.

## Cost

None.

## Test

`known_issue_a_heal_that_does_not_fit_beside_the_last_root_leaves_it_on_the_disk` in `crates/store/tests/store/large_heals.rs`, which is expected to fail.
