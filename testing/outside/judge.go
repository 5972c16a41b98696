package main

// Holds the record against each claim. A claim that nothing put to the test fails too.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"slices"
)

// claims are those that this check tests. journal/outside-check.md says where each is made.
var claims = map[string]string{
	"root":      "1, 2: a root that /status names is the chain's at that number",
	"read":      "1, 2: a read gives exactly the network's value, or an error",
	"stored":    "1, 2: all of a claimed root is on the disk, also after a power cut",
	"recovers":  "2, 3: it gets to the head despite liars, and after every fault",
	"confirmed": "1: a block that submitBlock confirmed is still there after any crash",
	"kept":      "1: no restart takes it back behind a root that it had claimed",
	"repair":    "damage to the disk costs only what was damaged",
	"heals":     "3: it heals by diffs and rolls forward through crashes, and can do without blocks",
	"trust":     "4: it follows handovers, trusts a set for one period, and stops at two histories",
	"held":      "1: a root that it answers at while it heals is whole on the disk",
	"backup":    "1: the backup of a synced node verifies, at the root that it claimed or a later one",
	"rolled":    "3: a crash while it rolls forward loses no block that it has had for 2 s",
	"applies":   "no valid block stops it, however extreme it is and however cleaning has left its pages",
	"heads":     "2: a subscription gets only the chain's heads",
	"pinned":    "1: a pinned backup answers at its own root, and at no other",
	"twice":     "4: it refuses reads while two headers for one number are fresh, and then goes on",
	"stalled":   "2: it joins and follows though a third of its peers hold back the ends of their replies",
	"bounded":   "its folder stays within 128 MiB and 1.5 times the state, though backups share it",
	"misdated":  "4: a header with a wrong time is not applied, and halts nobody at a handover",
	"revived":   "4: a halted network goes on from the chosen block under a new file, in the same processes",
	"refetch":   "3: an outage costs at most one checkpoint interval of bytes",
	"durable":   "3: verified data waits at most 2 s to be durable",
	"resumes":   "3: it downloads again within 3 s of a restart",
	"fresh":     "4: `synced`, /ready and reads only at a fresh root",
	"says why":  "4: it gives the documented reason for being stuck",
	"signed":    "4: no head but what enough validators signed",
	"served":    "5: a peer gets the named root's data, or a refusal",
	"expired":   "5: roots that are expired or invented are refused",
	"restarted": "5: after a restart it serves nobody until it has a fresh root",
	"alive":     "no panic, no hang, and memory within bounds",
	"identity":  "it keeps its identity",
	"http":      "the limits and errors of docs/running/rpc.md",
	"folder":    "what docs/running/operating.md says of the data folder and of stopping",
}

type verdict struct {
	events  []event          // in the order of their ends
	started map[string]int64 // when each node last started, as far as the record has been read
	marks   map[string]*marks
	tested  map[string]int
	broken  map[string][]string
}

// marks are the highest blocks that a node has confirmed and claimed since its disk was last harmed.
type marks struct {
	since           int64
	latest, atStart struct{ confirmed, claimed uint64 }
}

func judge(events []event) *verdict {
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.Got, b.Got) })
	v := &verdict{events, map[string]int64{}, map[string]*marks{}, map[string]int{}, map[string][]string{}}
	for i, e := range events {
		v.remember(e)
		switch e.Kind {
		case "start":
			v.started[e.Node] = e.Got
		case "expect":
			v.hold(e.Claim, e, e.Met)
		case "status":
			v.status(e)
		case "ready":
			v.hold("fresh", e, e.Value != 200 || len(v.fresh(e)) > 0)
		case "read":
			v.read(e)
		case "served":
			v.served(i, e)
		case "head":
			blocks, at := e.node().chain.all(), int(e.Head.Number)
			v.hold("heads", e, at < len(blocks) && blocks[at].hash() == e.Head.Hash && blocks[at].Root == e.Head.StateRoot)
		case "refetched":
			v.hold("refetch", e, e.Value <= e.Limit)
		case "repaired":
			v.hold("repair", e, e.Value <= e.Limit)
		case "weighed":
			v.hold("bounded", e, e.Value <= e.Limit)
		case "span":
			v.hold(e.Claim, e, e.Value <= e.Limit+v.hiccups(event{Sent: e.Sent, Got: e.Sent + e.Value}))
		}
	}
	return v
}

func (v *verdict) hold(claim string, e event, met bool) {
	v.tested[claim]++
	if !met {
		v.broken[claim] = append(v.broken[claim], fmt.Sprintf("at %d s: %.600s", (e.Got-began)/1000, must(json.Marshal(e))))
	}
}

// remember holds each status against what the node had said before it last started.
func (v *verdict) remember(e event) {
	if v.marks[e.Node] == nil || e.Kind == "harm" {
		v.marks[e.Node] = &marks{since: e.Sent}
	}
	switch m := v.marks[e.Node]; {
	case e.Sent < m.since:
	case e.Kind == "start":
		m.atStart = m.latest
	case e.Kind == "confirmed":
		m.latest.confirmed = max(m.latest.confirmed, uint64(e.Value))
	case e.Kind == "status" && e.Status.Number != nil && e.Sent > v.started[e.Node]:
		held := *e.Status.Number
		m.latest.claimed = max(m.latest.claimed, held)
		if m.atStart.confirmed > 0 {
			v.hold("confirmed", e, held >= m.atStart.confirmed)
		}
		if m.atStart.claimed > 0 {
			v.hold("kept", e, held >= m.atStart.claimed)
		}
	}
}

// fresh lists the blocks that existed and were fresh at some moment of a call.
func (v *verdict) fresh(e event) (found []block) {
	for _, b := range e.node().chain.all() {
		if made := int64(b.TimeMs); made <= e.Got && e.Sent-made <= freshMs {
			found = append(found, b)
		}
	}
	return found
}

func (v *verdict) hiccups(during event) (ms int64) {
	for _, e := range v.events {
		if e.Kind == "hiccup" {
			ms += max(0, min(e.Got, during.Got)-max(e.Sent, during.Sent))
		}
	}
	return ms
}

func (v *verdict) status(e event) {
	s, blocks := e.Status, e.node().chain.all()
	made := func(number *uint64) bool {
		return number != nil && *number < uint64(len(blocks)) && int64(blocks[*number].TimeMs) <= e.Got
	}
	isStray := func(number uint64) bool {
		_, ok := e.node().chain.strays.Load(number)
		return ok
	}
	v.hold("signed", e, s.Head == nil || made(s.Head) || s.State == "syncing" && isStray(*s.Head))
	if s.Root != nil || s.State == "synced" {
		v.hold("root", e, made(s.Number) && s.Root != nil && blocks[*s.Number].Root == *s.Root)
	}
	if s.State == "synced" {
		if !slices.Contains(e.node().flags, "--root-source") {
			v.hold("trust", e, made(s.Number) && s.Epoch >= blocks[*s.Number].Epoch)
		}
		v.hold("fresh", e, made(s.Number) && e.Sent-int64(blocks[*s.Number].TimeMs) <= freshMs)
	} else {
		v.hold("says why", e, s.State == "syncing" && s.Reason != "")
	}
}

func (v *verdict) read(e event) {
	r, candidates := e.Read, v.fresh(e)
	if r.Error != nil {
		v.hold("http", e, slices.Contains([]int{-32001, -32002, -32603}, r.Error.Code))
		return
	}
	if v.hold("fresh", e, len(candidates) > 0); r.Block != latest {
		candidates = e.node().chain.all()[r.Block:][:1]
	}
	slices.Reverse(candidates)
	v.hold("read", e, slices.ContainsFunc(candidates, func(b block) bool { return r.trueAt(e.node().chain, b.Root) }))
}

func (v *verdict) served(i int, e event) {
	s, blocks := e.Served, e.node().chain.all()
	before, after := v.around(i)
	if s.Block == invented || before != nil && *before >= uint64(s.Block+retained) {
		v.hold("expired", e, s.refused())
	}
	if s.refused() || s.Block == invented {
		return
	}
	v.hold("served", e, attempt(func() { s.checkAt(e.node().chain, blocks[s.Block].Root) }) == nil)
	if after != nil && *after < uint64(len(blocks)) {
		v.hold("restarted", e, v.started[e.Node]-int64(blocks[*after].TimeMs) <= freshMs)
	}
}

// around finds the newest blocks that the process which answered call i said it held, just before
// the call and just after.
func (v *verdict) around(i int) (before, after *uint64) {
	call := v.events[i]
	nearest := func(events iter.Seq2[int, event]) *uint64 {
		for _, e := range events {
			if e.Node == call.Node && e.Kind == "start" {
				return nil
			}
			if e.Node == call.Node && e.Kind == "status" && (e.Got < call.Sent || e.Sent > call.Got) {
				return e.Status.Number
			}
		}
		return nil
	}
	return nearest(slices.Backward(v.events[:i])), nearest(slices.All(v.events[i:]))
}

// forgeries each spoil one kind of true event, in a way that the named claim must notice.
var forgeries = map[string]func(e event) (event, bool){
	"root": func(e event) (event, bool) {
		return changed(e, e.Kind == "status" && e.Status.Root != nil, func(e *event) { e.Status.Root[0]++ })
	},
	"fresh": func(e event) (event, bool) {
		return changed(e, e.Kind == "status" && e.Status.State == "synced", func(e *event) { e.Sent += freshMs + intervalMs })
	},
	"read": func(e event) (event, bool) {
		applies := e.Kind == "read" && e.Read.Method == "eth_getProof" && e.Read.Error == nil && e.Read.Block > 1
		return changed(e, applies, func(e *event) { e.Read.Block-- })
	},
	"served": func(e event) (event, bool) {
		applies := e.Kind == "served" && e.Served.Request == getAccountRange && !e.Served.refused() && e.Served.Block > 1
		return changed(e, applies, func(e *event) { e.Served.Block-- })
	},
	"heads": func(e event) (event, bool) {
		return changed(e, e.Kind == "head", func(e *event) { e.Head.StateRoot[0]++ })
	},
	"expired": func(e event) (event, bool) {
		return changed(e, e.Kind == "served" && !e.Served.refused(), func(e *event) { e.Served.Block = invented })
	},
}

func changed(e event, applies bool, change func(*event)) (copied event, ok bool) {
	if applies {
		check(json.Unmarshal(must(json.Marshal(e)), &copied))
		change(&copied)
	}
	return copied, applies
}

// notices tells whether the judge sees a forgery against the claim.
func (v *verdict) notices(claim string) bool {
	for _, e := range v.events {
		if forged, ok := forgeries[claim](e); ok {
			return len(judge([]event{forged}).broken[claim]) > 0
		}
	}
	return false
}

// report prints the faults, the figures and the verdicts, and returns how many claims failed.
func (v *verdict) report() (failed int) {
	faults, figures := map[string]int{}, map[string][]int64{}
	calls := map[string]int{}
	for _, e := range v.events {
		switch e.Kind {
		case "status", "ready", "read", "served", "head", "confirmed":
			calls[e.Kind]++
		case "fault":
			faults[e.What]++
		case "figure", "span":
			figures[e.What] = append(figures[e.What], e.Value)
		case "repaired":
			figures["fetched after "+e.What+", KiB"] = append(figures["fetched after "+e.What+", KiB"], e.Value>>10)
		case "weighed":
			figures["the data folder, MiB"] = append(figures["the data folder, MiB"], e.Value>>20)
		case "refetched":
			figures["refetched after an outage, KiB"] = append(figures["refetched after an outage, KiB"], e.Value>>10)
		}
	}
	fmt.Printf("\nCalls: %v\nFaults: %v\nThe machine itself was late for %d ms.\n\n", calls, faults, v.hiccups(event{Sent: began, Got: now()}))
	for _, what := range slices.Sorted(maps.Keys(figures)) {
		all := slices.Sorted(slices.Values(figures[what]))
		fmt.Printf("%-52s median %5d, most %5d, of %d\n", what, all[len(all)/2], all[len(all)-1], len(all))
	}
	fmt.Println()
	for _, claim := range slices.SortedFunc(maps.Keys(claims), func(a, b string) int { return cmp.Compare(claims[a], claims[b]) }) {
		broken, word := v.broken[claim], "ok"
		if len(broken) > 0 {
			word = "BROKEN"
		} else if v.tested[claim] == 0 || forgeries[claim] != nil && !v.notices(claim) {
			word = "BLIND"
		}
		fmt.Printf("%-6s %5d of %6d wrong  %s\n", word, len(broken), v.tested[claim], claims[claim])
		for _, text := range broken[:min(5, len(broken))] {
			fmt.Println("         ", text)
		}
		if word != "ok" {
			failed++
		}
	}
	fmt.Printf("\n%d passed, %d failed\n", len(claims)-failed, failed)
	return failed
}
