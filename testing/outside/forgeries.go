package main

// The judge is put to the test too: it must notice a true event that has been spoiled. Where a node is harmed, a
// forgery can be harmless. So they are made in the record of one to which nothing is done, and each must be noticed.

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/rlp"
)

const (
	calmNode = "calm"
	// So many are tried for each claim.
	forgedEvents = 10
	// The calm node holds this block, and those before it, from before the first event that is forged.
	calmBlock = 2 * retained
)

// stayCalm has a node take blocks, none of which leaves its window or grows stale, until there is enough to forge.
func stayCalm() {
	c, genesis := newSlowChain(calmNode, time.Hour/8)
	c.retained = 1000
	writeNetwork(c, c.file, time.Hour)
	n := founder(c, genesis, calmNode, nil)
	c.extend(calmBlock)
	n.hand(c, 1)
	n.reaches(c, "recovers", "its first blocks")
	sleep(hearingMs + 2)
	n.begin("calm")
	n.load()
	n.loadLark2()
	for range 3 * forgedEvents {
		sleep(300)
		n.hand(c, c.extend(1).Number)
		n.askBlock()
		if p := n.dial(newIP()); p != nil {
			for range 10 {
				n.askOnce(p)
				n.askForChain(p)
			}
			p.Close()
		}
		for range 10 {
			n.readSome(1)
		}
	}
	n.finish("calm", 0)
	for range 3 { // so that each event has others after it
		sleep(300)
		n.hand(c, c.extend(1).Number)
	}
	n.reaches(c, "recovers", "its last blocks")
	stop(n)
}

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
		e.Read.Block, e.Read.reply = calmBlock, reply{}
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
	"changes":  ofChanges(func(e *event) { e.Changes.Accounts = json.RawMessage("[]") }),
	"unbroken": ofChanges(func(e *event) { e.Changes.From, e.Changes.Accounts = e.Changes.To, json.RawMessage("[]") }),
	"kept":     ofSynced(func(e *event) { e.Status.IsEmpty = true }),
	"passes on": of(func(e *event) bool { return e.Kind == "passed on" }, func(e *event) {
		switch p := e.Passed; {
		case p.Item != nil:
			p.Item[0]++
		default:
			p.Header.Signatures[1] = p.Header.Signatures[0]
		}
	}),
	"pieces":   ofExchange(getPiece),
	"chunks":   ofExchange(getChunks),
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

// ofExchange changes the last byte of an answer's keys, or of its chunks.
func ofExchange(request byte) func(*event) bool {
	return of(func(e *event) bool {
		return e.Exchange != nil && e.Exchange.Message == request && len(fieldsOf(e.Exchange.Answer)[3]) > 32
	}, func(e *event) {
		fields := fieldsOf(e.Exchange.Answer)
		fields[3][len(fields[3])-1]++
		e.Exchange.Answer = must(rlp.EncodeToBytes(fields))
	})
}

func ofChanges(spoil func(*event)) func(*event) bool {
	return of(func(e *event) bool { return e.Kind == "changes" }, spoil)
}

func ofHead(spoil func(*event)) func(*event) bool {
	return of(func(e *event) bool { return e.Kind == "head" && e.Head.StateRoot != nil }, spoil)
}

// noticesForgeries tells whether the judge sees each of the first forgeries against a claim, among the node's other events.
// A run that leaves the calm node out has none.
func (v *verdict) noticesForgeries(claim string) bool {
	events := v.calm
	from := slices.IndexFunc(events, func(e event) bool { return e.Kind == "begin" && e.What == "calm" })
	if forgeries[claim] == nil || from < 0 {
		return forgeries[claim] == nil || *only != ""
	}
	tried, streams := 0, map[int64]bool{}
	for i := from; tried < forgedEvents && !(events[i].Kind == "end" && events[i].What == "calm"); i++ {
		forged := events[i]
		if (forged.Kind == "head" || forged.Kind == "changes") && !streams[forged.Value] {
			streams[forged.Value] = true // a stream may begin anywhere
			continue
		}
		if !forgeries[claim](&forged) {
			continue
		}
		tried++
		forged.isForged = true
		until := v.hiccups.after(events[i].Got, 4000)
		spoiled := slices.DeleteFunc(slices.Concat(events[:i], []event{forged}, events[i+1:]), func(e event) bool {
			return !e.isForged && (e.Got > until || e.Kind == "read" || e.Kind == "served") // which are slow to judge
		})
		if !slices.ContainsFunc(judge(spoiled).broken[claim], func(e event) bool { return e.isForged }) {
			fmt.Printf("The judge passes this forgery: %.600s\n", must(json.Marshal(forged)))
			return false
		}
	}
	return tried > 0
}
