package main

// The record: one line of JSON for all that was sent, got back, done and measured. Verdicts come
// from reading it back, not from the clients.

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

type event struct {
	Sent, Got    int64 // milliseconds since 1970
	Node, Kind   string
	Claim, What  string  `json:",omitempty"`
	Met          bool    `json:",omitempty"`
	Value, Limit int64   `json:",omitempty"`
	Status       *status `json:",omitempty"`
	Read         *read   `json:",omitempty"`
	Served       *served `json:",omitempty"`
	Head         *head   `json:",omitempty"`
}

func (e event) node() *node {
	n, _ := named.Load(e.Node)
	return n.(*node)
}

var (
	recording sync.Mutex
	recorder  *json.Encoder
)

func now() int64         { return time.Now().UnixMilli() }
func sleep(ms int)       { time.Sleep(time.Duration(ms) * time.Millisecond) }
func recordPath() string { return filepath.Join(work, "record.jsonl") }

func record(e event) {
	if over.Load() {
		select {} // the disks are going, so whoever is still at work stops here
	}
	e.Got = now()
	if e.Sent == 0 {
		e.Sent = e.Got
	}
	recording.Lock()
	defer recording.Unlock()
	check(recorder.Encode(e))
}

func readRecord() (events []event) {
	recording.Lock()
	defer recording.Unlock()
	for decoder := json.NewDecoder(must(os.Open(recordPath()))); decoder.More(); {
		var e event
		check(decoder.Decode(&e))
		events = append(events, e)
	}
	return events
}

func (n *node) fault(what string) {
	fmt.Printf("%4d s  %s: %s\n", (now()-began)/1000, n.name, what)
	record(event{Node: n.name, Kind: "fault", What: what})
}

// harm is a fault that destroys what was on the disk, so that the node may hold less than it said.
func (n *node) harm(what string) {
	n.fault(what)
	record(event{Node: n.name, Kind: "harm"})
}

func (n *node) measure(what string, value int64) {
	record(event{Node: n.name, Kind: "figure", What: what, Value: value})
}

// expect records the outcome of a step that has only one right one.
func (n *node) expect(claim string, met bool, format string, args ...any) {
	record(event{Node: n.name, Kind: "expect", Claim: claim, Met: met, What: fmt.Sprintf(format, args...)})
}

// watchMachine records each time that the machine itself is late to wake us or to sync a file. The
// promised times hold on a healthy machine, so the judge adds these to them.
func watchMachine() {
	file := must(os.Create(filepath.Join(work, "pulse")))
	for {
		sent := now()
		sleep(20)
		file.WriteAt(noise(8), 0)
		file.Sync()
		if now()-sent > 70 {
			record(event{Kind: "hiccup", Sent: sent + 20})
		}
	}
}
