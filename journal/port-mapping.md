# Ports behind a home router

**Status: stands.**

**Problem.** Behind a NAT that gives each outgoing flow a random port, a node announced one of those, though its own port was forwarded. And nothing opened the router's port for it.

**Which port.** Always to announce the node's own port would lose the routers that forward nothing and keep one outside port, where others can at least query the node.
So the reported port stays the first guess, and every other dial-back tries the node's own. Once that is reached it is announced, until the node is found unreachable.

That was not enough. Others listed a node only if its packets came from the port in its record, which they never do behind such a NAT. They now ping the port that it names, at the address that it called from.

**Mapping.** `igd-next` speaks UPnP and `crab_nat` NAT-PMP. PCP was left out: to renew a mapping takes a nonce, which a restart loses. No real router has been tried.
The tests in `node/tests/cli/routers.rs` have a mock of each protocol, which adds rules to a real NAT in a network namespace.

**Why `--map-port` is off by default.** It opens a firewall, and an upgrade should not do that unasked. In a data centre it would only send requests that nobody answers. Turn it on at home.

**The liar.** The router's address has a vote and takes no turns, as a public interface's does. So with a router that answers, [one liar](bugs/discovery/liar-gets-a-turn.md) cannot move the node.
