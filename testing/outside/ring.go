package main

// A ring of both releases, in which each node dials the next.

import (
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"sync"
)

// olderTurnsCallersAway is true of releases 0.1.0 and 0.2.0, both of which call themselves 0.1.0. For 90 s they turn
// away a caller that has ended in the middle of a large reply, unless they name that caller.
var olderTurnsCallersAway = sync.OnceValue(func() bool {
	return strings.HasPrefix(string(must(exec.Command(*older, "--version").Output())), "larkspur 0.1.0 ")
})

type ring struct{ nodes []*node }

// newRing gives the nodes their peers. As the changelog says, a node that would turn its caller away names that caller.
func newRing(nodes []*node) ring {
	for i, caller := range nodes {
		next := nodes[(i+1)%len(nodes)]
		caller.flags = append(caller.flags, "--peer", next.enode())
		if next.isOlder.Load() && olderTurnsCallersAway() {
			next.flags = append(next.flags, "--peer", caller.enode())
		}
	}
	return ring{nodes}
}

func (r ring) restart(n *node) {
	pick(n.losePower, n.kill, n.terminate)()
	n.start()
}

// reaches waits until every node is synced at the head of c.
func (r ring) reaches(c *chain) {
	before := c.await(c.head().Number - 1)
	for _, n := range r.nodes {
		n.until("chunks", "it is synced after a large block among both releases", func(s status) bool { return s.isPast(c, before) })
	}
}

// closes waits until every node has its connection to the next.
func (r ring) closes() {
	for i, caller := range r.nodes {
		next := r.nodes[(i+1)%len(r.nodes)]
		caller.until("chunks", "it has dialled the next node again", func(status) bool { return !caller.lacksPeer(next) })
	}
}

func (n *node) lacksPeer(other *node) bool {
	type listed struct{ Addr string }
	var s struct{ Peers []listed }
	code, answer := n.fetch("/status", nil)
	isOther := func(peer listed) bool { return strings.HasPrefix(peer.Addr, other.ip+":") }
	return code == 200 && json.Unmarshal(answer, &s) == nil && !slices.ContainsFunc(s.Peers, isOther)
}
