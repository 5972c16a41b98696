package main

// The rules for each kind of answer.

import (
	"slices"
	"strings"
)

// A status may describe a moment that long before the call.
const statusLagMs = 1000

func (h *history) status(e event) {
	s := e.Status
	head, isMade := h.find(e, func(b block) bool { return s.Head != nil && b.Number == *s.Head })
	isStray := func(c *chain) bool { _, ok := c.strays.Load(*s.Head); return ok }
	h.hold("signed", e, s.Head == nil || isMade || s.State == "syncing" && slices.ContainsFunc(h.chains, isStray))
	h.hold("honest", e, s.Lies == 0 || h.during(e, "liars"))
	for _, liar := range s.Liars {
		ip := strings.Split(liar.Addr, ":")[0]
		_, isHonest := honestTaps.Load(ip)
		_, isReal := realNodes.Load(ip)
		h.hold("honest", e, !isHonest && (!isReal || h.during(e, "other files")))
	}
	p, isTrue := h.named(e)
	if s.Root != nil || s.State == "synced" {
		h.hold("root", e, isTrue)
	}
	if s.State != "synced" {
		h.hold("says why", e, s.State == "syncing" && s.Reason != "")
		h.hold("reason", e, h.isTrueReason(e, head))
		return
	}
	h.hold("reason", e, s.Code == "following")
	if !isTrue {
		return
	}
	if !h.node.isSourced {
		h.hold("trust", e, s.Epoch >= p.block().Epoch)
	}
	h.hold("fresh", e, e.Sent-int64(p.block().TimeMs) <= p.chain.freshMs())
	h.answeredAt(e, p)
}

// answeredAt holds the block that a node gives as its latest against its chain and its past.
func (h *history) answeredAt(e event, p place) {
	if h.hold("branch", e, h.during(e, p.chain.name)) && h.hold("forward", e, h.isForward(e, p) || h.hasGoneBackTo(e, p)) {
		h.raise(e, p)
	}
}

// isTrueReason goes by the table in docs/running/operating.md. `head` is the block that the status names as such.
func (h *history) isTrueReason(e event, head place) bool {
	switch code := e.Status.Code; code {
	case "starting", "checking_files", "downloading", "healing", "catching_up", "unknown_validators", "not_served":
		return true
	case "no_peers", "dropped_by_peers":
		return h.hadNoPeers(e)
	case "clock_off":
		return h.during(e, "misdated")
	case "no_fresh_root":
		if head.chain == nil || h.mayChangeChain(e) || h.during(e, "misdated") {
			return true
		}
		// The head may have come just after the reason was chosen.
		return head.isStaleAt(e.Got) || h.hasJustHeard(e)
	case "root_source":
		return h.during(e, code) || h.during(e, "slow source") && strings.Contains(e.Status.Reason, "is slow")
	case "headers_rejected", "unsuitable_peers":
		return h.during(e, "liars")
	case "disk_stalled":
		return h.during(e, code) || h.hiccups.between(e.Sent-10_000, e.Got) > 0
	case "disk_failed":
		return h.during(e, "down")
	default:
		return h.during(e, code)
	}
}

// isStaleAt allows for a root source, which gives whole seconds.
func (p place) isStaleAt(ms int64) bool { return ms-int64(p.block().TimeMs) > p.chain.freshMs()-1000 }

// mayChangeChain tells whether the node may follow several chains, so that a number alone does not name its head.
func (h *history) mayChangeChain(e event) bool {
	return len(h.followed(event{Sent: e.Sent - statusLagMs, Got: e.Got})) > 1
}

func (h *history) hadNoPeers(e event) bool {
	return h.lately(e, func(s *status) bool { return len(s.Peers) == 0 })
}

func (h *history) hasJustHeard(e event) bool {
	return h.lately(e, func(s *status) bool { return s.Head == nil || *s.Head != *e.Status.Head || s.Code == "starting" })
}

// lately tells whether something may have been so within the lag of a status. It may, unless all statuses since then deny it.
func (h *history) lately(e event, is func(*status) bool) bool {
	last, _ := slices.BinarySearchFunc(h.events, e.Got+1, func(e event, got int64) int { return int(e.Got - got) })
	for _, earlier := range slices.Backward(h.events[:last]) {
		switch {
		case earlier.Kind == "start", earlier.Kind == "status" && is(earlier.Status):
			return true
		case earlier.Kind == "status" && earlier.Got < e.Sent-statusLagMs && h.hiccups.after(earlier.Got, statusLagMs) < e.Sent:
			return false
		}
	}
	return true
}

// command judges the root that a command went by. One that fails goes by none.
func (h *history) command(e event) {
	p, ok := h.find(e, func(b block) bool { return b.Root == *e.Root })
	if h.hold("commands", e, ok && (h.isForward(e, p) || h.hasGoneBackTo(e, p))) {
		h.hold("branch", e, h.during(e, p.chain.name))
	}
}

func (h *history) read(i int) {
	e := h.events[i]
	r := e.Read
	h.holdIfJoining(e, r.Error != nil)
	if r.Error != nil {
		h.refusal(i)
		return
	}
	fresh := h.fresh(e)
	h.hold("fresh", e, len(fresh) > 0)
	h.hold("one voice", e, !h.wasSyncingThroughout(i))
	if strings.HasPrefix(r.Method, "eth_getBlockBy") && string(r.Result) != "null" && h.during(e, "sourced") {
		h.hold("as given", e, slices.ContainsFunc(h.chains, func(c *chain) bool { return c.gave(r.Result) }))
	}
	switch {
	case r.Block == latest:
		h.readOfLatest(e, fresh)
	case string(r.Result) == "null" && strings.HasPrefix(r.Method, "eth_getBlockBy"): // only a block can be null
		isBefore := func(p place) bool { return p.number < uint64(r.Block) && h.isForward(e, p) }
		h.hold("read", e, r.ByHash || slices.ContainsFunc(fresh, isBefore))
		h.hold("willing", e, !h.heldThroughout(i, e.place()))
	case r.ByHash:
		h.hold("read", e, r.trueAt(e.place()))
		h.hold("branch", e, slices.ContainsFunc(h.followed(e), e.place().isOn))
		h.showed(e, e.place())
	default:
		isTrue := func(c *chain) bool { return r.Block < len(c.all()) && r.trueAt(place{c, uint64(r.Block)}) }
		if h.hold("read", e, slices.ContainsFunc(h.followed(e), isTrue) || slices.ContainsFunc(h.chains, isTrue)) {
			h.hold("branch", e, slices.ContainsFunc(h.followed(e), isTrue))
			h.showed(e, e.place())
		}
	}
}

// wasSyncingThroughout tells whether the node said the same before call i and after it. It can be synced for a moment
// in between, but its root, its head or its reason is another then.
func (h *history) wasSyncingThroughout(i int) bool {
	before, after := h.nearest(i, -1), h.nearest(i, 1)
	if before == nil || after == nil {
		return false
	}
	b, a, whole := before.Status, after.Status, event{Sent: before.Sent, Got: after.Got}
	if b.State != "syncing" || a.State != "syncing" || b.Number == nil || !b.isAt(a) || b.Code != a.Code {
		return false
	}
	// Each of these can come and go while the root stays.
	return len(h.followed(whole)) == 1 && !h.during(whole, "down", "reload", "disk_full", "root_source")
}

// readOfLatest takes the answer to be of the earliest block that has it and that is allowed.
func (h *history) readOfLatest(e event, fresh []place) {
	r := e.Read
	if at := slices.IndexFunc(fresh, func(p place) bool { return h.isForward(e, p) && r.trueAt(p) }); at >= 0 {
		h.hold("read", e, true)
		h.hold("forward", e, true)
		if len(h.followed(e)) == 1 {
			h.raise(e, fresh[at])
		}
		return
	}
	if slices.ContainsFunc(fresh, r.trueAt) {
		h.hold("forward", e, false)
		return
	}
	for _, c := range h.chains {
		if !h.during(e, c.name) && slices.ContainsFunc(c.all(), func(b block) bool { return r.trueAt(place{c, b.Number}) }) {
			h.hold("branch", e, false)
			return
		}
	}
	h.hold("read", e, false)
}

func (h *history) refusal(i int) {
	e := h.events[i]
	r := e.Read
	isTimedOut := r.Method == "eth_call" && r.Error.Code == -32000 && e.Got-e.Sent >= callLimitMs
	isTooNew := (r.Method == "eth_call" || r.Query != nil) && r.Error.Code == -32601 && h.during(e, "older")
	h.hold("http", e, isTimedOut || isTooNew || slices.Contains([]int{-32001, -32002, -32603}, r.Error.Code))
	switch r.Error.Code {
	case -32603:
		// A block is proved with its body, which only the source has.
		needsSource := h.node.chain.hasRealHashes && strings.HasPrefix(r.Method, "eth_getBlockBy")
		h.hold("willing", e, h.during(e, storeTroubles...) || needsSource && h.during(e, "source away"))
	case -32001:
		if r.Method == getChanges || r.Query != nil && r.Query.IsBefore {
			if from, _ := r.since(e.place()); !h.heldThroughout(i, from) {
				return
			}
		}
		h.hold("willing", e, r.Block != latest && !h.heldThroughout(i, e.place()) || h.during(e, storeTroubles...))
	case -32002:
		// Between two statuses a node can fall behind and catch up, but only if it hears of another head.
		before, after := h.nearest(i, -1), h.nearest(i, 1)
		if before != nil && after != nil && before.Status.isAt(after.Status) {
			p, ok := h.named(*before)
			h.hold("willing", e, !ok || !h.heldThroughout(i, p) || h.during(e, "large block"))
		}
	}
}

func (h *history) served(i int) {
	e := h.events[i]
	s, before, after := e.Served, h.nearest(i, -1), h.nearest(i, 1)
	h.holdIfJoining(e, s.refused())
	if s.Block == invented {
		h.hold("expired", e, s.refused())
		return
	}
	p := e.place()
	if before != nil && number(*before.Status) >= p.number+p.chain.retained {
		if newest, ok := h.named(*before); ok && p.isOn(newest.chain) && len(h.followed(e)) == 1 {
			h.hold("expired", e, s.refused())
		}
	}
	if h.heldThroughout(i, p) && s.existsAt(p) {
		h.hold("willing", e, !s.refused() || h.during(e, "large block"))
	}
	if s.refused() {
		return
	}
	h.hold("served", e, attempt(func() { s.checkAt(p.chain, p.block().Root) }) == nil)
	first := slices.IndexFunc(p.chain.all(), func(b block) bool { return b.Root == p.block().Root }) // blocks may share a root
	h.showed(e, place{p.chain, uint64(first)})
	if after != nil {
		if newest, ok := h.named(*after); ok {
			h.hold("restarted", e, h.started-int64(newest.block().TimeMs) <= newest.chain.freshMs())
		}
	}
}

func (h *history) head(i int) {
	e := h.events[i]
	got := e.Head
	p, ok := h.find(e, func(b block) bool { return b.id == got.Hash })
	if !h.hold("heads", e, ok && (got.StateRoot == nil || *got.StateRoot == p.block().Root && uint64(got.Number) == p.number)) {
		return
	}
	h.hold("branch", e, h.during(e, p.chain.name))
	h.showed(e, p)
	last, isLater := h.streams[e.Value]
	if h.streams[e.Value] = p; !isLater || !h.hold("in order", e, p.number > last.on(p.chain)) {
		return
	}
	if *older == "" {
		h.hold("no gaps", e, p.number == last.on(p.chain)+1)
		return
	}
	// Earlier releases leave out the blocks that a heal has skipped.
	for skipped := last.on(p.chain) + 1; skipped < p.number; skipped++ {
		if h.isReadAfter(i, place{p.chain, skipped}) {
			h.hold("no gaps", e, false)
			return
		}
	}
	h.hold("no gaps", e, true)
}

// isReadAfter tells whether the same process showed that it held p, soon after event i. A root that has gone does not come back.
func (h *history) isReadAfter(i int, p place) bool {
	from := h.events[i].Got
	until := h.hiccups.after(from, 3000)
	for _, e := range h.events[i:] {
		if e.Kind == "start" || e.Got > until || h.during(event{Sent: h.events[i].Sent, Got: e.Got}, storeTroubles...) {
			break
		}
		isRead := e.Kind == "read" && e.Read.ByHash && e.Read.Error == nil && string(e.Read.Result) != "null" && e.place().block().id == p.block().id
		if e.Sent > from && (isRead || e.Kind == "status" && h.holds(&e, p)) {
			return true
		}
	}
	return false
}
