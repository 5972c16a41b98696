package main

// Nodes that say `synced` while a heal writes over their root, and one that rolls a download forward.

import (
	"os"
	"slices"
	"time"

	"larkspur/outside/rand"
)

// followRootSource has a node that heals to every root.
func followRootSource(l *link, server *node) {
	l.joiner.withSource()
	l.crashOverHeldRoots(server, 8)
}

// followWithoutBlocks has a node that trusts the validators, and heals because its peers have no blocks.
func followWithoutBlocks(l *link, server *node) {
	l.hidesBlocks = true
	l.barred[getBlocks].Store(true)
	l.crashOverHeldRoots(server, 4)
}

// crashOverHeldRoots backs a synced node up and crashes it, each time in the middle of a heal. Every
// other heal is kept from ending, by withholding code, until a checkpoint has made part of it durable.
func (l *link) crashOverHeldRoots(server *node, rounds int) {
	n, c := l.joiner, l.chain
	l.relay(server, 0)
	l.relay(server, 4)
	n.start()
	n.load()
	for round := range rounds {
		claimed := number(n.recovers(c, "a crash over a held root"))
		l.barCode(round%2 == 0)
		before := l.answers[getDiffs].Load()
		n.until("held", "it heals", func(status) bool { return l.answers[getDiffs].Load() > before })
		if round%2 == 0 {
			sleep(2200)
		} else {
			sleep(rand.N(1 << rand.N(6)))
		}
		s, _ := n.status()
		claimed = max(claimed, number(s))
		copied := n.backUp("copy")
		n.crashAtRandom()
		n.auditFolder("held", n.folder(), c, claimed)
		l.barCode(false)
		n.start()
		n.auditFolder("backup", copied, c, claimed)
		check(os.RemoveAll(copied))
		n.disk.syncFolder()
	}
	n.recovers(c, "a crash over a held root")
	stop(n)
}

func (l *link) barCode(barred bool) {
	l.barred[getPackedCode].Store(barred)
	l.barred[getCode].Store(barred)
}

func (l *link) deliveredBlocks() []delivery {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.blocks
}

// rollForwardThroughCrashes crashes a slow joiner, and sees at which block it goes on. An earlier one
// than the next was lost, and a later one leaves those between to healing.
func rollForwardThroughCrashes(l *link, server *node) {
	n := l.joiner
	l.timesBlocks = true
	l.relay(server, 0) // the only one, so that no block overtakes another
	n.start()
	n.load()
	fetches := func() []delivery {
		from := len(l.deliveredBlocks())
		n.until("rolled", "it fetches blocks", func(status) bool { return len(l.deliveredBlocks()) > from })
		return l.deliveredBlocks()[from:]
	}
	fetches()
	for _, waitMs := range []int{3000, rand.N(100), 3000, rand.N(4000)} {
		sleep(waitMs)
		if s, _ := n.status(); s.Phase != "download" {
			break
		}
		ended := now()
		n.crashAtRandom()
		had := l.deliveredBlocks()
		n.launch()
		since := fetches()
		if len(had) == 0 || len(since) == 0 {
			break
		}
		next := since[0].number
		lost := lastDelivery(had, next, ended)
		n.expect("rolled", next <= had[len(had)-1].number+1, "after block %d it goes on with %d", had[len(had)-1].number, next)
		record(event{Node: n.name, Kind: "span", Claim: "rolled", What: "age of the oldest block lost in a crash, ms",
			Sent: lost, Value: ended - lost, Limit: 2000})
	}
	n.losePowerWhenSynced(l.chain, "crashes while it rolled forward")
	n.expect("rolled", slices.ContainsFunc(l.deliveredBlocks(), func(d delivery) bool { return d.read.Load() > 0 }), "it is seen to read blocks")
	stop(n)
}

// meetLaggardAfterCrash lets a peer that is behind be the first that a crashed joiner hears from.
func meetLaggardAfterCrash() {
	c, genesis := newChain("laggard.toml", time.Hour, accounts, giant)
	c.retained = 32 // so that the blocks which it could fetch again are still to be had
	writeNetwork(c, c.file, time.Hour)
	server, laggard := founder(c, genesis, "laggard-server", nil), founder(c, genesis, "laggard", nil)
	l := newJoiner(c, "laggard-joiner", "--download-rate", "250KB")
	l.timesBlocks = true
	n, current, behind := l.joiner, l.relay(server, 0), l.oneWay(laggard)
	laggard.hand(c, c.extend(1).Number)
	go c.keepGrowing()
	go feed(c, server)
	behind.isDown.Store(true)
	n.start()
	n.load()
	fetchesPast := func(number uint64) {
		n.until("rolled", "it fetches new blocks", func(s status) bool {
			return s.Phase != "download" || slices.ContainsFunc(l.deliveredBlocks(), func(d delivery) bool { return d.number > number })
		})
	}
	fetchesPast(4)
	sleep(4000)
	ended := now()
	n.crashAtRandom()
	had := l.deliveredBlocks()
	current.isHeld.Store(true)
	behind.isDown.Store(false)
	n.start()
	n.until("rolled", "it hears of the laggard's root", func(s status) bool { return behind.hasSentHeader.Load() })
	sleep(2000)
	current.isHeld.Store(false)
	behind.isDown.Store(true)
	fetchesPast(c.head().Number)
	lost := ended
	for _, again := range l.deliveredBlocks()[len(had):] {
		lost = min(lost, lastDelivery(had, again.number, ended))
	}
	record(event{Node: n.name, Kind: "span", Claim: "rolled", What: "age of the oldest block lost beside a laggard, ms",
		Sent: lost, Value: ended - lost, Limit: 2000})
	n.losePowerWhenSynced(c, "a crash beside a laggard")
	c.halt.Lock()
	for _, n := range []*node{n, laggard, server} {
		stop(n)
	}
}

// lastDelivery is when the joiner last read a block, or `ended` if that was later or never.
func lastDelivery(had []delivery, number uint64, ended int64) int64 {
	for _, d := range slices.Backward(had) {
		if d.number == number && d.read.Load() > 0 {
			return min(d.read.Load(), ended)
		}
		if d.number == number {
			break
		}
	}
	return ended
}
