# A start after a crash does not grow with the state

## The problem

A cloud machine should answer again 15 s after a kill or a power cut, at any size of state. It took 109 to 278 s at 3.6 GB, because it read every page first, and each delta at random.
A crash harms only what was not synced, and rot is as likely after a clean stop. So a start now checks the newest 256 MiB and every file without parity, and the scrub checks the rest.
