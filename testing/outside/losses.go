package main

// What a crash, an absence and a heal of any size may cost, in networks that are made so that it can be counted exactly.

import (
	"time"

	"larkspur/outside/rand"
)

// loseNothingOld crashes joiners on a chain whose blocks only add accounts. Nothing shrinks their stores, so `crash`
// allows for nothing.
func loseNothingOld() {
	c, genesis := newChain("exact.toml", time.Hour, accounts, giant)
	server := founder(c, genesis, "exact-server", nil)
	go repeat(intervalMs, func() {
		c.make(func(d *draft) {
			for range 20 {
				d.write(hash(noise(32)), nil, nil)
			}
		})
	})
	go feed(c, server)
	crashes := func(l *link) func() {
		return func() {
			n := l.joiner
			l.relay(server, 0)
			n.start()
			n.load()
			n.until("recovers", "it stores", func(s status) bool { return s.Stored > 0 })
			for range 8 {
				sleep(rand.N(1000))
				if s, _ := n.status(); s.Phase != "download" {
					break
				}
				l.crash(n.losePower)
			}
			n.expect("durable", l.removedSince(0) == 0, "no block removed anything")
			stop(n)
		}
	}
	together(crashes(newJoiner(c, "exact", "--download-rate", "200KB")),
		crashes(newJoiner(c, "exact-plain", "--download-rate", "200KB", "--plain-snap")))
	c.halt.Lock()
	stop(server)
}

func repairWithOneLimit() {
	c, genesis := newChain("repair-once.toml", time.Hour, accounts, giant)
	server := founder(c, genesis, "repair-once-server", nil)
	go c.keepGrowing()
	go feed(c, server)
	repairOnce(newJoiner(c, "mended-once"), server)
	c.halt.Lock()
	stop(server)
}

// returnAfterAbsence keeps a follower away for three windows, in each way. It may fetch what changed, and not the state.
func returnAfterAbsence() {
	c, genesis := newChain("absence.toml", time.Hour, accounts, giant)
	l, server := newJoiner(c, "absence"), founder(c, genesis, "absence-server", nil)
	n, r := l.joiner, l.relay(server, 0)
	go c.keepGrowing()
	go feed(c, server)
	n.start()
	n.load()
	goOn := func() {
		c.halt.Lock()
		defer c.halt.Unlock()
		server.hand(c, c.extend(3*retained).Number-3*retained)
	}
	for _, away := range []func(){
		func() { n.terminate(); goOn(); n.start() },
		func() { n.losePower(); goOn(); n.start() },
		func() { r.isDown.Store(true); n.whilePaused(goOn); r.isDown.Store(false) },
	} {
		from, before := number(n.recovers(c, "an absence")), l.stateBytes()
		away()
		until := number(n.recovers(c, "an absence"))
		n.atMost("heals", "fetched after an absence, bytes", l.stateBytes()-before, int64(until-from)*bytesPerBlock)
	}
	c.halt.Lock()
	n.audit(c, n.held())
	stop(n)
	stop(server)
}

// healPastTheLimit has a follower without blocks heal across a change of more than a sixth of `--memory`, and crashes
// it before the end. Its root must be whole on its disk, whether or not it still answers at it.
func healPastTheLimit() {
	c, genesis := newSlowChain("large-heal", slowInterval)
	l, server := newJoiner(c, "large-heal"), founder(c, genesis, "large-heal-server", nil)
	n, r, w := l.joiner, l.oneWay(server), crowd{contracts: 2800, slots: 400, valueBytes: 32}
	l.hidesBlocks = true
	l.barred[getBlocks].Store(true)
	server.expectLargeBlocks()
	n.expectLargeBlocks()
	defer n.watchFolder(w.flatBytes())()
	changeOne(c)
	server.hand(c, 1)
	n.start()
	n.load()
	n.reaches(c, "recovers", "its start")

	r.isDown.Store(true)
	w.fill(c, server)
	l.allowed.Store(w.flatBytes() * 3 / 4) // so that the heal cannot end
	r.isDown.Store(false)
	n.until("heals", "it heals past the limit", func(s status) bool { return s.Stored > w.flatBytes()*2/3 })
	last, _ := n.status()
	n.measure("says syncing in a heal past the limit", map[string]int64{"syncing": 1}[last.State])
	n.backUpIfSynced()
	n.losePower()
	n.verify("held", max(1, number(last)))
	n.askCommands()
	n.stumble()
	l.allowed.Store(0)
	n.start()
	n.reaches(c, "heals", "a crash in a heal past the limit")
	n.losePower()
	n.verify("stored", c.head().Number)
	n.isRetired.Store(true)
	stop(server)
}

// flicker hands a node blocks that are about to go stale, so that it is synced for a moment again and again.
// Its follower may or may not get each in time.
func flicker() {
	c, genesis := newSlowChain("flicker", 50*time.Millisecond)
	n := founder(c, genesis, "flicker", nil)
	nodes, done := []*node{n, founder(c, genesis, "flicker-follower", []*node{n})}, make(chan struct{})
	for _, n := range nodes {
		n.load()
		go repeatUntil(done, 1, func() { n.status(); sleep(1); n.readSome(1) })
	}
	for range 100 {
		sleep(rand.N(200))
		parent := c.head()
		c.extend(1)
		c.amend(func(h *header) { h.TimeMs = max(parent.TimeMs+1, h.TimeMs-uint64(c.freshMs()-rand.N[int64](100))) })
		n.hand(c, c.head().Number)
	}
	close(done)
	for _, n := range nodes {
		stop(n)
	}
}
