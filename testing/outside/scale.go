package main

// Two failures that only show at scale: a join that outlasts a real window, and one storage tree that is most of the state.

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// outlastRealWindows has peers keep 128 roots, and two joiners download through three such windows. One takes no blocks.
func outlastRealWindows() {
	c, genesis := newChain("window.toml", time.Hour, accounts, giant)
	c.intervalMs, c.retained = 100, 128
	writeNetwork(c, c.file, time.Hour)
	server := founder(c, genesis, "window-server", nil)
	go repeat(int(c.intervalMs), func() { c.halt.Lock(); defer c.halt.Unlock(); c.grow() })
	go feed(c, server)
	join := func(name string, flags ...string) {
		l := newJoiner(c, name, append([]string{"--download-rate", "120KB"}, flags...)...)
		n := l.joiner
		l.peers(server, 3, serves)
		n.start()
		last := n.until("scale", "it stores", func(s status) bool { return s.Stored > 0 })
		for window := range 3 {
			before, end := last, c.head().Number+c.retained
			last = n.until("scale", "it downloads on, at a later pivot", func(s status) bool {
				return c.head().Number > end && (s.Pivots > before.Pivots && s.Stored > before.Stored || s.Phase != "download")
			})
			n.expect("scale", window > 0 || last.Phase == "download", "its download outlasts a window")
		}
		n.measure("pivots in three windows of 128 roots", int64(last.Pivots))
		n.losePower()
		n.flags = flags // the rest need not be slow
		n.start()
		claimed := number(n.recovers(c, "a join of many windows"))
		n.losePower()
		n.audit(c, claimed)
	}
	together(func() { join("window-rolling") }, func() { join("window-healing", "--roll-forward", "never") })
	c.halt.Lock()
	stop(server)
}

// joinAndHealGiant has fifty slow peers, of which one alone would take minutes. Then a tenth of the giant changes.
func joinAndHealGiant() {
	const slots, peerRate = 200_000, 50_000
	const giantBytes = slots * 65
	c, genesis := newSlowChain("giant", slowInterval)
	l, server := newJoiner(c, "giant"), founder(c, genesis, "giant-server", nil)
	n, account := l.joiner, keccak(address(0).Bytes())
	l.hidesBlocks = true
	server.expectLargeBlocks()
	var keys []hash
	for range 2 {
		made := crowd{valueBytes: 32}.slotsUnder(0, 15, slots/2)
		keys = slices.AppendSeq(keys, maps.Keys(made))
		c.make(func(d *draft) { d.write(account, nil, made) })
	}
	server.hand(c, 1)
	peers := l.peers(server, 50, waits)
	for _, r := range peers {
		r.bytesPerSecond.Store(peerRate)
	}
	n.start()
	n.until("scale", "it has fifty peers", func(s status) bool { return len(s.Peers) >= len(peers) })
	allMake(peers, serves)
	released := now()
	n.reaches(c, "scale", "a join of one giant")
	record(event{Node: n.name, Kind: "span", Claim: "scale", What: "a giant from fifty slow peers, ms", Sent: released,
		Value: now() - released, Limit: 1000 * giantBytes / peerRate / 10})

	// A node that wrote the ancestors of each changed leaf would write three times the giant.
	before := n.writtenBytes()
	c.make(func(d *draft) { d.write(account, nil, withValues(keys[:slots/10], 32)) })
	changed := c.head().Number
	for range 8 { // for a few blocks it would wait, and not heal
		changeOne(c)
	}
	for _, r := range peers {
		r.bytesPerSecond.Store(0)
	}
	n.whilePaused(func() { server.hand(c, changed) })
	n.reaches(c, "scale", "a change to a tenth of the giant")
	n.atMost("scale", "written in a heal, for each 100 bytes of the giant", 100*(n.writtenBytes()-before)/giantBytes, 200)
	n.losePower()
	n.audit(c, c.head().Number)
	stop(server)
}

// writtenBytes is what the process has sent to its disk, by the kernel's count.
func (n *node) writtenBytes() int64 { return n.kernelCount("io", "\nwrite_bytes:") }

// kernelCount is the number after `label` in one of the process's files under /proc.
func (n *node) kernelCount(file, label string) (count int64) {
	if process := n.process.Load(); process != nil {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", process.Pid, file))
		_, rest, _ := strings.Cut(string(text), label)
		fmt.Sscan(rest, &count)
	}
	return count
}
