package main

// A network of an older release is upgraded a node at a time, under load and while nodes of both versions join it.
// This is played only if `-older` names that release's program.

import (
	"fmt"
	"time"
)

func upgrades() []story {
	if *older == "" {
		return nil
	}
	return []story{{"upgrade", upgradeNetwork}, {"upgrade-crowd", upgradeCrowd}}
}

func (n *node) useOlder() *node {
	n.begin("older")
	n.isOlder.Store(true)
	return n
}

// upgrade changes the program of a node that is down. The first start of the new one is cut short.
func (n *node) upgrade() {
	n.fault("upgrade")
	n.isOlder.Store(false)
	n.finish("older", 0)
	n.stumble()
}

func upgradeNetwork() {
	const checkpointBytes = 1 << 20
	c, genesis := newChain("upgrade.toml", time.Hour, accounts, giant)
	var servers []*node
	for i := range 3 {
		n := newNode(c, fmt.Sprint("upgrade-", i)).useOlder()
		for _, peer := range servers {
			n.flags = append(n.flags, "--peer", peer.enode())
		}
		n.found(genesis)
		n.load()
		servers = append(servers, n)
	}
	go c.keepGrowing()
	go feedAny(c, servers)
	join := func(name string, isOlder bool) *link {
		l := newJoiner(c, name, "--download-rate", "200KB", "--checkpoint-bytes", "1MiB")
		for _, server := range servers {
			l.relay(server, 0)
		}
		if isOlder {
			l.joiner.useOlder()
		}
		l.joiner.start()
		l.joiner.load()
		return l
	}
	old, recent, midway := join("upgrade-old", true), join("upgrade-new", false), join("upgrade-midway", true)

	together(func() {
		for i, end := range []func(*node){(*node).terminate, (*node).kill, (*node).losePower} {
			n := servers[i]
			c.await(c.head().Number + epochSize)
			end(n)
			n.upgrade()
			n.start()
			n.atMost("refetch", "accounts fetched after an upgrade", n.recovers(c, "its upgrade").Accounts, 0)
		}
	}, func() {
		n := midway.joiner
		n.until("recovers", "it is halfway", func(s status) bool { return s.Stored > 3<<20 })
		midway.withheld.Store(true) // so that no answer is on its way
		midway.crash(func() {
			n.terminate()
			midway.outage(0)
			n.upgrade()
			midway.withheld.Store(false)
		})
		n.recovers(c, "its upgrade")
		midway.outage(checkpointBytes)
	})

	nodes := append([]*node{old.joiner, recent.joiner, midway.joiner}, servers...)
	allGoOn(c, nodes, "recovers", "the upgrade of its network")
	c.halt.Lock()
	for _, n := range nodes {
		n.audit(c, n.held())
	}
	for _, n := range nodes {
		if stop(n); n != old.joiner {
			n.useOlder().refusesFolder("that the newer program has run on")
		}
	}
}

// upgradeCrowd has no relay between the versions. They find each other by a bootnode, and their blocks are large.
func upgradeCrowd() {
	c, genesis := newCrowdChain("upgrade-crowd")
	nodes := []*node{newNode(c, "upgrade-crowd-server", "--serving-rate", "1MB").useOlder().ownFile()}
	nodes[0].found(genesis)
	nodes[0].load()
	c.bootnodes = []string{nodes[0].enode()}
	writeNetwork(c, c.file, time.Hour)
	for i := range 7 {
		n := newNode(c, fmt.Sprint("upgrade-crowd-", i), "--download-rate", "300KB")
		if nodes = append(nodes, n); i < 4 {
			n.useOlder()
		} else {
			n.loadLark2()
		}
		n.start()
		n.load()
	}
	go c.keepGrowingUnevenly()
	go feed(c, nodes[0])
	for _, n := range []*node{nodes[1], nodes[0], nodes[2], nodes[3]} {
		c.await(c.head().Number + epochSize/2)
		pick(n.terminate, n.kill, n.losePower)()
		n.upgrade()
		n.start()
		n.loadLark2()
	}
	for range epochSize {
		allGoOn(c, nodes, "recovers", "the upgrade of its crowd")
	}
	auditAll(c, nodes)
}
