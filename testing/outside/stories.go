package main

// What happens to each node while the clients keep asking.

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Longer than freshness lasts, and than peers keep roots and blocks.
const longOutageMs = (retained + 2) * intervalMs

// The `--memory` that nodes are given.
const memoryMiB = 256

func number(s status) uint64 {
	if s.Number == nil {
		return 0
	}
	return *s.Number
}

func (n *node) stuck(code string) {
	n.until("says why", "it says "+code, func(s status) bool { return s.State == "syncing" && s.Code == code })
}

func newJoiner(c *chain, name string, flags ...string) *link {
	return &link{joiner: newNode(c, name, flags...), chain: c, seen: map[string]int{}, announced: map[hash]bool{}}
}

// joinThroughFaults strikes a joiner each time that it has stored a little more.
func joinThroughFaults(l *link, checkpointBytes int64, sound, shaky *node) {
	n, c := l.joiner, l.chain
	l.relay(sound, 0)
	l.relay(shaky, 0)
	for _, lieEvery := range []int{1, 3, 10} {
		l.relay(sound, lieEvery)
	}
	n.start()
	n.load()
	faults := []func(){
		func() { l.crash(n.losePower) },
		func() { l.crash(n.kill) },
		func() { n.pause(longOutageMs * time.Millisecond) },
		func() { n.fault("cut"); l.cut.Store(true); sleep(longOutageMs); l.cut.Store(false) },
		func() { l.crash(n.losePower) },
	}
	if n.disk.own {
		faults = append(faults, n.fillDisk)
	}
	for _, strike := range faults {
		from := n.until("recovers", "it stores", func(s status) bool { return s.Stored > 0 }).Stored
		n.until("recovers", "its download goes on", func(s status) bool { return s.Stored > from+900_000 || s.Phase != "download" })
		l.outage(checkpointBytes)
		strike()
	}
	n.until("recovers", "its download ends", func(s status) bool { return s.Phase != "download" })
	l.outage(checkpointBytes)
	n.losePower()
	n.start()
	n.losePowerWhenSynced(c, "a join through faults")
}

// crash measures how far back a restart takes the joiner, and how soon it downloads again.
func (l *link) crash(end func()) {
	n := l.joiner
	var past []event
	for until := now() + 3000; now() < until; sleep(20) {
		if s, ok := n.status(); ok {
			past = append(past, event{Got: now(), Value: s.Stored})
		}
	}
	ended := now()
	end()
	l.cut.Store(true) // so that all that it has stored is what its disk kept
	started := now()
	n.start()
	kept := n.until("durable", "it has kept something", func(s status) bool { return s.Stored > 0 || now() > started+5000 }).Stored
	l.cut.Store(false)
	opened, lost := now(), ended
	n.measure("kept cut off after a restart by this check, ms", opened-started)
	// Blocks can shrink the store just before a range hides that, and the disk then has a figure that was
	// never seen. They may have lain unread for some seconds.
	var removed int64
	if !slices.ContainsFunc(past, func(e event) bool { return e.Value == kept }) {
		removed = l.removedSince(ended - 6000)
	}
	n.measure("allowed for what blocks removed before a crash, bytes", removed)
	// Healing can also shrink the store, so a larger figure was lost only if none since was as small.
	for _, e := range slices.Backward(past) {
		if e.Value <= kept+removed {
			break
		}
		lost = e.Got
	}
	record(event{Node: n.name, Kind: "span", Claim: "durable", What: "age of the oldest data lost in a crash, ms",
		Sent: lost, Value: ended - lost, Limit: 2000})
	n.until("resumes", "it downloads", func(s status) bool { return l.delivered.Load() > opened || s.Stored > kept })
	record(event{Node: n.name, Kind: "span", Claim: "resumes", What: "from a restart to the first range, ms",
		Sent: started, Value: now() - started, Limit: 3000})
}

func (n *node) fillDisk() {
	n.onFullDisk(func() {
		n.until("says why", "it says disk_full", func(s status) bool { n.disk.fill(); return s.Code == "disk_full" })
	})
}

// onFullDisk runs a step that fills the disk, and then makes room.
func (n *node) onFullDisk(step func()) {
	n.fault("disk-full")
	n.begin("disk_full")
	step()
	n.disk.makeRoom()
	n.finish("disk_full", noticeMs)
}

// onStalledDisk runs a step while every write blocks.
func (n *node) onStalledDisk(step func()) {
	n.fault("disk-stall")
	n.begin("disk_stalled")
	n.disk.stall()
	step()
	n.disk.thaw()
	n.finish("disk_stalled", noticeMs)
}

// losePowerWhenSynced cuts the power the moment that the node claims a root, and audits the disk.
func (n *node) losePowerWhenSynced(c *chain, after string) {
	claimed := number(n.recovers(c, after))
	n.losePower()
	n.audit(c, claimed)
	n.start()
	n.recovers(c, "a power cut")
}

// joinAmongLiars has peers that serve nothing at first, then only liars, and at last one honest peer.
func joinAmongLiars(l *link, server *node) {
	n := l.joiner
	for range 6 {
		l.relay(server, 5)
	}
	l.withheld.Store(true)
	n.start()
	n.load()
	n.stuck("not_served")
	l.withheld.Store(false)
	n.until("recovers", "it catches liars", func(s status) bool { return s.Lies >= 10 })
	n.kill()
	l.relay(server, 0)
	n.start()
	n.losePowerWhenSynced(l.chain, "a join among liars")
}

// joinAmongStallers has a third of its peers send all of each answer but its last byte, and then let go of
// those bytes together.
func joinAmongStallers(l *link, server *node) {
	n := l.joiner
	for _, lieEvery := range []int{0, 0, 0, 0, stalls, stalls} {
		l.relay(server, lieEvery)
	}
	n.start()
	n.load()
	for range 10 {
		allGoOn(l.chain, []*node{n}, "stalled", "answers whose ends were held back")
	}
	n.audit(l.chain, n.held())
	stop(n)
}

func serveThroughCrashes(c *chain, n *node) {
	n.losePowerWhenSynced(c, "its start")
	claimed := number(n.recovers(c, "its start"))
	copied := n.backUp("backup")
	n.pin(copied, claimed)
	if n.disk.own {
		n.onStalledDisk(func() { n.answerOnStalledDisk(c) })
		n.losePowerWhenSynced(c, "a stalled disk")
	}
	n.pause(longOutageMs * time.Millisecond)
	n.losePowerWhenSynced(c, "a long pause")

	n.kill()
	n.harm("rollback")
	check(os.RemoveAll(filepath.Join(n.folder(), "state")))
	err := os.Rename(filepath.Join(copied, "state"), filepath.Join(n.folder(), "state"))
	n.expect("folder", err == nil, "its backup has outlasted the power cuts: %v", err)
	n.start()
	n.losePowerWhenSynced(c, "a rollback")

	n.kill()
	n.harm("wipe")
	check(os.RemoveAll(filepath.Join(n.folder(), "state")))
	n.start()
	n.losePowerWhenSynced(c, "a wipe")
}

// answerOnStalledDisk times pings, /status and the passing on of headers while every write blocks.
func (n *node) answerOnStalledDisk(c *chain) {
	teller, hearer := n.dial(newIP()), n.dial(newIP())
	if n.expect("alive", teller != nil && hearer != nil, "it takes peers"); teller == nil || hearer == nil {
		return
	}
	defer teller.Close()
	defer hearer.Close()
	timed := func(what string, step func() bool) {
		sent := now()
		n.expect("alive", step(), "%s is answered on a stalled disk", what)
		n.measure("on a stalled disk: "+what+", ms", now()-sent)
	}
	for range 12 {
		for old := c.head().Number; c.head().Number == old; {
			sleep(1)
		}
		head := c.head().header
		timed("gossip", func() bool {
			teller.send(headers, encode(c.sign(head)))
			for {
				if message, err := hearer.await(headers); err != nil || bytes.Contains(message, head.Root[:]) {
					return err == nil
				}
			}
		})
		timed("a ping", func() bool { _, err := teller.ask(ping, encode()); return err == nil })
		timed("/status", func() bool { _, ok := n.status(); return ok })
	}
	n.stuck("disk_stalled")
}

// serveThroughDamage harms the data folder in one way after another.
func serveThroughDamage(c *chain, n *node) {
	each := func(harm func(string) error, patterns ...string) func() {
		return func() {
			for _, path := range n.targets(patterns...) {
				check(harm(path))
			}
		}
	}
	halve := func(path string) error { return os.Truncate(path, must(os.Stat(path)).Size()/2) }
	scribble := func(path string) error { return os.WriteFile(path, noise(300), 0o644) }
	n.recovers(c, "its start")
	second := n.command("run", "--listen", n.ip+":30312", "--http", n.ip+":8512")
	check(second.Start())
	defer time.AfterFunc(20*time.Second, func() { second.Process.Kill() }).Stop()
	second.Wait()
	n.expect("folder", second.ProcessState.ExitCode() == 1, "a second node on its folder is refused")
	// No check of the files follows these two: the clients' reads are what meets the damage.
	n.terminate()
	n.damage("rot with no unclean stop")
	n.rot("*.log")
	n.start()
	n.recovers(c, "rot while it was stopped")
	for range 20 {
		n.rot("*.log")
	}
	sleep(5000)
	n.recovers(c, "rot while it runs")
	for _, harm := range []struct {
		what string
		do   func()
	}{
		{"a rotten log", func() { n.rot("*.log") }},
		{"a rotten index", func() { n.rot("index.*.?") }},
		{"a rotten mark", func() { n.rot("mark.?") }},
		{"a rotten block log", func() { endOfBlocks.with(amongBlocks).do(n) }},
		{"half an index", each(halve, "index.*.?")},
		{"a lost index", each(os.Remove, "index.*.?")},
		{"half of each file of the log", each(halve, "*.log")},
		{"a lost log", each(os.Remove, "*.log")},
		{"a lost mark", each(os.Remove, "mark.?")},
		{"a lost block log", func() { lostBlocks.do(n) }},
		{"noise in the small files", each(scribble, "mark.?", "index.*.?", "reserve", "../peers.txt", "../pace.json")},
	} {
		n.kill()
		n.damage(harm.what)
		harm.do()
		n.start()
		n.audit(c, number(n.recovers(c, harm.what)))
	}
}

// goStale waits out a chain that has stopped, and replays its old headers to the node meanwhile.
func goStale(c *chain, n *node) {
	n.stuck("no_fresh_root")
	if p := n.dial(newIP()); p != nil {
		defer p.Close()
		for _, b := range c.all()[1:] {
			p.send(headers, encode(c.sign(b.header)))
		}
	}
	sleep(2 * intervalMs)
}

func stop(n *node) {
	n.terminate()
	n.isRetired.Store(true)
	n.expect("alive", !bytes.Contains(must(os.ReadFile(n.logPath())), []byte("panicked")), "its log has no panic")
}
