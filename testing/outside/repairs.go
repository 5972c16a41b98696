package main

// What damage to the store costs, in bytes that a relay sees fetched again.

import (
	"cmp"
	"os"
	"slices"

	"larkspur/outside/rand"
)

const (
	// The largest page of docs/design/store.md. The state is some seventy times that.
	pageBytes = 128 << 10
	// What healing may fetch for each block that was made meanwhile: 50 changes, at 300 bytes each.
	bytesPerBlock = 15_000
)

func size(path string) int64 { return must(os.Stat(path)).Size() }

func remove(path string) { check(os.Remove(path)) }

func (n *node) largestLog() string {
	return slices.MaxFunc(n.files("*.log"), func(a, b string) int { return cmp.Compare(size(a), size(b)) })
}

// repairInPlace harms a follower's store, crashes it during the repair, and counts what it then fetches. A quick repair
// is followed by a heal, and the crash may cost all of that. So each process is judged by itself.
func repairInPlace(l *link, server *node) {
	l.repairEachHarm(server, func(before int64) int64 { l.joiner.stumble(); return l.stateBytes() - before })
	if l.joiner.disk.own {
		followOnFullDisk(l.chain, l.joiner)
	}
}

// repairOnce has the crash come a checkpoint after the last answer, so it may cost nothing: both processes share one limit.
func repairOnce(l *link, server *node) {
	n := l.joiner
	l.repairEachHarm(server, func(before int64) int64 {
		head, enough := l.chain.head().Number, before+rand.N[int64](1<<rand.N(22))
		n.start()
		n.until("repair", "it repairs", func(s status) bool { return l.stateBytes() > enough || number(s) > head })
		l.withheld.Store(true)
		n.awaitCheckpoint()
		n.crashAtRandom()
		l.withheld.Store(false)
		return 0
	})
	stop(n)
}

// awaitCheckpoint gives a node that gets no more answers the time to make all durable, and waits until it says so.
func (n *node) awaitCheckpoint() {
	sleep(2000)
	n.until("durable", "all that it has verified is durable", func(s status) bool { return s.Undurable == 0 })
}

// repairEachHarm calls `crash` after each harm, with the bytes fetched so far. That returns how many more may be lost.
func (l *link) repairEachHarm(server *node, crash func(before int64) int64) {
	n, c := l.joiner, l.chain
	l.relay(server, 0) // the only one, so that no late request is copied to another
	n.start()
	n.load()
	n.losePowerWhenSynced(c, "its start")
	stored := n.recovers(c, "its start").Stored

	// Each harm returns the most that it may have destroyed. Four bytes can lie in two records.
	rotPage := func() int64 { rotAt(n.largestLog(), rand.N(size(n.largestLog())-4)); return 2 * pageBytes }
	lose := func(name string) func() int64 {
		return func() int64 { toEach(name, remove)(n); return 0 }
	}
	rotEnd := func() int64 {
		last := n.newest("*.log")
		rotAt(last, size(last)-4)
		return pageBytes
	}
	rotHeading := func() int64 { rotAt(n.largestLog(), rand.N[int64](44)); return pageBytes }
	loseFile := func(choose func([]string) string) func() int64 {
		return func() int64 {
			path := choose(n.files("*.log"))
			defer remove(path)
			return size(path) + pageBytes
		}
	}
	for _, harm := range []struct {
		what string
		do   func() int64
	}{
		{"a rotten page", rotPage},
		{"a rotten last commit", rotEnd},
		{"a lost index", lose("index.*.a")},
		{"a lost mark", lose("mark.?")},
		{"a rotten page and no index", func() int64 { return rotPage() + lose("index.*.a")() }},
		{"a rotten file heading", rotHeading},
		{"the loss of the newest file", loseFile(slices.Max)},
		{"the loss of the oldest file", loseFile(slices.Min)},
		{"a rotten page", rotPage},
	} {
		n.losePower()
		n.damage(harm.what)
		from, before, destroyed := c.head().Number, l.stateBytes(), harm.do()
		n.disk.sync()
		beforeCrash := crash(before)
		n.start()
		synced := n.recovers(c, harm.what)
		claimed := number(synced)
		n.expect("repair", max(synced.Stored-stored, stored-synced.Stored) < stored/10, "it says that it stores %d bytes, and said %d before", synced.Stored, stored)
		record(event{Node: n.name, Kind: "repaired", What: harm.what, Value: max(beforeCrash, l.stateBytes()-before-beforeCrash),
			Limit: destroyed + int64(claimed-from+1)*bytesPerBlock})
		n.measure("fetched after damage and before a crash, KiB", beforeCrash>>10)
		n.audit(c, claimed)
	}
}

// followOnFullDisk fills a follower's disk, and then restarts it there with a damaged store.
func followOnFullDisk(c *chain, n *node) {
	n.fillDisk()
	n.losePowerWhenSynced(c, "a full disk")

	n.kill()
	n.damage("rot on a full disk")
	n.rot("*.log")
	n.begin("disk_full")
	n.disk.fill()
	n.start()
	n.fillDisk()
	n.losePowerWhenSynced(c, "rot on a full disk")
}
