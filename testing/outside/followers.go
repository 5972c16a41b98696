package main

// A node that has only followed loses its current peer, and its files are damaged. No peer can heal a loss before a
// client sees it: there is none, or only one that lags and whose root is still fresh.

import (
	"bytes"
	"os"
	"slices"

	"larkspur/outside/rand"
)

const sectorBytes = 4096

// A follower is on trial, and gets its blocks from a source that can be cut off.
type follower struct {
	*trial
	source   *node
	toSource *relay
}

type fileDamage struct {
	what string
	do   func(*node)
	// If it is set, the node must come back to its last block with what is left on its own disk.
	isRecoverable bool
}

var (
	endOfLog = fileDamage{"bad sectors at the end of the log", func(n *node) { zeroSectors(n.newest("*.log"), 0, 2) }, true}
	nearEnd  = fileDamage{"a bad sector near the end of the log", func(n *node) { zeroSectors(n.newest("*.log"), 1+rand.N[int64](2), 1) }, false}
	lostLog  = fileDamage{"the loss of the log's last file", func(n *node) { remove(n.newest("*.log")) }, false}

	// These two leave the parity as it is.
	lastSector    = fileDamage{"one bad sector at the end of the log", func(n *node) { zeroOnlySectors(n.newest("*.log"), 0, 1) }, true}
	sectorOfEvery = fileDamage{"one bad sector in each file of the log", toEach("*.log", zeroOneSector), true}

	endOfBlocks = fileDamage{"bad sectors at the end of the block log", toEach("blocks.*", func(path string) { zeroSectors(path, 0, 2) }), true}
	amongBlocks = fileDamage{"a bad sector in the block log", toEach("blocks.*", func(path string) { zeroSectors(path, 1+rand.N[int64](3), 1) }), true}
	lostBlocks  = fileDamage{"a lost block log", toEach("blocks.*", remove), true}

	badMark   = fileDamage{"a bad sector in the mark", toEach("mark.?", zeroAnySector), true}
	lostMark  = fileDamage{"a lost mark", toEach("mark.?", remove), true}
	badIndex  = fileDamage{"a bad sector in one copy of the index", toEach("index.*.a", zeroAnySector), true}
	lostIndex = fileDamage{"a lost copy of the index", toEach("index.*.a", remove), true}
)

func followers() []story {
	followed := func(name string, damages ...fileDamage) []story {
		return bothWays("follower-"+name, slowInterval, func(t *trial) { newFollower(t).endure(damages...) })
	}
	return slices.Concat(
		followed("log", endOfLog, nearEnd, lostLog),
		followed("parity", lastSector.with(lostBlocks), sectorOfEvery, sectorOfEvery.with(lostBlocks)),
		followed("blocks", endOfBlocks, endOfLog.with(amongBlocks).needsPeer(), endOfLog.with(lostBlocks).needsPeer()),
		followed("mark", badMark, endOfLog.with(badMark), endOfLog.with(lostMark)),
		bothWays("follower-index", slowInterval, func(t *trial) {
			newFollower(t).endure(badIndex, endOfLog.with(lostIndex), lostIndex)
		}),
		bothWays("follower-healed", slowInterval, func(t *trial) {
			t.link.hidesBlocks = true
			t.link.barred[getBlocks].Store(true)
			newFollower(t).endure(endOfLog.needsPeer(), nearEnd, lostLog)
		}),
		bothWays("follower-handover", slowInterval, func(t *trial) { newFollower(t).crashAfterHandovers() }),
	)
}

func (d fileDamage) with(other fileDamage) fileDamage {
	return fileDamage{d.what + " and " + other.what, func(n *node) { d.do(n); other.do(n) }, d.isRecoverable && other.isRecoverable}
}

func (d fileDamage) needsPeer() fileDamage { return fileDamage{d.what, d.do, false} }

func (n *node) newest(pattern string) string { return slices.Max(n.files(pattern)) }

func toEach(pattern string, damage func(path string)) func(*node) {
	return func(n *node) {
		for _, path := range n.targets(pattern) {
			damage(path)
		}
	}
}

// usedSectors leaves out the zeros at the end of a file, which are only room.
func usedSectors(path string) int64 {
	return int64(len(bytes.TrimRight(must(os.ReadFile(path)), "\x00"))+sectorBytes-1) / sectorBytes
}

// zeroSectors wipes `count` sectors, which end `spared` before the last that is used does, and the file's parity.
func zeroSectors(path string, spared, count int64) {
	loseParity(path)
	zeroOnlySectors(path, spared, count)
}

func zeroOnlySectors(path string, spared, count int64) {
	end := max(1, usedSectors(path)-spared)
	from, until := max(0, end-count)*sectorBytes, min(end*sectorBytes, size(path))
	file := must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	must(file.WriteAt(make([]byte, until-from), from))
}

func zeroAnySector(path string) { zeroSectors(path, rand.N(usedSectors(path)), 1) }

func zeroOneSector(path string) { zeroOnlySectors(path, rand.N(usedSectors(path)), 1) }

func newFollower(t *trial) *follower {
	f := &follower{trial: t, source: newNode(t.chain, t.name+"-source")}
	check(t.behind.command("backup", "--to", f.source.folder()).Run())
	f.source.start()
	f.toSource = t.link.oneWay(f.source)
	f.meetSource()
	return f
}

// follow gives the source so many blocks, each once the node has the one before.
func (f *follower) follow(count int, after string) {
	c := f.chain
	for range count {
		f.source.hand(c, c.extend(1).Number)
		f.until("recovers", "it is synced after "+after, func(s status) bool {
			isThere := s.State == "synced" && number(s) == c.head().Number
			// A node waits some intervals for a block before it heals, unless its peers go on.
			if !isThere && f.link.hidesBlocks && now() > c.head().madeMs+hearingMs {
				f.source.hand(c, c.extend(1).Number)
			}
			return isThere
		})
	}
}

// meetSource restarts the node, so that it dials at once.
func (f *follower) meetSource() {
	f.toSource.isDown.Store(false)
	f.restart()
}

// endure does each damage in turn. The second costs a handover.
func (f *follower) endure(damages ...fileDamage) {
	c := f.chain
	f.follow(2, "its start")
	for _, d := range damages {
		f.follow(3, "a block")
		f.behind.hand(c, f.behind.held()+1)
		f.follow(1, "a block")
		last := c.head()
		if d.isRecoverable {
			f.until("reapplies", "it keeps the block that it followed", func(status) bool { return f.hasOnDisk(last) })
			f.disk.sync()
		}
		f.crashAtRandom()
		f.toSource.isDown.Store(true)
		f.damage(d.what)
		d.do(f.node)
		f.disk.sync()
		f.askCommands()
		f.stumble()
		f.start()
		if d.isRecoverable {
			f.until("reapplies", "it has its last block after "+d.what, func(s status) bool { return number(s) == last.Number })
		}
		// A validator who lags tells even a node without peers of a fresh root.
		for _, b := range c.all()[last.Number-3 : last.Number] {
			f.offer(c, b)
		}
		f.watch()
		f.meetSource()
		f.follow(1, d.what)
		f.finish("repairing", 0) // it has read all its files since the crash
	}
	f.losePower()
	f.audit(c, c.head().Number)
	f.start()
	stop(f.source)
}

func (n *node) hasOnDisk(b block) bool {
	return slices.ContainsFunc(n.files("[^r]*"), func(path string) bool { // all but the reserve, which is large
		text, _ := os.ReadFile(path)
		return bytes.Contains(text, b.body)
	})
}

// crashAfterHandovers ends the node the moment that it says it is at a handover, or just past one. It must then take
// the next block with no help from a peer.
func (f *follower) crashAfterHandovers() {
	c := f.chain
	for round, end := range []func(){f.kill, f.kill, f.losePower, f.kill, f.losePower, f.kill} {
		f.follow(epochSize-1-int(c.head().Number%epochSize), "a crash at a handover")
		sleep(rand.N(300)) // so that no timer of the node's is in step with us
		handover := c.extend(1)
		c.extend(min(round%3, 1))
		together(func() { f.source.hand(c, handover.Number) }, func() { f.reaches(c, "recovers", "a handover"); end() })
		f.toSource.isDown.Store(true)
		f.start()
		if f.relay == nil {
			f.extendUnheard((*chain).grow)
			f.goOnAlone(end)
		} else {
			c.extend(1)
		}
		next := c.head()
		f.until("trust", "after a crash at a handover it takes the next block", func(status) bool { return f.offer(c, next) })
		f.source.hand(c, next.Number)
		f.meetSource()
	}
	stop(f.source)
}
