package main

// A ring of both releases, and the one way in which it may fall apart: a released node turns away a caller that has
// died in the middle of a large reply. Nothing in this version can prevent that. Release 0.3.0 does not, and has no excuse.

import (
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"sync"
)

const (
	takesCallerBack = "the released node takes back a caller that has restarted"
	turnedAwayMs    = 95_000 // the wait of 90 s, and time for the caller to dial again
)

// olderTurnsCallersAway is true of releases 0.1.0 and 0.2.0, both of which call themselves 0.1.0.
var olderTurnsCallersAway = sync.OnceValue(func() bool {
	return strings.HasPrefix(string(must(exec.Command(*older, "--version").Output())), "larkspur 0.1.0 ")
})

// In a ring each node dials the next.
type ring struct {
	nodes     []*node
	crashedMs map[*node]int64
}

func (r ring) restart(n *node) {
	crashBy := func(end func()) func() {
		return func() {
			end()
			r.crashedMs[n] = now()
		}
	}
	pick(crashBy(n.losePower), crashBy(n.kill), n.terminate)()
	n.start()
}

// reaches waits until every node is synced at the head of c.
func (r ring) reaches(c *chain) {
	before, due := c.await(c.head().Number-1), now()+c.intervalMs
	for _, n := range r.nodes {
		n.until("chunks", "it is synced after a large block among both releases", func(s status) bool {
			isThere := s.isPast(c, before)
			if !isThere && now() > due {
				r.bridge(c)
				due = now() + hearingMs
			}
			return isThere
		})
	}
}

// bridge carries the head of c over the gaps that released nodes leave, and records each as a failure.
// One gap is no excuse, since the block can go the other way round.
func (r ring) bridge(c *chain) {
	type gap struct{ caller, released *node }
	var gaps []gap
	for i, caller := range r.nodes {
		next := r.nodes[(i+1)%len(r.nodes)]
		crashedMs, hasCrashed := r.crashedMs[caller]
		if next.isOlder.Load() && olderTurnsCallersAway() && hasCrashed && now() < crashedMs+turnedAwayMs && caller.lacksPeer(next) {
			gaps = append(gaps, gap{caller, next})
		}
	}
	if len(gaps) < 2 {
		return
	}
	head := c.head()
	for _, g := range gaps {
		lacking := slices.DeleteFunc([]*node{g.caller, g.released}, func(n *node) bool { return n.held() == head.Number })
		if len(lacking) == 1 {
			g.released.expect("chunks", false, "%s: block %d", takesCallerBack, head.Number)
			lacking[0].offerWith(patient, c, head)
		}
	}
}

// closes waits until every node has its connection to the next, so that no gap is excused that a caller leaves by not dialling.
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
