package main

// What an operator's own commands and log must not do to a node.

import (
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// whileExporting runs a step while `export` has begun, and nobody reads its output.
func (n *node) whileExporting(step func()) {
	export := n.command("export")
	out := must(export.StdoutPipe())
	check(export.Start())
	defer export.Wait()
	defer export.Process.Kill()
	n.fault("a slow export")
	_, err := out.Read(make([]byte, 1))
	n.expect("stored", err == nil, "export begins: %v", err)
	step()
}

// blockWithCommands begins a command at the two times when the node's store is closed.
func blockWithCommands() {
	c, genesis := newSlowChain("blocked", slowInterval)
	n := newNode(c, "blocked").ownFile()
	n.found(genesis)
	n.load()
	takesBlock := func(when string) {
		b := c.extend(1)
		n.until("unblocked", "it takes a block "+when, func(status) bool { return n.offer(c, b) })
	}
	takesBlock("at first")
	if n.disk.own {
		n.fault("disk-full")
		n.begin("disk_full")
		n.until("says why", "it says disk_full", func(s status) bool {
			if n.disk.fill(); n.offer(c, c.head()) {
				c.extend(1)
			}
			return s.Code == "disk_full"
		})
		sleep(1500)
		n.whileExporting(func() {
			n.disk.makeRoom()
			n.until("unblocked", "it goes on once there is room", func(status) bool { return n.offer(c, c.head()) })
			n.finish("disk_full", noticeMs)
			c.bootnodes = []string{n.enode()}
			writeNetwork(c, c.file, time.Hour)
			n.reload(readFile(c.file), atOnce)
			n.terminate()
		})
		n.start()
		n.hand(c, c.head().Number)
	}
	n.crashAtRandom()
	n.whileExporting(func() {
		n.start()
		takesBlock("having started during an export")
	})
	n.terminate()
	n.probeWhileLocked()
	takesBlock("once its store was unlocked")
	stop(n)
}

// probeWhileLocked starts a node that cannot open its store yet.
func (n *node) probeWhileLocked() {
	store := must(os.Open(filepath.Join(n.folder(), "state")))
	defer store.Close()
	check(unix.Flock(int(store.Fd()), unix.LOCK_EX))
	n.launch()
	n.begin("down") // `/status` waits
	for path, want := range map[string]int{"/health": 200, "/ready": 503, "/metrics": 200} {
		code := 0
		for end := now() + patience.Milliseconds(); code == 0 && now() < end; sleep(10) {
			code, _ = n.fetch(path, nil)
		}
		n.expect("unblocked", code == want, "%s is %d while it opens its store: %d", path, want, code)
	}
	check(unix.Flock(int(store.Fd()), unix.LOCK_UN))
	n.finish("down", hearingMs)
}

// blockAHandover has a validator send a block to a node that has heard of a handover, and cannot save that on its stalled disk.
func blockAHandover() {
	c, genesis := newSlowChain("stalled-handover", slowInterval)
	n := newNode(c, "stalled-handover").ownFile()
	n.found(genesis)
	for c.head().Number < epochSize-1 {
		n.hand(c, c.extend(1).Number)
	}
	handover := c.extend(1)
	if n.disk.own {
		n.onStalledDisk(func() {
			teller := n.dial(newIP())
			if n.expect("alive", teller != nil, "it takes peers"); teller == nil {
				return
			}
			defer teller.Close()
			teller.send(headers, encode(c.sign(handover.header)))
			n.until("alive", "it hears of the handover", func(s status) bool { return s.Epoch > handover.Epoch })
			r := n.offerWith(patient, c, handover)
			n.expect("alive", r.Error != nil && r.Error.Code == -32020, "a handover is undecided on a stalled disk: %v", r.Error)
		})
	}
	n.hand(c, handover.Number)
}

// blockTheLog has a node log to a file beside its data. The disk stalls, and a stranger gives it something to log.
func blockTheLog() {
	c, genesis := newSlowChain("logging", slowInterval)
	n := newNode(c, "logging")
	if n.logsOnItsDisk = true; !n.disk.own {
		return
	}
	n.found(genesis)
	n.load()
	n.hand(c, c.extend(1).Number)
	n.begin("liars")
	n.onStalledDisk(func() {
		n.fault("a malformed message")
		(&attacker{node: n}).once(getAccounts+1, []byte{0x80})
		for range 3 {
			sleep(500)
			for _, path := range []string{"/status", "/metrics", "/health", "/ready"} {
				code, _ := n.fetch(path, nil)
				if n.expect("unblocked", code != 0, "%s is answered while the log cannot be written", path); code == 0 {
					return
				}
			}
		}
	})
	n.hand(c, c.extend(1).Number)
	stop(n)
}
