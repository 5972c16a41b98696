package main

// A `larkspur` process, the ways to talk to it, and the faults of its process and its folder.

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"larkspur/outside/rand"
)

type node struct {
	name, ip           string
	chain              *chain // the one that it begins on
	network            string // the name of its network file
	disk               *disk
	flags              []string
	savedPeers         []string // what `peers.txt` has at each start, if any
	isSourced          bool
	oneWayRelays       sync.Map // its keys lead to peers that hear nothing of this node's blocks
	id                 []byte
	process            atomic.Pointer[os.Process] // nil while it is meant to be down
	ended              chan struct{}
	indexMiB           int64 // the one part that `--memory` does not cover, if it is large enough to count
	exitCode           int
	logsOnItsDisk      bool
	hasHung, isRetired atomic.Bool
	isOlder            atomic.Bool // it runs the program that `-older` names

	current atomic.Pointer[chain] // the one that it must follow now
	mu      sync.Mutex
	known   []*chain
}

type status struct {
	State, Reason, Phase string
	Voting               string `json:",omitempty"`
	Code                 string `json:"reason_code"`
	Number, Head         *uint64
	Unbroken             *uint64 `json:"unbroken_from"`
	Root                 *hash
	Progress             float64
	Stored               int64 `json:"stored_bytes"`
	Accounts             int64 `json:"verified_accounts"`
	Undurable            int64 `json:"undurable_bytes"`
	IsEmpty              bool  `json:",omitempty"` // `stored_bytes` is zero, and not null
	Lies, Equivocations  int
	Pivots               int
	GivenUp              int `json:"roots_given_up"`
	Skipped              int `json:"roots_skipped_after_absence,omitempty"`
	Epoch                uint64
	KeptRoot             *uint64 `json:"kept_root_number,omitempty"`
	Peers                []struct{}
	Liars                []struct{ Addr string } `json:",omitempty"`
	Enode, Enr           string                  `json:",omitempty"`
}

func (s *status) isAt(other *status) bool {
	return number(*s) == number(*other) && s.Head != nil && other.Head != nil && *s.Head == *other.Head
}

var (
	web     = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 8}}
	patient = &http.Client{Timeout: 90 * time.Second} // for a block whose answer matters
	subnet  = freeSubnet()
	hosts   atomic.Uint32
	hasHung atomic.Bool
	named   sync.Map // every node, by its name
)

// freeSubnet takes a part of the loopback range for good, so that two checks can share a machine.
func freeSubnet() string {
	for n := 100; ; n++ {
		if claim, err := net.Listen("tcp", fmt.Sprintf("127.%d.255.1:30310", n)); err == nil || n == 255 {
			go must(claim, err).Accept()
			return fmt.Sprintf("127.%d", n)
		}
	}
}

// newIP gives each party its own address, as it would have on a real network.
func newIP() string {
	n := hosts.Add(1)
	return fmt.Sprintf("%s.%d.%d", subnet, n%250, 1+n/250%250)
}

// realNodes has the addresses of all nodes. One may name another as a liar only if their network files differ.
var realNodes sync.Map

func newNode(c *chain, name string, flags ...string) *node {
	n := &node{name: name, ip: newIP(), chain: c, network: c.file, disk: newDisk(name), flags: flags}
	named.Store(name, n)
	realNodes.Store(n.ip, true)
	n.mustFollow(c, 0)
	atExit(func() { n.isRetired.Store(true); n.disk.thaw(); n.end(syscall.SIGKILL) })
	return n
}

func (n *node) folder() string { return filepath.Join(n.disk.path, "data") }
func (n *node) addr() string   { return n.ip + ":30311" }
func (n *node) url() string    { return "http://" + n.ip + ":8511" }
func (n *node) enode() string  { return fmt.Sprintf("enode://%x@%s", n.id, n.addr()) }

func (n *node) logPath() string {
	if n.logsOnItsDisk {
		return filepath.Join(n.disk.path, "log")
	}
	return filepath.Join(work, n.name+".log")
}

func (n *node) command(args ...string) *exec.Cmd { return n.commandOn(n.folder(), args...) }

func (n *node) commandOn(folder string, args ...string) *exec.Cmd {
	path := *program
	if n.isOlder.Load() {
		path = *older
	}
	cmd := exec.Command(path, append(args, "--datadir", folder)...)
	cmd.Dir = work
	cmd.Env = append(os.Environ(), "LARKSPUR_NETWORK="+n.network, "LARKSPUR_LISTEN="+n.addr(),
		"LARKSPUR_HTTP="+n.ip+":8511", "LARKSPUR_MEMORY=256MiB", "RAYON_NUM_THREADS=2", "TOKIO_WORKER_THREADS=2")
	if !n.isOlder.Load() && !n.chain.keepsOldBlocks {
		cmd.Env = append(cmd.Env, fmt.Sprint("LARKSPUR_RETAINED_BLOCKS=", retained)) // so that a long absence ends in a heal
	}
	if n.isSourced {
		cmd.Env = append(cmd.Env, "LARKSPUR_EVM_FORK=osaka") // our source does not say which rules its calls have
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return cmd
}

// launch starts the process, and does not wait for it.
func (n *node) launch() {
	log := must(os.OpenFile(n.logPath(), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644))
	defer log.Close()
	words := append([]string{"run"}, append(n.flags, strings.Fields(*plant)...)...)
	for at, word := range words {
		// A scenario chooses who is connected, so only its bootnodes lead into discovery.
		if word == "--peer" {
			words[at+1] += "?discport=0"
		}
	}
	cmd := n.command(words...)
	cmd.Stdout, cmd.Stderr = log, log
	if n.savedPeers != nil {
		n.id = n.keyOfFolder() // a folder that has no key yet may not have that file
		check(os.WriteFile(filepath.Join(n.folder(), "peers.txt"), []byte(strings.Join(n.savedPeers, "\n")+"\n"), 0o644))
	}
	record(event{Node: n.name, Kind: "start"})
	n.finish("down", 0)
	check(cmd.Start())
	ended := make(chan struct{})
	n.ended = ended
	n.process.Store(cmd.Process)
	go func() {
		cmd.Wait()
		n.exitCode = cmd.ProcessState.ExitCode()
		untold := n.process.CompareAndSwap(cmd.Process, nil)
		close(ended)
		n.expect("alive", !untold, "it ends only when told to: %v", cmd.ProcessState)
	}()
}

func (n *node) start() {
	n.launch()
	n.until("alive", "it answers /status", func(s status) bool {
		if n.id == nil {
			n.id = idOf(s.Enode)
		}
		n.expect("identity", s.Enode == n.enode(), "it keeps its identity")
		return true
	})
}

func idOf(enode string) []byte { return common.FromHex(enode[len("enode://"):][:128]) }

func (n *node) end(signal syscall.Signal) {
	if process := n.process.Swap(nil); process != nil {
		process.Signal(signal)
		<-n.ended
	}
}

// weigh records the most memory that the process has had.
func (n *node) weigh(after string) {
	if n.process.Load() != nil {
		record(event{Node: n.name, Kind: "memory", What: after, Value: n.peakMiB(), Limit: memoryMiB + n.indexMiB})
	}
}

func (n *node) kill() {
	n.fault("kill")
	n.weigh("a process's life")
	n.begin("down")
	n.end(syscall.SIGKILL)
}

// terminate stops the node as a service manager does, and times that.
func (n *node) terminate() {
	n.weigh("a process's life")
	n.begin("down")
	sent, wasUp := now(), n.process.Load() != nil
	n.end(syscall.SIGTERM)
	record(event{Node: n.name, Kind: "span", Claim: "folder", What: "from SIGTERM to the end, ms", Sent: sent, Value: now() - sent, Limit: 5000})
	n.expect("folder", !wasUp || n.exitCode == 0, "SIGTERM ends it with status 0: %d", n.exitCode)
}

// losePower does not wait for the process to end before the disk goes, so a sync may be cut short.
func (n *node) losePower() {
	if !n.disk.own {
		n.kill()
		return
	}
	n.weigh("a process's life")
	n.begin("down")
	if process := n.process.Swap(nil); process != nil {
		process.Signal(syscall.SIGKILL)
	}
	n.disk.losePower(n.ended)
	n.fault("power-loss")
}

func (n *node) pause(length time.Duration) { n.whilePaused(func() { time.Sleep(length) }) }

func (n *node) whilePaused(step func()) {
	if process := n.process.Load(); process != nil {
		n.fault("pause")
		n.begin("pause")
		process.Signal(syscall.SIGSTOP)
		step()
		process.Signal(syscall.SIGCONT)
		n.finish("pause", 0)
	}
}

// files lists those of the store that match and are not empty.
func (n *node) files(patterns ...string) (found []string) {
	for _, pattern := range patterns {
		for _, path := range must(filepath.Glob(filepath.Join(n.folder(), "state", pattern))) {
			if info, err := os.Stat(path); err == nil && info.Size() > 0 {
				found = append(found, path)
			}
		}
	}
	return found
}

// targets are the files to be damaged. There must be one, or a file that was renamed or never written would go untested.
func (n *node) targets(patterns ...string) []string {
	paths := n.files(patterns...)
	n.expect("folder", len(paths) > 0, "its store has one of %s", patterns)
	return paths
}

// rot overwrites a few bytes of each file in place, also under a running node.
func (n *node) rot(patterns ...string) {
	for _, path := range n.targets(patterns...) {
		if info, err := os.Stat(path); err == nil {
			rotAt(path, rand.N(info.Size()))
		}
	}
}

// loseParity removes the parity of a store's file, so that harm to that file is more than the node can mend by itself.
func loseParity(path string) {
	for _, parity := range must(filepath.Glob(path + ".parity*")) {
		os.Remove(parity)
	}
}

func rotAt(path string, offset int64) {
	loseParity(path)
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		file.WriteAt(noise(4), offset)
		file.Close()
	}
}

// fetch makes one HTTP request, a POST if there is a body. The code is 0 if nothing answered.
func (n *node) fetch(path string, body []byte, header ...string) (int, []byte) {
	return n.fetchWith(web, path, body, header...)
}

func (n *node) fetchWith(client *http.Client, path string, body []byte, header ...string) (int, []byte) {
	request := must(http.NewRequest(map[bool]string{true: "GET", false: "POST"}[body == nil], n.url()+path, bytes.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	if header != nil {
		request.Header.Set(header[0], header[1])
		request.Host = request.Header.Get("Host")
	}
	sent := now()
	response, err := client.Do(request)
	var failure net.Error
	if path == "/status" && errors.As(err, &failure) && failure.Timeout() {
		record(event{Node: n.name, Kind: "status hung", Sent: sent})
	}
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil
	}
	return response.StatusCode, answer
}

type reply struct {
	Result json.RawMessage `json:",omitempty"`
	Error  *struct {
		Code    int
		Message string
	} `json:",omitempty"`
}

// isRefusal tells a block that will never take effect from one of which that is not known yet.
func (r reply) isRefusal() bool { return r.Error != nil && r.Error.Code == -32003 }

// isPassed tells a block that the node has got to or past without checking it. A validator goes on with the next.
func (r reply) isPassed() bool {
	return r.Error != nil && r.Error.Code == -32020 && strings.Contains(r.Error.Message, "already at block")
}

func request(method string, params ...any) []byte { return numberedRequest(1, method, params...) }

func numberedRequest(id int, method string, params ...any) []byte {
	return must(json.Marshal(map[string]any{"jsonrpc": "2.0", "id": id, "method": method, "params": params}))
}

func (n *node) call(method string, params ...any) reply { return n.callWith(web, method, params...) }

func (n *node) callWith(client *http.Client, method string, params ...any) (r reply) {
	_, answer := n.fetchWith(client, "/", request(method, params...))
	json.Unmarshal(answer, &r)
	return r
}

// status asks, and records the answer.
func (n *node) status() (s status, ok bool) {
	sent := now()
	code, answer := n.fetch("/status", nil)
	if code != 200 || json.Unmarshal(answer, &s) != nil {
		return s, false
	}
	s.IsEmpty = bytes.Contains(answer, []byte(`"stored_bytes":0,`))
	short := s
	short.Enode, short.Enr = "", ""
	record(event{Node: n.name, Kind: "status", Sent: sent, Status: &short})
	return s, true
}

// until waits for a status, and records a broken claim if none comes. The limit only tells a hang,
// and is short once the run has failed anyway.
func (n *node) until(claim, what string, holds func(status) bool) (last status) {
	met, patienceMs := false, patience.Milliseconds()
	if hasHung.Load() || n.hasHung.Load() {
		patienceMs = 10_000
	}
	for end := now() + patienceMs; !met && now() < end && n.process.Load() != nil; time.Sleep(20 * time.Millisecond) {
		if s, ok := n.status(); ok {
			last, met = s, holds(s)
		}
	}
	if !met {
		n.hasHung.Store(true)
		hasHung.CompareAndSwap(false, knownIssueOf(n.name, claim, what) == nil && !*strict)
	}
	n.expect(claim, met, "%s (it says: %s)", what, last.Reason)
	return last
}

// recovers waits until the node is synced at a block that is still to come.
func (n *node) recovers(c *chain, after string) status {
	head := c.head().Number
	return n.until("recovers", "it is synced after "+after, func(s status) bool { return s.State == "synced" && *s.Number > head })
}

func (n *node) socket(from string) (net.Conn, error) {
	return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}, Timeout: time.Second}).Dial("tcp", n.addr())
}

// greet connects as a new node, up to the end of the Hellos.
func (n *node) greet(from string) (*peer, error) {
	conn, err := n.socket(from)
	if err != nil {
		return nil, err
	}
	key := newKey()
	p, err := shake(conn, key, n.id, hello(key, 1))
	if err != nil {
		conn.Close()
	}
	return p, err
}

// dial is greet and a Status. It returns nil if the node cannot be reached.
func (n *node) dial(from string) *peer {
	p, err := n.greet(from)
	if err != nil {
		return nil
	}
	p.send(larkStatus, encode(uint(networkID)))
	return p
}
