package main

// Power cuts at moments that nobody chose: while blocks are handed in, while a node starts, and all
// through a join.

import (
	"sync/atomic"
	"time"

	"larkspur/outside/rand"
)

// crashAtRandom is mostly a power cut. A kill leaves unsynced writes in the page cache, which the
// next process must not take for durable.
func (n *node) crashAtRandom() { pick(n.losePower, n.losePower, n.kill)() }

// stumble starts a node, and ends it again while it may still be opening or repairing its store.
func (n *node) stumble() {
	n.launch()
	sleep(rand.N(1 << rand.N(9)))
	n.crashAtRandom()
}

// confirmThroughPowerCuts hands blocks to a node that has no peers, so that what it holds after a
// restart can only have come from its own disk.
func confirmThroughPowerCuts(c *chain, n *node) {
	for round := range 30 {
		next := n.held() + 1
		c.await(next + 1)
		// Two callers race, so that one is told of a block that the other has just handed in.
		var confirmed atomic.Uint64
		hand := func() {
			for _, b := range c.all()[next:] {
				if !n.offer(c, b) {
					return
				}
				confirmed.Store(b.Number)
			}
		}
		together(hand, hand, func() {
			for end := now() + 1000; round%2 == 0 && confirmed.Load() == 0 && now() < end; {
				time.Sleep(50 * time.Microsecond)
			}
			if round%2 == 1 {
				time.Sleep(rand.N(20 * time.Millisecond))
			}
			n.crashAtRandom()
		})
		n.expect("commands", n.askBlock(), "`block` finds a root after a crash")
		if round%5 == 0 {
			n.stumble()
			n.audit(c, confirmed.Load())
		}
		n.start()
	}
	if n.disk.own {
		confirmOnBadDisks(c, n)
	}
	showSecondHistory(c, n)
	stop(n)
}

func confirmOnBadDisks(c *chain, n *node) {
	n.catchUpByHand(c)
	n.onStalledDisk(func() {
		n.expect("confirmed", !n.offer(c, c.await(n.held()+1)), "a disk that takes no writes confirms nothing")
	})

	n.catchUpByHand(c)
	n.onFullDisk(func() {
		n.until("says why", "it says disk_full", func(s status) bool {
			n.disk.fill()
			n.offer(c, c.await(number(s)+1))
			return s.Code == "disk_full"
		})
		n.losePower()
	})
	n.start()
}

// held waits until the node names a root, and returns its number.
func (n *node) held() uint64 {
	return number(n.until("kept", "it holds a root", func(s status) bool { return s.Number != nil }))
}

func (n *node) catchUpByHand(c *chain) {
	n.until("recovers", "it takes the blocks that it lacks", func(s status) bool {
		for _, b := range c.all()[number(s)+1:] {
			n.offer(c, b)
		}
		return s.State == "synced" && number(s) == c.head().Number
	})
}

// joinThroughPowerCuts crashes a joiner all through its download and its heal, and once more when it
// is back from a long absence. Without blocks it gets none, whatever it asks for, until it is synced.
func joinThroughPowerCuts(l *link, server *node, withBlocks bool) {
	n, c := l.joiner, l.chain
	for _, lieEvery := range []int{0, 0, 4} {
		l.relay(server, lieEvery)
	}
	l.barred[getBlocks].Store(!withBlocks)
	n.start()
	n.load()
	for round := range 8 {
		from := n.until("recovers", "it stores", func(s status) bool { return s.Stored > 0 }).Stored
		enough := from + rand.N[int64](1_200_000)
		n.until("recovers", "its download goes on", func(s status) bool { return s.Stored > enough || s.Phase != "download" })
		n.crashAtRandom()
		switch round {
		case 2:
			n.damage("rot during a join")
			n.rot("*.log")
		case 4:
			n.damage("a file lost during a join")
			remove(pick(n.files("*.log")...))
		}
		n.stumble()
		n.start()
	}
	if withBlocks {
		n.expect("heals", l.answers[getBlocks].Load() > 0, "it fetches blocks during its download")
	}
	l.crashWhileHealing("a join through power cuts")

	n.losePower()
	sleep(longOutageMs)
	n.start()
	n.expect("heals", l.crashWhileHealing("a long absence") > 0, "it heals by diffs after a long absence")
	l.barred[getBlocks].Store(false)
	n.losePowerWhenSynced(c, "healing through power cuts")
}

// crashWhileHealing crashes the joiner just after diffs have reached it, up to four times, and then lets
// it finish. It returns the number of crashes.
func (l *link) crashWhileHealing(after string) (crashes int) {
	n, head := l.joiner, l.chain.head().Number
	synced := func(s status) bool { return s.State == "synced" && number(s) > head }
	for ; crashes < 4; crashes++ {
		before := l.answers[getDiffs].Load()
		n.until("heals", "it heals after "+after, func(s status) bool { return l.answers[getDiffs].Load() > before || synced(s) })
		if l.answers[getDiffs].Load() == before {
			break
		}
		sleep(rand.N(1 << rand.N(7)))
		n.crashAtRandom()
		n.start()
	}
	n.measure("crashes while healing after "+after, int64(crashes))
	n.audit(l.chain, number(n.until("heals", "it is synced after "+after, synced)))
	return crashes
}

// confirmWhileHealing leaves a follower half healed, by keeping code from it, and then hands it the blocks
// that it missed. The power goes after each, so the next is taken only if that one was durable.
func confirmWhileHealing(l *link) {
	n, c := l.joiner, l.chain
	bar := func(barred bool) {
		l.barred[getBlocks].Store(barred)
		l.barCode(barred)
	}
	n.fault("cut")
	l.withheld.Store(true)
	sleep(longOutageMs)
	whole := n.held()
	n.losePower()
	bar(true)
	l.withheld.Store(false)
	n.start()
	n.until("heals", "it heals", func(s status) bool { return s.Phase == "heal" })
	sleep(3000)
	l.withheld.Store(true)
	halfHealed := 0
	for _, b := range c.all()[whole+1:] {
		n.losePower()
		n.askCommands() // only now, so that the cut follows the confirmation at once
		n.start()
		taken := false
		n.until("confirmed", "it takes the block after the last that it confirmed", func(status) bool {
			taken = n.offer(c, b)
			return taken
		})
		if !taken {
			break
		}
		if s, ok := n.status(); ok && s.Number == nil {
			halfHealed++
		}
	}
	n.measure("blocks confirmed while half healed", int64(halfHealed))
	n.catchUpByHand(c)
	bar(false)
	l.withheld.Store(false)
	n.losePowerWhenSynced(c, "blocks that were handed in during a heal")
}
