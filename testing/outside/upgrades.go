package main

// A network of an older release is upgraded a node at a time, under load and while nodes of both versions join it.
// This is played only if `-older` names that release's program.

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"larkspur/outside/rand"
)

func upgrades() []story {
	if *older == "" {
		return nil
	}
	return append(upgradesAlone(), story{"upgrade", upgradeNetwork}, story{"upgrade-crowd", upgradeCrowd}, story{"upgrade-chunks", upgradeAmongChunks})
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

// upgradeAmongChunks has large blocks go round a ring in which every other node is of the older release. Each is handed to
// any node, and any other crashes meanwhile. The older ones are then upgraded.
func upgradeAmongChunks() {
	c, genesis := newSlowChain("upgrade-chunks", 4*time.Second)
	c.signsChunks, c.keepsOldBlocks = isEven, true
	nodes := make([]*node, 6)
	for i := range nodes {
		if nodes[i] = newNode(c, fmt.Sprint("upgrade-chunks-", i), "--serving-rate", "2MB"); i%2 == 1 {
			nodes[i].useOlder()
		}
		nodes[i].id = nodes[i].keyOfFolder()
	}
	r := newRing(nodes)
	for i, n := range nodes {
		n.found(genesis)
		if n.load(); i%2 == 0 {
			n.loadLark2()
		}
	}
	for round := range 4 * epochSize {
		c.rewriteSlots(pick(520, 4500, 15_000))
		pick(nodes...).hand(c, c.head().Number)
		sleep(rand.N(1 << rand.N(10)))
		if n := nodes[round%len(nodes)]; round >= 3*epochSize && n.isOlder.Load() {
			n.crashAtRandom()
			n.upgrade()
			n.start()
		} else {
			r.restart(pick(nodes...))
		}
		r.reaches(c)
	}
	r.closes()
	auditAll(c, nodes)
}

// upgradesAlone leave a folder of the older release in some condition. No peer has its last blocks when the newer one opens it.
func upgradesAlone() (stories []story) {
	for name, leave := range map[string]func(*link){
		"upgrade-read":     leaveToCommands,
		"upgrade-full":     leaveOnFullDisk,
		"upgrade-repaired": leaveRepairing,
	} {
		stories = append(stories, story{name, func() {
			t := newOlderTrial(name)
			leave(t.link)
			t.upgradeAt(t.chain.head())
			t.hand(t.chain, t.chain.extend(1).Number)
			t.keepsHead()
		}})
	}
	return append(stories, upgradeInHeal("upgrade-healing", false), upgradeInHeal("upgrade-heard", true))
}

// upgradeInHeal leaves a heal unfinished, and its only peer down. To take any block, the node needs that peer back,
// or else its operator's word and the headers that link the block to the highest one that it has saved.
func upgradeInHeal(name string, peerReturns bool) story {
	return story{name, func() {
		t := newOlderTrial(name)
		last := t.chain.head()
		t.leaveHealing()
		t.upgradeAt(last)
		if olderHasLark3() {
			// That release has saved the headers which show these blocks to be in the chain, so only a new block is a vote.
			t.hand(t.chain, last.Number+1)
			last = t.chain.head()
			t.chain.grow()
		}
		t.refusesWith(t.chain.all()[last.Number+1], "larkspur go-on", "this node is behind")
		t.until("votes", "it has written no block without word from a peer", func(s status) bool { return s.Root != nil && *s.Root == last.Root })
		if peerReturns {
			t.relay.isDown.Store(false)
		} else {
			t.goOnFrom(last.Number, t.crashAtRandom)
			t.handHeaders(t.chain, last.Number+1)
		}
		t.hand(t.chain, last.Number+1)
		t.chain.grow()
		t.confirmsHead()
		t.keepsHead()
	}}
}

// newOlderTrial has a node of the older release confirm blocks past a handover.
func newOlderTrial(name string) *trial {
	c, genesis := newSlowChain(name, slowInterval)
	t := &trial{link: newJoiner(c, name), behind: founder(c, genesis, name+"-server", nil)}
	t.node = t.link.joiner.useOlder()
	t.found(genesis)
	t.load()
	c.extend(epochSize + 2)
	t.hand(c, 1)
	return t
}

func (t *trial) upgradeAt(last block) {
	t.upgrade()
	for range 5 {
		t.stumble()
	}
	t.start()
	t.until("kept", "it has its last block after its upgrade", func(s status) bool { return number(s) == last.Number })
}

func (t *trial) keepsHead() {
	t.losePower()
	t.audit(t.chain, t.chain.head().Number)
	stop(t.node)
	stop(t.behind)
}

func leaveToCommands(l *link) {
	n := l.joiner
	// From 0.3.0 on, a folder says whether its node was given peers. This node has one for its last run alone.
	n.crashAtRandom()
	n.isOlder.Store(false)
	_, noSign := os.Stat(filepath.Join(n.folder(), "vote.larkspur-lock"))
	n.expect("votes", n.askBlock() == (noSign == nil), "`block` builds on an older folder exactly if that says that it had no peer")
	n.isOlder.Store(true)
	flags := n.flags
	l.oneWay(n).isDown.Store(true)
	n.start()
	n.flags = flags
	n.until("kept", "it has its last block", func(s status) bool { return number(s) == l.chain.head().Number })
	n.crashAtRandom()
	before := contents(n.folder())
	n.isOlder.Store(false)
	n.audit(l.chain, l.chain.head().Number)
	n.expect("votes", n.refusesToSignAfter(l.chain.head()), "`block` finds its last block, and refuses a folder that may have had peers")
	n.expect("tools", n.askForState() && n.command("db", "stats").Run() == nil, "the commands read a folder of the older release")
	n.expect("tools", maps.Equal(before, contents(n.folder())), "they leave it as it is")
}

func leaveOnFullDisk(l *link) {
	n := l.joiner
	n.crashAtRandom()
	n.onFullDisk(func() {
		n.disk.fill()
		n.upgrade()
		for _, roomBytes := range []int64{0, sectorBytes, 3 * sectorBytes, 10 * sectorBytes} {
			n.disk.leaveRoom(roomBytes)
			n.start()
			sleep(hearingMs)
			n.crashAtRandom()
		}
	})
}

func (t *trial) leaveHealing() {
	n, l, server := t.node, t.link, t.behind
	l.chain.extend(2 * retained)
	l.chain.make(func(d *draft) { d.write(keccak(address(0).Bytes()), noise(100), nil) }) // a code, without which the heal cannot end
	server.hand(l.chain, 1)
	l.barCode(true)
	l.barred[getBlocks].Store(true)
	t.relay = l.oneWay(server)
	n.restart()
	n.until("heals", "it heals", func(status) bool { return l.answers[getDiffs].Load() > 0 })
	sleep(2500) // until a checkpoint has made part of that durable
	n.crashAtRandom()
	t.relay.isDown.Store(true)
}

func leaveRepairing(l *link) {
	n := l.joiner
	n.terminate()
	n.damage(lostMark.what)
	lostMark.do(n)
	n.stumble()
}
