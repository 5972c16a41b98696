# A network from the command line, and a pinned state that is not a node

**Status: partly replaced.** Commands no longer ask the node for a clone: they
[read its files directly](a-bound-on-the-disk.md#reading-a-running-node). The node's address is now
[the name of a file](in-a-fleet.md), and not its contents. The rest stands.

**Problem.** Starting a network meant writing a validator, because only a program could encode a block and work out
its root. And a fork of a node died when its block left the window, while a backup answered no reads.

**The root of a new block** needs the parent state. An RPC call could work it out on the node, but would let anyone who
can reach the port make the node hash 8 MiB of changes for nothing. `larkspur block` uses the clone that `backup` and `verify`
already ask for: hard links, open to the folder's owner only, and the same `prepare` that will check the block. The price
is an opening of the store for each block, which suits a person or a script and not a fast chain.

**Finding the node.** It writes its HTTP address to its data folder. A plain file would be wrong after a kill, when another node may
have the port, so the node holds a lock on the file and a command ignores one that is not locked. A Unix socket, as geth has,
would have needed a second listener and a second client.

**The tutorial is the test.** `scripts/tutorial` runs its code blocks in a network namespace, so they can keep the default
ports. Its first run found that the network file refused the `enode://` bootnodes that discovery had just learnt to use: each side
had tested its own half.

**Pinning is a command of its own**, and not a flag of `run`. A node's first promise is that it answers only at a fresh root, and a
flag that switched that off would be one typo from a load balancer serving last month's state. The two share the methods that read, through
one small trait, and nothing else. `pin` takes no settings from the file or the environment, so that it cannot inherit a node's address.
It serves only the newest root of the backup, since that is the one that it has verified.

**The package** is built by debhelper, which writes the maintainer scripts, and is tested in an overlay of the root file system. The test
does not boot systemd, so it checks the unit's sandbox indirectly: it traces a whole join, and compares the system calls with the unit's filter.
