package main

// Holds the record against each claim. A claim that nothing put to the test fails too.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
)

type verdict struct {
	events  []event // in the order of their ends
	calm    []event // those of the calm node, and the hiccups
	hiccups hiccups
	tested  map[string]int
	broken  map[string][]event
}

// hiccups are the times at which the machine itself was late.
type hiccups []event

func (all hiccups) between(from, until int64) (ms int64) {
	for _, e := range all {
		ms += max(0, min(e.Got, until)-max(e.Sent, from))
	}
	return ms
}

// after is the moment at which the machine has been on time for `ms` since `from`.
func (all hiccups) after(from, ms int64) int64 {
	until := from + ms
	for _, e := range all {
		if e.Got > from && e.Sent < until {
			until += e.Got - max(e.Sent, from)
		}
	}
	return until
}

func judge(events []event) *verdict {
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.Got, b.Got) })
	v := &verdict{events: events, tested: map[string]int{}, broken: map[string][]event{}}
	byNode := map[string][]event{}
	for _, e := range events {
		if e.Kind == "hiccup" || e.Node == calmNode {
			v.calm = append(v.calm, e)
		}
		if e.Kind == "hiccup" {
			v.hiccups = append(v.hiccups, e)
		} else {
			byNode[e.Node] = append(byNode[e.Node], e)
		}
	}
	var merging sync.Mutex
	var group sync.WaitGroup
	for _, events := range byNode {
		group.Go(func() {
			h := newHistory(&verdict{hiccups: v.hiccups, tested: map[string]int{}, broken: map[string][]event{}}, events)
			for i := range h.events {
				h.judge(i)
			}
			merging.Lock()
			defer merging.Unlock()
			for claim, count := range h.tested {
				v.tested[claim] += count
				v.broken[claim] = append(v.broken[claim], h.broken[claim]...)
			}
		})
	}
	group.Wait()
	return v
}

func (h *history) judge(i int) {
	e := h.events[i]
	h.remember(e)
	switch e.Kind {
	case "expect":
		h.hold(e.Claim, e, e.Met)
	case "status":
		h.status(e)
	case "ready":
		h.hold("fresh", e, !e.Met || len(h.fresh(e)) > 0)
		h.holdIfJoining(e, !e.Met)
	case "confirmed":
		h.raise(e, place{chainNamed(e.Chain), uint64(e.Value)})
	case "command":
		h.command(e)
	case "read":
		h.read(i)
	case "served":
		h.served(i)
	case "head":
		h.head(i)
	case "changes":
		h.changes(e)
	case "log":
		h.log(e)
	case "passed on":
		h.passedOn(e)
	case "piece":
		h.piece(e)
	case "end":
		if e.What == "no pivot" {
			h.hold("pieces", e, h.piecesWithoutPivot > 0)
		}
	case "chunks":
		h.chunks(e)
	case "status hung":
		h.hold("alive", e, h.during(e, "down", "pause") || h.hiccups.between(e.Sent, e.Got) > hearingMs)
	case "memory":
		h.hold("memory", e, e.Value <= e.Limit)
	case "counted":
		h.hold(e.Claim, e, e.Value <= e.Limit)
	case "filter lost":
		// A root source's headers are in no log, so after a long gap the node has to tell the client.
		hasGap := h.during(e, "pause", "source away", "root_source", "slow source") || h.hiccups.between(e.Sent, e.Got) > hearingMs
		// So it has after a reorganisation below a block that it had skipped before its start.
		hasNewBranch := slices.ContainsFunc(h.chains, func(c *chain) bool {
			return slices.ContainsFunc(h.periods[c.name], func(p period) bool { return e.Sent-10_000 <= p.from && p.from <= e.Got })
		})
		h.hold("in order", e, h.during(e, "down") || h.during(e, "sourced") && (hasGap || hasNewBranch))
	case "refetched":
		h.hold("refetch", e, e.Value <= e.Limit)
	case "repaired":
		h.hold("repair", e, e.Value <= e.Limit)
	case "weighed":
		h.hold("bounded", e, e.Value <= e.Limit)
	case "span":
		h.hold(e.Claim, e, e.Value <= e.Limit+h.hiccups.between(e.Sent, e.Sent+e.Value))
	}
}

func (v *verdict) hold(claim string, e event, met bool) bool {
	v.tested[claim]++
	if !met {
		v.broken[claim] = append(v.broken[claim], e)
	}
	return met
}

// report prints the faults, the figures and the verdicts, and returns how many claims failed.
func (v *verdict) report() (failed int) {
	v.printFigures()
	known := map[*knownIssue][]event{}
	for _, claim := range slices.SortedFunc(maps.Keys(claims), func(a, b string) int { return cmp.Compare(claims[a], claims[b]) }) {
		var unexpected []event
		for _, e := range v.broken[claim] {
			if issue := knownIssueOf(e.Node, claim, e.What); issue != nil {
				known[issue] = append(known[issue], e)
			} else {
				unexpected = append(unexpected, e)
			}
		}
		word := "ok"
		switch {
		case len(unexpected) > 0:
			word, failed = "BROKEN", failed+1
		case len(v.broken[claim]) > 0:
			word = "known"
		case *only != "" && v.tested[claim] == 0:
			continue
		case v.tested[claim] == 0 || !v.noticesForgeries(claim):
			word, failed = "BLIND", failed+1
		}
		fmt.Printf("%-6s %5d of %6d wrong  %-9s  %s\n", word, len(v.broken[claim]), v.tested[claim], claim, claims[claim])
		printFirstOfEachNode(unexpected)
	}
	for i, issue := range knownIssues {
		fmt.Printf("\nKnown issue, seen %d times: %s\n", len(known[&knownIssues[i]]), issue.why)
		printFirstOfEachNode(known[&knownIssues[i]])
	}
	fmt.Printf("\n%d passed, %d failed\n", len(claims)-failed, failed)
	return failed
}

func printFirstOfEachNode(events []event) {
	printed := map[string]int{}
	for _, e := range events {
		if printed[e.Node]++; printed[e.Node] == 1 {
			fmt.Printf("          at %d s: %.600s\n", (e.Got-began)/1000, must(json.Marshal(e)))
		}
	}
}

func (v *verdict) printFigures() {
	calls, faults, figures := map[string]int{}, map[string]int{}, map[string][]int64{}
	for _, e := range v.events {
		switch e.Kind {
		case "status", "ready", "read", "served", "head", "confirmed", "command", "passed on", "piece", "chunks":
			calls[e.Kind]++
		case "changes":
			calls[map[bool]string{false: "changes", true: "gap"}[e.Changes.Gap]]++
		case "log":
			calls[map[bool]string{false: "log", true: "removed log"}[e.Log.Removed]]++
		case "fault":
			faults[e.What]++
		case "memory":
			figures["peak memory after "+e.What+", MiB"] = append(figures["peak memory after "+e.What+", MiB"], e.Value)
		case "figure", "span", "counted":
			figures[e.What] = append(figures[e.What], e.Value)
		case "repaired":
			figures["fetched after "+e.What+", KiB"] = append(figures["fetched after "+e.What+", KiB"], e.Value>>10)
		case "weighed":
			figures["the data folder, MiB"] = append(figures["the data folder, MiB"], e.Value>>20)
		case "refetched":
			figures["refetched after an outage, KiB"] = append(figures["refetched after an outage, KiB"], e.Value>>10)
		}
	}
	fmt.Printf("\nCalls: %v\nFaults: %v\nThe machine itself was late for %d ms.\n\n", calls, faults, v.hiccups.between(began, now()))
	for _, what := range slices.Sorted(maps.Keys(figures)) {
		all := slices.Sorted(slices.Values(figures[what]))
		fmt.Printf("%-52s median %5d, most %5d, of %d\n", what, all[len(all)/2], all[len(all)-1], len(all))
	}
	fmt.Println()
}
