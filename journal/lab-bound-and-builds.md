# The bound for joiners that start apart, and the first state of another build

**Status: stands.**

## The bound

**Problem.** N copies over all uplinks is a bound for joiners that start together, and they never quite do.

| how to read it | why not, or why |
|---|---|
| N is all joiners of the run | One that comes an hour after the crowd is excused for the crowd's time. |
| N is those that started no later | The first of a crowd has N = 1 if it leads by a millisecond, and N = 100 if it does not. |
| Those still joining share the uplinks that are up equally (chosen) | It is the formula when they start together, and moves smoothly as they part. |

The same few lines give the other two terms, with links that go up and down.

## Another build's first state

**Problem.** A peer with a `program` must begin with the first state, and an older build refuses the
lab's format of store.

- `larkspur init` of that build derives the genesis hash from the root. The lab derives it from the
  seed, so that machines without the state know the network. Header 0 would differ. Not built.
- Each such peer could join before the clock starts. Each would then have its own copy on disk, and
  `from_backup` would be impossible. Not built.
- Chosen: the build joins one node of ours that stands at block 0, once, with `--fresh-intervals` so
  large that a header of 1970 is fresh. Its nodes share the result by hard links.

The released build, which writes format 10, served, joined, returned from a backup, made backups and lost
power this way in one run beside nodes of format 11.

## When a root arrived

With 108 peers each status is 1.7 s old at worst, and the targets are 2 and 3 s. So the lab subscribes to
`newHeads`. It also counts all roots of a run now, and not only those made during the joins. Figures for
`serving_root_seconds` from before this entry cannot be compared with later ones.
