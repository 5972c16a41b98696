package main

// The record: one line of JSON for all that was sent, got back, done and measured. Verdicts come
// from reading it back, not from the clients.

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"
)

type event struct {
	Sent, Got    int64 // milliseconds since 1970
	Node, Kind   string
	Claim, What  string    `json:",omitempty"`
	Met          bool      `json:",omitempty"`
	Value, Limit int64     `json:",omitempty"`
	Status       *status   `json:",omitempty"`
	Read         *read     `json:",omitempty"`
	Served       *served   `json:",omitempty"`
	Head         *head     `json:",omitempty"`
	Changes      *changes  `json:",omitempty"`
	Log          *log      `json:",omitempty"`
	Passed       *passed   `json:",omitempty"`
	Exchange     *exchange `json:",omitempty"`
	Root         *hash     `json:",omitempty"` // that a command went by
	Chain        string    `json:",omitempty"` // of the block that was named or confirmed
	isForged     bool
}

// place is the block that a read or a peer's request named.
func (e event) place() place {
	if e.Read != nil {
		return place{chainNamed(e.Chain), uint64(e.Read.Block)}
	}
	return place{chainNamed(e.Chain), uint64(e.Served.Block)}
}

func (e event) node() *node {
	n, _ := named.Load(e.Node)
	return n.(*node)
}

var (
	recording sync.Mutex
	recorder  *json.Encoder
	recorded  int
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
	recorded++
}

func readRecord() []event {
	recording.Lock()
	defer recording.Unlock()
	events := make([]event, recorded)
	lines, cores := bufio.NewReaderSize(must(os.Open(recordPath())), 1<<20), make(chan struct{}, runtime.NumCPU())
	var group sync.WaitGroup
	for batch := range slices.Chunk(events, 1000) {
		texts := make([][]byte, len(batch))
		for i := range texts {
			texts[i] = must(lines.ReadBytes('\n'))
		}
		cores <- struct{}{}
		group.Go(func() {
			for i, text := range texts {
				check(json.Unmarshal(text, &batch[i]))
			}
			<-cores
		})
	}
	group.Wait()
	return events
}

func (n *node) fault(what string) {
	fmt.Printf("%4d s  %s: %s\n", (now()-began)/1000, n.name, what)
	record(event{Node: n.name, Kind: "fault", What: what})
}

// harm puts an older store in the place of the node's, or none. Only then can it not know what it has answered.
func (n *node) harm(what string) {
	n.fault(what)
	record(event{Node: n.name, Kind: "harm"})
	n.begin("repairing")
}

// damage is a fault of some files, after which the node may hold less than it said, but may still not answer from an earlier block.
func (n *node) damage(what string) {
	n.fault(what)
	record(event{Node: n.name, Kind: "damage"})
	n.begin("repairing")
}

// How long a node may take to notice that a cause has gone.
const noticeMs = 10_000

// begin records that a cause is in force. Most causes are named as the `reason_code` that they make true.
func (n *node) begin(cause string) { record(event{Node: n.name, Kind: "begin", What: cause}) }

// finish records that a cause has gone, and for how long its effects may last.
func (n *node) finish(cause string, lastsMs int64) {
	record(event{Node: n.name, Kind: "end", What: cause, Value: lastsMs})
}

// mayFollow lets the node answer from one more chain.
func (n *node) mayFollow(c *chain) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.begin(c.name)
	if !slices.Contains(n.known, c) {
		n.known = append(n.known, c)
	}
}

// mustFollow lets it answer from no other, once it has had so long to hear of that.
func (n *node) mustFollow(c *chain, withinMs int64) {
	n.mayFollow(c)
	for _, other := range n.chains() {
		if other != c {
			n.finish(other.name, withinMs)
		}
	}
	n.current.Store(c)
}

// chains are all that the node has been allowed to follow.
func (n *node) chains() []*chain {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.known
}

func (n *node) measure(what string, value int64) {
	record(event{Node: n.name, Kind: "figure", What: what, Value: value})
}

// atMost records a count that has a limit.
func (n *node) atMost(claim, what string, value, limit int64) {
	record(event{Node: n.name, Kind: "counted", Claim: claim, What: what, Value: value, Limit: limit})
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
