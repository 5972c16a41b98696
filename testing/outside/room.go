package main

// Heals to a state that does not fit on the disk beside the one that the node has.

import (
	"regexp"
	"strconv"
)

// outgrow leaves a node down at block 1, or at 2 if it has confirmed that, while its only peer goes on to a large state and keeps its blocks to itself.
// It returns three quarters of that state's size, or no nodes if their disks cannot be filled.
func outgrow(name string, hasConfirmed bool) (l *link, server *node, roomBytes int64) {
	c, genesis := newSlowChain(name, slowInterval)
	l, w := newJoiner(c, name), crowd{contracts: 4400, slots: 400, valueBytes: 32}
	n := l.joiner
	if !n.disk.own {
		return nil, nil, 0
	}
	server = founder(c, genesis, name+"-server", nil)
	n.expectLargeBlocks()
	server.expectLargeBlocks()
	l.hidesBlocks = true
	l.barred[getBlocks].Store(true)
	l.oneWay(server)
	changeOne(c)
	server.hand(c, 1)
	n.start()
	n.load()
	n.reaches(c, "recovers", "its start")
	if hasConfirmed {
		changeOne(c) // it cannot confirm the block that it joined at
		n.expect("confirmed", n.offerWith(patient, c, c.head()).Result != nil, "it confirms the block after its join")
		server.hand(c, 2)
	}
	n.terminate()
	w.fill(c, server)
	return l, server, w.flatBytes() * 3 / 4
}

// waitForRoom has a node that confirmed a block. It must keep its root.
func waitForRoom() {
	l, server, roomBytes := outgrow("no-room-confirmed", true)
	if l == nil {
		return
	}
	n := l.joiner
	n.onFullDisk(func() {
		n.disk.leaveRoom(roomBytes)
		for range 2 {
			n.start()
			n.stuck("disk_full")
			n.losePower()
			n.verify("held", 2)
		}
		n.start()
		n.stuck("disk_full")
	})
	n.reaches(n.chain, "recovers", "room was made for its heal")
	n.verify("stored", n.chain.head().Number)
	stop(n)
	stop(server)
}

// giveUpRoot has a node that only followed, and so lets the heal replace its root. Its peer then goes, and the
// validators hand it the blocks since. It can check none of them against its parent, and may confirm only the next.
// For that it needs its peer back, or else its operator's word.
func giveUpRoot(name string, peerReturns bool) {
	l, server, roomBytes := outgrow(name, false)
	if l == nil {
		return
	}
	n := l.joiner
	c := n.chain
	n.onFullDisk(func() {
		n.disk.leaveRoom(roomBytes)
		n.start()
		n.stuck("disk_full")
		n.until("heals", "its heal replaces its root", func(status) bool { return n.command("verify").Run() != nil })
		n.losePower()
		server.terminate()
	})
	n.start()
	for _, b := range c.all()[2:] {
		n.takesUnconfirmed(b, "refused", "a check")
		if b.Number%6 == 0 {
			n.crashAtRandom()
			n.start()
		}
	}
	n.extendUnheard(changeOne)
	if peerReturns {
		// The peer holds the parent, and may now show that. So its answer must do, without the operator's word.
		l.hidesBlocks = false
		l.barred[getBlocks].Store(false)
		n.oneWayRelays.Clear()
		server.start()
	} else {
		n.goOnAlone(n.crashAtRandom)
	}
	n.confirmsHead()
	n.losePower()
	n.verify("stored", c.head().Number)
	n.isRetired.Store(true)
	stop(server)
}

// whileShortOfRoom runs a step once a node that has confirmed a block says that it has no room to heal.
func whileShortOfRoom(name string, step func(*node)) story {
	return story{name, func() {
		l, server, roomBytes := outgrow(name, true)
		if l == nil {
			return
		}
		n := l.joiner
		n.onFullDisk(func() {
			n.disk.leaveRoom(roomBytes)
			n.start()
			n.until("says why", "it says how much room it needs", func(s status) bool { return neededRoom.MatchString(s.Reason) })
			step(n)
		})
		n.reaches(n.chain, "recovers", "a heal that lacked room")
		n.verify("stored", n.chain.head().Number)
		stop(n)
		stop(server)
	}}
}

var neededRoom = regexp.MustCompile(`it needs ([0-9.]+) MB free`)

func giveUpConfirmedRoot(n *node) {
	n.flags = append(n.flags, "--give-up-root", "2")
	n.restart()
	n.until("heals", "its heal replaces the root that was given up", func(status) bool { return n.command("verify").Run() != nil })
}

// freeWhatItAsksFor gives it that much and no more, each time that it asks.
func freeWhatItAsksFor(n *node) {
	n.until("recovers", "it heals in the room that it asks for", func(s status) bool {
		if asked := neededRoom.FindStringSubmatch(s.Reason); asked != nil {
			n.whilePaused(func() { n.disk.leaveRoom(int64((must(strconv.ParseFloat(asked[1], 64)) + 1) * 1e6)) })
			sleep(hearingMs)
		}
		return number(s) == n.chain.head().Number
	})
}
