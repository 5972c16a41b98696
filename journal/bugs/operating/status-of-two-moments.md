# `/status` said `syncing` at a block at which the node answered reads

Fixed. Found by the outside check: `flicker` broke `one voice` once, on a loaded machine.

**How it showed.** Two statuses, 14 ms apart, said that block 25 was held and that no root was fresh. Three reads between them were answered.

**Cause.** The status asked first whether the node was synced, and later which roots it held. Block 24 was stale. If block 25 is applied in between, the verdict on 24 goes out with the number 25.
That block then went stale too, before the second status. This was read from the code and the record; the race was not staged.

**Fix.** The newest held root is read before the verdict and after it, and all is asked again if that has changed.

**Cost.** A status lists the held roots twice.

**Test.** That story. It meets the race only rarely, and no test forces it.
