package main

// Nodes that know only a bootnode. Blocks go to any of them, and none is spared.

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"time"

	"larkspur/outside/rand"
)

func swarm() {
	c, genesis := newChain("swarm.toml", time.Hour, 3000, 2000)
	nodes := []*node{newNode(c, "swarm-0").ownFile()}
	nodes[0].found(genesis)
	c.bootnodes = []string{nodes[0].enode()}
	writeNetwork(c, c.file, time.Hour)
	for i := 1; i < 4; i++ {
		nodes = append(nodes, newNode(c, fmt.Sprint("swarm-", i)).ownFile())
		nodes[i].start()
	}
	go c.keepGrowing()
	go feedAny(c, nodes)
	var plays []func()
	for _, n := range nodes {
		n.load()
		n.recovers(c, "it found its peers")
		plays = append(plays, n.strikeInEveryWay)
	}
	together(plays...)

	stop(nodes[0])
	for _, n := range nodes[1:] {
		n.terminate()
	}
	for _, n := range nodes[1:] {
		n.start()
	}
	// They name only the bootnode, so they find each other again but cannot answer for each other's blocks.
	for _, n := range nodes[1:] {
		n.until("votes", "it does not vote without the only peer that it names", func(s status) bool { return s.Voting == "no_witness" })
	}
	nodes[1].until("votes", "it takes its operator's word", func(s status) bool { return nodes[1].takesWord(number(s)) })
	allGoOn(c, nodes[1:], "recovers", "a restart of all, without the bootnode")
	c.halt.Lock()
	for _, n := range nodes[1:] {
		n.audit(c, n.held())
		stop(n)
	}
}

// feedAny offers each block to one node after another, until one confirms it. A node that does not answer holds nothing up.
func feedAny(c *chain, nodes []*node) {
	var confirmed atomic.Uint64
	repeat(30, func() {
		if last := confirmed.Load(); last < c.head().Number {
			go func() {
				if pick(nodes...).offer(c, c.all()[last+1]) {
					confirmed.CompareAndSwap(last, last+1)
				}
			}()
		}
	})
}

// strikeInEveryWay goes through the faults in a random order. A backup begins with each, and is right if it is made.
func (n *node) strikeInEveryWay() {
	reload := func(meanwhile func(func())) {
		// A file that differs in a way that does not matter.
		again := fmt.Appendf(nil, "bootnodes = [%q, ", n.chain.bootnodes[0])
		n.reload(bytes.Replace(readFile(n.network), []byte("bootnodes = ["), again, 1), meanwhile)
	}
	faults := []func(){
		n.restart,
		func() { n.crashAtRandom(); n.stumble(); n.start() },
		func() { n.pause(time.Duration(n.chain.freshMs()+500) * time.Millisecond) },
		func() { reload(atOnce); sleep(rand.N(300)); n.restart() },
		n.giveUselessFile,
	}
	if n.disk.own {
		faults = append(faults,
			func() {
				n.onFullDisk(func() { n.disk.fill(); sleep(2000); reload(atOnce); n.disk.fill(); sleep(1000) })
			},
			func() { reload(func(signal func()) { n.onStalledDisk(func() { sleep(1000); signal(); sleep(2000) }) }) })
	}
	for _, i := range rand.Perm(len(faults)) {
		n.backUpIfSynced()
		together(faults[i], func() {
			isMade, verifies := n.askBackup(now(), work)
			n.expect("backup", verifies || !isMade, "a backup that succeeds during a fault verifies")
		})
		n.recovers(n.chain, "a fault in a swarm")
	}
}
