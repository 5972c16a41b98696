# The engine was taken apart before its rules were changed

**Status: stands.**

**The problem.** `Engine` had 22 fields, 20 of them visible to the whole crate, and 52 methods in seven files that imported
each other. Whether the store was complete had to be read from five fields. The bytes being verified were a counter that
five places adjusted by hand. Nobody could say what a change to the scheduler would touch, and the scheduler had to be replaced.

**What was done.** Each piece of state got one owner, and the engine became a router between them.

| owner | its state |
|---|---|
| `Chain`, `Announcer` | headers and blocks; what each peer has been told |
| `Peers` | holdings, pace and conduct |
| `Scheduler` | requests in flight |
| `Syncer` | one opening of the store: its mode (an enum), the pivot, the backlog, readiness |
| `SnapSync` | open ranges, debts and the heal |

The scheduler sees work only through `TaskSource`, and the work knows nothing of peers. That seam is why the scheduler and the
heal could then be rewritten at the same time. Counters that can be summed from their collections are now summed: a few
hundred items, at every step.

**How we knew that nothing changed.** `larkspur-lab simulate --seeds 0..400 --jobs 1 --trace` printed the same 430,126 lines
before and after, and 3,000 seeds gave the same count of every kind of event. The first comparison differed in one seed of
400. We suspected the refactoring; the cause was an unrelated change to the size of an answer with blocks, which had landed
between the two builds. So a trace is a sharp enough instrument to notice one block more in one reply.

**One way of driving it.** `handle` and `poll` became one call, `step(now, events)`, and the three kinds of work became one
`Job` whose result is the next event. We considered a `Host` trait with a method for each action. It would only have moved
each caller's `match` into an `impl`.

**Readiness** moved into the engine as a separate change, because it does alter traces: the simulator had called a node ready
on its own fresh root, where the node also waited for the first fresh root that it heard of and for its files to be checked.
The engine cannot simply say "synced", since a process that wakes from a pause is stale before its engine has had a step.
So it hands out a permission, `Ready`, which checks freshness at the moment of each read.

**Assertions are `assert!`.** They were first written as `debug_assert!`, which this project's one build profile would never run.
