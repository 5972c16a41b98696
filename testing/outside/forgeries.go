package main

// The judge is put to the test too: it must notice a true event that has been spoiled.

import (
	"encoding/json"
	"slices"
)

// forgeries each spoil one kind of event, in a way that the named claim must notice. They return false for other kinds.
var forgeries = map[string]func(e *event) bool{
	"root": ofSynced(func(e *event) { e.Status.Root[0]++ }),
	"fresh": ofSynced(func(e *event) {
		e.Sent += e.node().chain.freshMs() + intervalMs
		e.Got += e.node().chain.freshMs() + intervalMs
	}),
	"honest": ofSynced(func(e *event) { e.Status.Lies++ }),
	"reason": ofSynced(func(e *event) { e.Status.State, e.Status.Code = "syncing", "disk_full" }),
	"forward": ofSynced(func(e *event) {
		*e.Status.Number = 0
		*e.Status.Root = e.node().chain.all()[0].Root
	}),
	"read": ofProof(func(e *event) { e.Read.Block-- }),
	"willing": ofProof(func(e *event) {
		e.Read.reply = reply{}
		check(json.Unmarshal([]byte(`{"Error": {"Code": -32001}}`), &e.Read.reply))
	}),
	"served":   ofRange(func(e *event) { e.Served.Block-- }),
	"expired":  ofRange(func(e *event) { e.Served.Block = invented }),
	"heads":    ofHead(func(e *event) { e.Head.StateRoot[0]++ }),
	"in order": ofHead(func(e *event) { e.Head = &head{Hash: e.node().chain.all()[0].id} }),
	"no gaps": ofHead(func(e *event) {
		blocks := e.node().chain.all()
		later := blocks[min(int(e.Head.Number)+1, len(blocks)-1)]
		e.Head, e.Got = &head{Hash: later.id}, max(e.Got, later.madeMs)
	}),
	"commands": of(func(e *event) bool { return e.Kind == "command" }, func(e *event) { *e.Root = e.node().chain.all()[0].Root }),
}

func of(applies func(*event) bool, spoil func(*event)) func(*event) bool {
	return func(e *event) bool {
		if !applies(e) {
			return false
		}
		var copied event
		check(json.Unmarshal(must(json.Marshal(e)), &copied))
		spoil(&copied)
		*e = copied
		return true
	}
}

func ofSynced(spoil func(*event)) func(*event) bool {
	return of(func(e *event) bool { return e.Kind == "status" && e.Status.State == "synced" && number(*e.Status) > 1 }, spoil)
}

func ofProof(spoil func(*event)) func(*event) bool {
	return of(func(e *event) bool {
		return e.Kind == "read" && e.Read.Method == "eth_getProof" && e.Read.Error == nil && e.Read.Block > 1
	}, spoil)
}

func ofRange(spoil func(*event)) func(*event) bool {
	return of(func(e *event) bool {
		return e.Kind == "served" && e.Served.Request == getAccountRange && !e.Served.refused() && e.Served.Block > 1
	}, spoil)
}

func ofHead(spoil func(*event)) func(*event) bool {
	return of(func(e *event) bool { return e.Kind == "head" && e.Head.StateRoot != nil }, spoil)
}

// notices tells whether the judge sees a forgery against the claim. A forgery may happen to be harmless where it
// stands, so each node's first few are tried, among that node's other events.
func (v *verdict) notices(claim string) bool {
	tried := map[string]int{}
	for i, forged := range v.events {
		if tried[forged.Node] >= 10 || !forgeries[claim](&forged) {
			continue
		}
		tried[forged.Node]++
		forged.isForged = true
		events := []event{forged}
		for j, e := range v.events {
			if e.Got > forged.Got+3000 {
				break
			}
			if j != i && e.Node == forged.Node {
				events = append(events, e)
			}
		}
		if slices.ContainsFunc(judge(events).broken[claim], func(e event) bool { return e.isForged }) {
			return true
		}
	}
	return false
}
