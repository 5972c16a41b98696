# On many machines, the nodes still live on loopback

**Status: stands.** The way that it rejects was later added as an option,
[without the relay](../docs/testing/lab.md#without-the-relay).

**Problem.** A run on many machines must impose each node's links, hold many nodes on a machine with
one address, need no coordinator, and survive a machine's power cut.

**The obvious way** gives each node its host's address and a port. It was rejected on paper. A joiner
dials its peers, so its traffic would go straight to their machines and never pass its own, where its
downlink has to be applied. And thirty nodes behind one address would meet the node's own limits on
one address, so the test would need a changed node.

**Chosen.** Every node keeps the loopback address that it would have on one machine, and every lab
listens on all of them. Traffic for a node elsewhere goes through a tunnel, one TCP connection for
each of the nodes', so the real network's delay, loss and congestion apply to each as they would.
The sender's machine applies the sender's link, and the receiver's the receiver's. The price is two
more passes through the kernel on each side. The plain copy that the joins are held against takes the
same path, so it pays the same.

**No coordinator.** The cast, keys, addresses and victims all derive from the scenario, the number of
hosts and the start time. A run on one machine is the merge of one part, so there is one report and
not two. Two things cannot be known without asking another machine, and are given up: a machine that
only serves does not know when the joins are over, nor how far they are when a fault says `"60%"`.

**Resuming.** All that the lab knows (figures, the faults' course, the checker's findings) is one
document, which is both the checkpoint and the part that is merged. A power cut takes at most the
last second from it.
