# A join fetches its last blocks beside its last ranges

**The problem.** A lone join took half a second longer than with 0.1.0, and [the first search for the cause](late-ranges-fetched-twice.md) had been made on a loaded machine.

Every request was traced on 32 quiet cores, at `--scale 0.15`. Under 1 MB a second came twice until the last second or two, and `standard` kept its link full from 0.3 s on. The time went at the end.
A joiner answers only once it has the blocks after its pivot, and fetched them early only during a last heal. A join that needed none asked when it was complete, and waited up to a second.

**The fix.** They are wanted from when two seconds of the download are left.

| seconds; each figure is one run | join before | complete until ready | join after | complete until ready |
|---|---|---|---|---|
| `standard` | 12.74, 11.88 | 1.02, 0.35 | 11.71, 11.65 | 0.14, 0.13 |
| `giant` | 7.44 | 0.27 | 7.35, 7.25 | 0.05, 0.05 |
| `gang` | | | 12.23 | 0.04 |

The runs after it also left late ranges with their holders, which was not kept. 0.1.0 was not run beside them. Earlier it had taken 11.90 to 12.05, 6.96 to 7.33 and 11.65 to 13.08.

**What failed.** At first they were also wanted while a roll waited for its own blocks. With one far peer that withholds blocks, the node was then stale for 53 s in 100, and not 39.

**What is left.** The bytes of `standard` need 11.02 s. In `giant` the first peer connects only after 0.65 s, and the last ranges wait about 0.4 s for a few servers, which are probably busy with a new block.
Cutting late ranges smaller among the idle peers was not measured.
