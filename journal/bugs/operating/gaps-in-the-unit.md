# The unit hid the interfaces, and an early reload ended the service

A tester of the tools found both by reading.

**Interfaces.** With no route to a bootnode and no default route, a node takes its address from its interfaces, by netlink. The unit forbade that family, so the node announced 127.0.0.1. It now allows it.
`packaging/test` traces such a node's sockets, and compares them with the unit's list.

**An early reload.** SIGHUP kills a process that has not yet set its handler, and systemd counts that as a clean end. No program can close that gap from inside, so the unit now has `RestartForceExitStatus=SIGHUP`.
`packaging/test` does not boot systemd, and checks only that the line is there and that systemd accepts it.
