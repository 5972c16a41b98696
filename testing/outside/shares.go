package main

// The parts of a node's memory and processor time that docs/design/limits.md gives to peers and to held roots, as the
// kernel counts them.

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

func (n *node) peakMiB() int64 { return n.kernelCount("status", "VmHWM:") >> 10 }

// processorMs is the time that all of the process's threads have had.
func (n *node) processorMs() int64 {
	_, rest, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.process.Load().Pid)))), ") ")
	var user, system int64
	must(fmt.Sscan(strings.Join(strings.Fields(rest)[11:13], " "), &user, &system))
	return 10 * (user + system)
}

// floodIdleNode has nothing but peers' messages make a node grow.
func floodIdleNode() {
	c, genesis := newChain("share-messages.toml", time.Hour, accounts, giant)
	c.intervalMs = slowInterval.Milliseconds()
	writeNetwork(c, c.file, time.Hour)
	n := newNode(c, "share-messages", "--max-peers", "200")
	n.found(genesis)
	n.begin("liars")
	a := &attacker{node: n, chain: c}
	for _, flood := range []struct {
		what string
		do   func()
	}{{"unfinished messages", a.unfinishedRequests}, {"unread answers", a.unreadAnswers}, {"huge requests", a.hugeRequests}} {
		n.hand(c, c.extend(1).Number)
		idle := n.peakMiB()
		n.fault(flood.what)
		flood.do()
		// The allocator may keep what the connections that were closed have given back.
		n.atMost("shares", "grown by "+flood.what+", MiB", n.peakMiB()-idle, 2*memoryMiB/4)
		a.hangUp()
		n.terminate() // or what the allocator keeps of this flood would count for the next
		n.start()
	}
	stop(n)
}

// unfinishedRequests sends all but the end of the largest message that is allowed, from many addresses. The node
// must close all connections but those whose messages fit in the share.
func (a *attacker) unfinishedRequests() {
	const messageMiB = 2
	for range 100 {
		a.with(newIP(), func(p *peer) {
			frame := p.seal(getCode, make([]byte, messageMiB<<20-100))
			p.SetDeadline(time.Now().Add(*patience))
			p.Write(frame[:len(frame)-1])
		})
	}
	// A connection that is silent for long is closed in any case.
	sent := now()
	a.until("shares", "it holds only a share of unfinished messages", func(s status) bool { return len(s.Peers)*messageMiB <= memoryMiB/4 })
	record(event{Node: a.name, Kind: "span", Claim: "shares", What: "until it held only a share of unfinished messages, ms",
		Sent: sent, Value: now() - sent, Limit: 3000})
}

// holdLargeRoots gives two nodes blocks that would take twice the share to undo. One of them holds only two roots.
func holdLargeRoots() {
	c, genesis := newSlowChain("share-roots", slowInterval)
	c.retained = 128
	writeNetwork(c, c.file, time.Hour)
	n, control := founder(c, genesis, "share-roots", nil), newNode(c, "share-roots-control", "--retained-roots", "2")
	control.found(genesis)
	w := crowd{contracts: 100, slots: 400, valueBytes: 32}
	slots := w.slotsUnder(0, 15, w.slots)
	for range 64 {
		for key := range slots {
			slots[key] = noise(w.valueBytes)
		}
		w.change(c, func(int) bool { return true }, false, slots)
	}
	beginFor([]*node{n, control}, "disk_stalled")
	together(func() { n.hand(c, 1) }, func() { control.hand(c, 1) })
	s, _ := n.status()
	n.expect("shares", s.GivenUp > s.Skipped, "it has given up roots")
	n.atMost("shares", "taken by held roots, MiB", n.peakMiB()-control.peakMiB(), memoryMiB/3)
	stop(n)
	stop(control)
}

// floodWithHandshakes has two addresses open connections as fast as they can, while others call now and then.
func floodWithHandshakes() {
	c, genesis := newSlowChain("share-processor", slowInterval)
	n := founder(c, genesis, "share-processor", nil)
	n.hand(c, c.extend(1).Number)
	n.begin("liars")
	n.fault("a flood of handshakes")
	done, homes := make(chan struct{}), []string{newIP(), newIP()}
	var answered atomic.Int64
	started, before := now(), n.processorMs()
	for i := range 32 {
		opening := envelope(n.id, auth(newKey(), newKey(), n.id, noise(32)))
		go repeatUntil(done, 0, func() {
			if conn, err := n.socket(homes[i%2]); err == nil {
				conn.SetDeadline(time.Now().Add(time.Second))
				conn.Write(opening)
				read, _ := conn.Read(make([]byte, 1))
				answered.Add(int64(read))
				conn.Close()
			}
		})
	}
	for range 20 {
		sleep(400)
		n.until("shares", "it serves a newcomer despite a flood of handshakes", func(status) bool {
			p := n.dial(newIP())
			return p != nil && n.askOnce(p) && p.Close() == nil
		})
	}
	close(done)
	// A quarter of a core, and at once the two seconds that each address can owe. Each handshake is charged a millisecond at least.
	allowedMs := (now()-started)/4 + int64(len(homes))*2000
	n.atMost("shares", "handshakes with two addresses", answered.Load(), allowedMs)
	n.atMost("shares", "processor time under a flood of handshakes, ms", n.processorMs()-before, allowedMs)
	stop(n)
}
