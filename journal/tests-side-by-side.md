# Tests that only compute run side by side

## The problem

`.ci/run` took 28.7 minutes on 32 idle cores, with the dependencies already compiled. Its log showed where cores were idle:

| step | seconds | |
|---|--:|---|
| lint | 102 | one crate after another, on few cores |
| building the programs, then the tests | 90 + 84 | each ends with a few large crates |
| the simulator's tests | 285 | |
| those of the store, sync's traps and `net`'s own | 104 + 44 + 28 | each waits for the one before |

Each of the simulator's tests was then run alone, on a loaded machine. One seed that never converges takes 163 s of one core
(`known_issue_two_nodes_that_heal_through_one_thin_link_become_synced`). It was the last to end, since it begins beside sweeps that start a thread for every core.
The replay of the gangs, which takes its strategies in turn, was the last but one.

## Options

| | |
|---|---|
| fewer seeds, or skipping the seed that never converges | Weakens the tests. Not tried. |
| everything side by side | Tests in real time would measure the load, and fail by chance. Not tried. |
| `cargo nextest`, which has groups and priorities | Debian 12 lacks it, so a new machine would have to compile it first. Not tried. |
| several `cargo test` at once | `--lib` picks one crate only with `-p`, which changes the features and compiles again. |
| a script that runs the test programs itself | Chosen: `scripts/test`. |

Programs that may judge in real time run one after another, as before. The others then start together, and all but the two kinds of long test run at a low priority.
Lint runs beside the build, in a folder of its own, and the programs and the tests are built by one command.

Listing the tests through the script and through Cargo gave the same number, 1,932, and the script named none twice.
From a fresh clone on 32 cores, `.ci/run` then took 21.8 minutes, where it had taken 28.3.

## The quick tier

Its tests were chosen by their processor time, by whole files. They are 752, and took 42 s on two cores of a loaded machine.
