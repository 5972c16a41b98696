# The reproducers after the first fixes of 0.5.0

These are scripts that run real programs. Each ran once.

| cases | commit | not seen | show their bug | could not run |
|---|---|--:|--:|--:|
| the 122 that showed at 0.4.0 | `cef9b4f4` | 97 | 23 | 2 |
| the controls of the 33 losses and wrong answers among those | `0b7b7f1c` | 33 | 0 | 0 |
| all 161 losses and wrong answers, of every release | `0b7b7f1c` | 158 | 0 | 3 |

None of the 23 is listed as a loss or a wrong answer. One is close to that: a bootnode still votes from a disk that was copied before it had written `peers.txt`.
The others are about root sources, strangers, the status, a replay without a peer, a rehearsal with the real key, and a stream from a read-only folder.

Of the two that could not run, one met [a stall](bugs/blocks/wiped-witness-echoes.md#a-stall-that-the-fix-caused) that has been fixed since. The other waits for a file that the scrub now names otherwise, and an adapted copy showed nothing.

In the three older cases a command now refuses a step of the script. Adapted copies showed nothing, and no second reader has checked them:

- A retired key no longer signs, so the copy signs with a copy of that key and a new record.
- `block` refuses while a full disk has closed the store, so the copy ends there.
- `block` refuses on a block that the network file does not vouch for, so the copy makes that block earlier.
