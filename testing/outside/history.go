package main

// What the record says of one node: what was being done to it, which chains it might follow, and how far it had come.

import (
	"math"
	"slices"
	"sort"
)

type history struct {
	*verdict
	node    *node
	events  []event
	periods map[string][]period // by their cause, or by the name of a chain that it may follow
	chains  []*chain            // all that it may follow at any time

	// These are as of the event that is being judged.
	started int64
	marks   marks
	floors  []floor
	streams map[int64]place   // the last head of each filter and subscription
	logs    map[int64][]block // the blocks whose logs each subscriber has

	piecesWithoutPivot int // sent while it had had no fresh pivot since it started
}

type period struct{ from, until int64 }

// A place is one block of one chain.
type place struct {
	chain  *chain
	number uint64
}

// A floor is the furthest block that the node has confirmed or answered at, from some moment on.
type floor struct {
	since int64
	place // with no chain, once its data has been destroyed on purpose
}

// marks are the highest blocks that a node has confirmed and named since its disk was harmed or its chain changed.
type marks struct {
	since           int64
	storing         int64 // since when it has said that it stores something
	stored          int64 // when it had said so for so long that some of it was durable
	latest, atStart struct{ confirmed, claimed uint64 }
}

func (p place) block() block { return p.chain.all()[p.number] }

// on is the number of the last block that leads both to p and to the head of c.
func (p place) on(c *chain) uint64 {
	if p.chain == nil {
		return 0
	}
	ours, theirs := p.chain.all(), c.all()
	number := min(p.number, uint64(len(theirs)-1))
	for number > 0 && ours[number].id != theirs[number].id {
		number--
	}
	return number
}

func (p place) isOn(c *chain) bool { return p.on(c) == p.number }

func newHistory(v *verdict, events []event) *history {
	h := &history{verdict: v, node: events[0].node(), events: events, periods: map[string][]period{},
		floors: []floor{{}}, streams: map[int64]place{}, logs: map[int64][]block{}}
	for _, e := range events {
		periods := h.periods[e.What]
		isOpen := len(periods) > 0 && periods[len(periods)-1].until == math.MaxInt64
		if e.Kind == "begin" && !isOpen {
			h.periods[e.What] = append(periods, period{e.Got, math.MaxInt64})
			if c := chainNamed(e.What); c != nil && periods == nil {
				h.chains = append(h.chains, c)
			}
		} else if e.Kind == "end" && isOpen {
			periods[len(periods)-1].until = v.hiccups.after(e.Got, e.Value)
		}
	}
	return h
}

// during tells whether one of the causes was in force at some moment of a call.
func (h *history) during(e event, causes ...string) bool {
	overlaps := func(p period) bool { return p.from <= e.Got && e.Sent <= p.until }
	return slices.ContainsFunc(causes, func(cause string) bool { return slices.ContainsFunc(h.periods[cause], overlaps) })
}

// followed lists the chains that the node might follow at some moment of a call.
func (h *history) followed(e event) (found []*chain) {
	for _, c := range h.chains {
		if h.during(e, c.name) {
			found = append(found, c)
		}
	}
	return found
}

// find looks for a block on every chain that the node has had to do with, first on those that it may follow.
func (h *history) find(e event, is func(block) bool) (place, bool) {
	for _, c := range slices.Concat(h.followed(e), h.chains) {
		for _, b := range slices.Backward(c.all()) {
			if b.madeMs <= e.Got && is(b) {
				return place{c, b.Number}, true
			}
		}
	}
	return place{}, false
}

// named finds the block that a status names.
func (h *history) named(e event) (place, bool) {
	s := e.Status
	return h.find(e, func(b block) bool {
		return s.Number != nil && s.Root != nil && b.Number == *s.Number && b.Root == *s.Root
	})
}

// fresh lists the blocks that existed and were fresh at some moment of a call, the oldest first.
func (h *history) fresh(e event) (found []place) {
	for _, c := range h.followed(e) {
		for _, b := range c.all() {
			if b.madeMs <= e.Got && e.Sent-int64(b.TimeMs) <= c.freshMs() {
				found = append(found, place{c, b.Number})
			}
		}
	}
	return found
}

// isForward tells whether p is at or after all that the node had confirmed or answered at before a call.
func (h *history) isForward(e event, p place) bool {
	first := sort.Search(len(h.floors), func(i int) bool { return h.floors[i].since >= e.Sent }) - 1
	return slices.ContainsFunc(h.floors[first:], func(f floor) bool { return p.number >= f.on(p.chain) })
}

// hasGoneBackTo is for the moment in which a node may follow either branch. Their common ancestor is then found on the
// old one, where it is behind, and must be judged as a block of the new one.
func (h *history) hasGoneBackTo(e event, p place) bool {
	return p.chain.namesAccessLists && slices.ContainsFunc(h.followed(e), func(c *chain) bool {
		return p.isOn(c) && h.isForward(e, place{c, p.number})
	})
}

func (h *history) raise(e event, p place) {
	last := h.floors[len(h.floors)-1]
	if last.chain == nil && e.Sent > last.since || last.chain != nil && p.number > last.on(p.chain) {
		h.floors = append(h.floors, floor{e.Got, p})
	}
}

// showed notes an answer at a block that was named. That need not be the node's latest, but its latest is no earlier.
func (h *history) showed(e event, p place) {
	if followed := h.followed(e); len(followed) == 1 && p.isOn(followed[0]) {
		h.raise(e, place{followed[0], p.number})
	}
}

// remember holds each status against what the node had said before it last started.
func (h *history) remember(e event) {
	if e.Kind == "harm" {
		h.floors = append(h.floors, floor{since: e.Got})
	}
	if e.Kind == "harm" || e.Kind == "damage" || e.Kind == "begin" && chainNamed(e.What) != nil {
		h.marks = marks{since: e.Sent}
	}
	if e.Kind == "status" && e.Sent >= h.marks.since {
		h.rememberStored(e)
	}
	switch m := &h.marks; {
	case e.Kind == "start":
		m.storing = 0
		h.started, m.atStart = e.Got, m.latest
	case e.Sent < m.since:
	case e.Kind == "confirmed":
		m.latest.confirmed = max(m.latest.confirmed, uint64(e.Value))
	case e.Kind == "status" && e.Status.Number != nil && e.Sent > h.started:
		held := *e.Status.Number
		if m.atStart.confirmed > 0 {
			h.hold("confirmed", e, held >= m.atStart.confirmed)
		}
		if m.atStart.claimed > 0 {
			h.hold("kept", e, held >= m.atStart.claimed)
		}
		// Of a branch that it is leaving, only the shared part has to be kept.
		if p, ok := h.named(e); ok {
			for _, c := range h.followed(e) {
				held = min(held, p.on(c))
			}
		}
		m.latest.claimed = max(m.latest.claimed, held)
	}
}

// rememberStored lets no node call its store empty once that has had something for longer than a checkpoint.
func (h *history) rememberStored(e event) {
	m, s := &h.marks, e.Status
	// Of two requests that overlap, either may have been answered first.
	if m.stored > 0 && e.Sent > m.stored {
		h.hold("kept", e, !s.IsEmpty || h.during(e, "no accounts", "repairing"))
	}
	if s.Stored > 0 && m.storing == 0 {
		m.storing = e.Got
	}
	if s.Stored > 0 && m.stored == 0 && (s.Number != nil || e.Sent > h.hiccups.after(m.storing, 2000) && !h.during(e, "disk_stalled", "disk_full")) {
		m.stored = e.Got
	}
}

// nearest finds the last status before call i, or with a step of 1 the first after it, of the process that answered it.
func (h *history) nearest(i, step int) *event {
	call := h.events[i]
	for j := i; j >= 0 && j < len(h.events) && h.events[j].Kind != "start"; j += step {
		if e := &h.events[j]; e.Kind == "status" && (e.Got < call.Sent || e.Sent > call.Got) {
			return e
		}
	}
	return nil
}

// holds tells whether a status says that the node is synced, and can be read at p.
func (h *history) holds(e *event, p place) bool {
	if e == nil || e.Status.State != "synced" || e.Status.Unbroken == nil {
		return false
	}
	newest, ok := h.named(*e)
	return ok && *e.Status.Unbroken <= p.number && p.number <= newest.number && p.isOn(newest.chain)
}

// heldThroughout tells whether the node held p before call i and after it, with nothing between to close its store.
func (h *history) heldThroughout(i int, p place) bool {
	before, after := h.nearest(i, -1), h.nearest(i, 1)
	if !h.holds(before, p) || !h.holds(after, p) {
		return false
	}
	whole := event{Sent: before.Sent, Got: after.Got}
	return len(h.followed(whole)) == 1 && !h.during(whole, storeTroubles...)
}

// storeTroubles are the causes for which a store may be closed and opened again.
var storeTroubles = []string{"down", "reload", "disk_full", "repairing"}
