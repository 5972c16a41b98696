package main

// What a node does with the folder and the file that it is started on.

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"
)

// startOnOldDisk brings a node back at a root that is still fresh, beside a peer that has gone on and is slow to serve it.
func startOnOldDisk() {
	c, genesis := newSlowChain("old-disk", slowInterval)
	l, server := newJoiner(c, "old-disk"), founder(c, genesis, "old-disk-server", nil)
	n := l.joiner
	l.relay(server, 0)
	server.hand(c, c.extend(1).Number)
	n.start()
	n.load()
	for _, end := range []func(){n.kill, n.losePower, n.terminate} {
		n.reaches(c, "recovers", "a start on an old disk")
		end()
		server.hand(c, c.extend(3).Number-2)
		l.cut.Store(true)
		n.start()
		wait, waited := n.command("status", "--wait"), make(chan struct{})
		go func() { wait.Run(); close(waited) }()
		for range 30 {
			sleep(50)
			n.expect("restarted", n.call("eth_getBalance", address(0), "latest").Result == nil, "it answers no read before it has heard of a root")
		}
		n.expect("fresh", !isClosed(waited), "`status --wait` waits while the node is syncing")
		l.cut.Store(false)
		n.until("fresh", "`status --wait` returns", func(status) bool { return isClosed(waited) })
	}
	n.reaches(c, "recovers", "a start on an old disk")
	n.initFromExport(c.head().Root)
	stop(n)
	stop(server)
	n.refusesForeignFolder()
}

func (n *node) initFromExport(root hash) {
	text, _, _ := bytes.Cut(readFile(n.network), []byte("[genesis]"))
	replaceFile(n.name+".anew.toml", text)
	load := n.commandOn(filepath.Join(n.disk.path, "anew"), "init", "-", "--network", n.name+".anew.toml")
	dump, _ := n.command("export").Output()
	load.Stdin = bytes.NewReader(dump)
	said, err := load.CombinedOutput()
	n.expect("stored", err == nil && bytes.Contains(said, []byte(root.Hex())), "init of its export gives its root: %s", said)
}

// refusesForeignFolder starts a stopped node under the file of another genesis.
func (n *node) refusesForeignFolder() {
	contents := func() map[string]hash {
		found := map[string]hash{}
		filepath.WalkDir(n.folder(), func(path string, _ fs.DirEntry, _ error) error {
			if text, err := os.ReadFile(path); err == nil {
				found[path] = keccak(text)
			}
			return nil
		})
		return found
	}
	other, _ := newSlowChain(n.name+"-other", slowInterval)
	before, cmd := contents(), n.command("run", "--network", other.file)
	check(cmd.Start())
	defer time.AfterFunc(*patience, func() { cmd.Process.Kill() }).Stop()
	cmd.Wait()
	n.expect("folder", cmd.ProcessState.ExitCode() == 1, "a folder of another genesis is refused: %v", cmd.ProcessState)
	n.expect("folder", maps.Equal(before, contents()), "a folder of another genesis is left as it was")
}

// startWithoutTrustPeriod hands a handover to a node whose file allows none.
func startWithoutTrustPeriod() {
	c, genesis := newSlowChain("no-period", slowInterval)
	replaceFile(c.file, bytes.Replace(readFile(c.file), fmt.Appendf(nil, "trust_period = \"%dms\"\n", time.Hour.Milliseconds()), nil, 1))
	n := founder(c, genesis, "no-period", nil)
	n.load()
	c.extend(epochSize - 1)
	n.hand(c, 1)
	n.restart()
	n.begin("trust_expired")
	n.offer(c, c.extend(1))
	n.expect("trust", !n.offer(c, c.extend(1)), "without a trust period it takes no block of later validators")
	stop(n)
}
