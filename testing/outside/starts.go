package main

// What a node does with the folder and the file that it is started on.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io/fs"
	"maps"
	"math/bits"
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"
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

// refusesForeignFolder starts a stopped node under the files of other networks, and then on files of another format.
func (n *node) refusesForeignFolder() {
	other, _ := newSlowChain(n.name+"-other", slowInterval)
	n.refusesFolder("of another genesis", "--network", other.file)
	replaceFile(other.file, bytes.Replace(readFile(n.network), fmt.Append(nil, "id = ", networkID), []byte("id = 1"), 1))
	n.refusesFolder("of another network", "--network", other.file)
	for _, path := range n.files("*.log", "index.*", "mark.?", "blocks.*") {
		n.raiseFormat(path)
	}
	n.refusesFolder("of another format")
}

func (n *node) refusesFolder(which string, flags ...string) {
	before, cmd := contents(n.folder()), n.command(append([]string{"run"}, flags...)...)
	check(cmd.Start())
	defer time.AfterFunc(*patience, func() { cmd.Process.Kill() }).Stop()
	cmd.Wait()
	n.expect("folder", cmd.ProcessState.ExitCode() == 1, "a folder %s is refused: %v", which, cmd.ProcessState)
	n.expect("folder", maps.Equal(before, contents(n.folder())), "a folder %s is left as it was", which)
}

// contents has the hash of each file under a folder, and zero for each folder.
func contents(folder string) map[string]hash {
	found := map[string]hash{}
	filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error {
		found[path] = hash{}
		if text, err := os.ReadFile(path); err == nil {
			found[path] = keccak(text)
		}
		return nil
	})
	return found
}

// raiseFormat makes a file one of the next format. In every format, the second of its first six words is the
// format, and the last is a checksum of the others.
func (n *node) raiseFormat(path string) {
	text := must(os.ReadFile(path))
	n.expect("folder", binary.LittleEndian.Uint64(text[40:]) == checksum(text[:40]), "%s has a heading", filepath.Base(path))
	text[8]++
	binary.LittleEndian.PutUint64(text[40:], checksum(text[:40]))
	check(os.WriteFile(path, text, 0o644))
}

// checksum is XXH3-64, for an input of 33 to 64 bytes.
func checksum(input []byte) uint64 {
	secret := common.FromHex("b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f" +
		"cb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c")
	word, sum := binary.LittleEndian.Uint64, uint64(len(input))*0x9e3779b185ebca87
	for i, at := range []int{0, len(input) - 16, 16, len(input) - 32} {
		high, low := bits.Mul64(word(input[at:])^word(secret[16*i:]), word(input[at+8:])^word(secret[16*i+8:]))
		sum += high ^ low
	}
	sum = (sum ^ sum>>37) * 0x165667919e3779f9
	return sum ^ sum>>32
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
