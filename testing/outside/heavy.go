package main

// A chain with a root every 400 ms and thousands of changes in each, and a follower whose own machine is the limit.

import (
	"sync/atomic"
	"time"

	"larkspur/outside/rand"
)

// growHeavily changes about 6,000 slots of 300 contracts. Half of those are inserts and deletions.
func (c *chain) growHeavily() {
	c.make(func(d *draft) {
		for _, i := range distinct(300, func() int { return pick(skewed(contracts), rand.N(contracts)) }) {
			slots := map[hash][]byte{}
			for range 12 + slotsOf(i)/25 {
				slots[keccak(slot(i, rand.N(slotsOf(i)*4/3)).Bytes())] = pick(nil, noise(1), noise(20), noise(32))
			}
			d.write(keccak(address(i).Bytes()), nil, slots)
		}
	})
}

// followHeavyChain has two followers in a row and two joiners. All crash again and again, and so does the node that takes the blocks.
func followHeavyChain() {
	c, genesis := newChain("heavy.toml", time.Hour, accounts, giant)
	c.intervalMs, c.retained, c.signsChunks, c.keepsOldBlocks = 400, 2*retained, isEven, true
	writeNetwork(c, c.file, time.Hour)
	maker := founder(c, genesis, "heavy-maker", nil)
	first := founder(c, genesis, "heavy-first", []*node{maker})
	nodes := []*node{maker, first, founder(c, genesis, "heavy-second", []*node{first}),
		newNode(c, "heavy-joiner", "--peer", maker.enode(), "--download-rate", "2MB"),
		newNode(c, "heavy-healer", "--peer", first.enode(), "--roll-forward", "never")}
	go repeat(int(c.intervalMs), c.growHeavily)
	go feed(c, maker)
	var plays []func()
	for _, n := range nodes {
		plays = append(plays, func() {
			if n.process.Load() == nil {
				n.start()
			}
			n.load()
			n.loadLark2()
			for c.head().Number < 120 {
				sleep(rand.N(6000))
				s, _ := n.status()
				if n.crashAtRandom(); s.State == "synced" {
					n.verify("stored", number(s))
				}
				if n != maker {
					sleep(pick(0, 0, 2000, 12_000))
				}
				n.stumble()
				n.start()
			}
			n.recovers(c, "crashes on a heavy chain")
		})
	}
	together(plays...)
	auditAll(c, nodes)
}

// followWhileSlowed makes a follower's disk, processor and link too slow in turn. It must catch up by blocks.
func followWhileSlowed() {
	c, genesis := newChain("slowed.toml", time.Hour, 300, 0)
	c.retained, c.signsChunks, c.keepsOldBlocks = 128, isEven, true
	writeNetwork(c, c.file, time.Hour)
	server, n := founder(c, genesis, "slowed-server", nil), newNode(c, "slowed", "--download-rate", "400KB")
	var asked, slots atomic.Int64
	(&tap{passes: func(from, _ *node, id byte, message []byte) []byte {
		if from == n && asksForState(id) {
			asked.Add(1)
		}
		return message
	}}).between(n, server)
	n.found(genesis)
	n.load()
	slots.Store(1500)
	go repeat(intervalMs, func() { c.rewriteSlots(int(slots.Load())) })
	go feed(c, server)
	for what, slow := range map[string]func(){
		"a stalled disk": func() { n.onStalledDisk(func() { sleep(longOutageMs) }) },
		"little processor time": func() {
			for range longOutageMs / 500 {
				n.pause(498 * time.Millisecond)
				sleep(2)
			}
		},
		"blocks of twice its link": func() { slots.Store(12_000); sleep(longOutageMs); slots.Store(1500) },
	} {
		n.recovers(c, "its start")
		asked.Store(0)
		slow()
		n.recovers(c, what)
		n.atMost("backlog", "requests for state after "+what, asked.Load(), 0)
	}
	auditAll(c, []*node{n, server})
}
