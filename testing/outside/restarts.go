package main

// Restarts that clients need not notice: held roots outlast them, and a read waits for the block that is arriving.

import (
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
)

// How long docs/reference/rpc.md lets a call wait for one of the next two blocks.
const arrivalMs = 2000

func restarts() []story {
	return append(bothWays("old-roots", slowInterval, (*trial).keepOldRoots),
		story{"check-after-crash", checkAfterCrash})
}

// prove records a read of the first account, which most blocks change and every cache has.
func (n *node) prove(c *chain, block int) (isAnswered bool) {
	r, at := read{Method: "eth_getProof", Address: address(0), Slot: slot(0, 0), Block: block}, any("latest")
	if block != latest {
		at = hexutil.Uint64(block)
	}
	sent := now()
	if r.reply = n.call(r.Method, r.Address, []hash{r.Slot}, at); r.Result != nil || r.Error != nil {
		record(event{Node: n.name, Kind: "read", Sent: sent, Chain: c.name, Read: &r})
	}
	return r.Result != nil
}

// askAtEveryRoot gives the node a block, so that it has heard of a fresh root. It then asks at each root of the window,
// as a client and as a peer, and counts those at which both are answered.
func (t *trial) askAtEveryRoot() (answered int) {
	c := t.chain
	t.confirm(0, 1)
	t.reaches(c, "recovers", "a restart")
	var p *peer
	if t.until("alive", "it takes a peer", func(status) bool { p = t.dial(newIP()); return p != nil }); p == nil {
		return 0
	}
	defer p.Close()
	for _, b := range c.all()[c.head().Number+1-retained:] {
		s := &served{Request: getAccountRange, Block: int(b.Number)}
		isServed := t.askFor(p, c, s) && !s.refused()
		if t.prove(c, s.Block) && isServed {
			answered++
		}
		for range 5 {
			t.readSome(1)
			t.index()
			t.askOnce(p)
		}
	}
	return answered
}

func (t *trial) keepOldRoots() {
	t.confirm(retained, 2)
	earlier := map[string][]byte{}
	for range 2 { // the second time, most of its roots are from before two restarts
		t.terminate()
		for _, path := range t.targets("undo.*") {
			earlier[filepath.Base(path)] = must(os.ReadFile(path))
		}
		t.losePower()
		t.start()
		answered := t.askAtEveryRoot()
		t.expect("old roots", answered == retained, "after a clean stop it answers at all of its window: %d", answered)
	}
	for _, end := range []func(){t.kill, t.losePower, t.kill} {
		t.confirm(0, 4)
		next := t.chain.extend(1)
		together(func() { t.offer(t.chain, next) }, func() { sleep(skewed(20)); end() })
		t.start()
		t.hand(t.chain, next.Number)
		t.measure("roots held after a crash", int64(t.askAtEveryRoot()))
	}
	// None of these excuses anything, since only old roots may be lost.
	for what, harm := range map[string]func(path string){
		"a bad sector in the undo log": zeroAnySector,
		"a rotten undo log":            func(path string) { rotAt(path, max(0, size(path)-4-int64(skewed(30_000)))) },
		"half an undo log":             func(path string) { check(os.Truncate(path, size(path)/2)) },
		"an older undo log":            func(path string) { check(os.WriteFile(path, earlier[filepath.Base(path)], 0o644)) },
		"a lost undo log":              remove,
	} {
		t.confirm(0, 6)
		t.terminate()
		t.fault(what)
		toEach("undo.*", harm)(t.node)
		t.start()
		t.expect("old roots", t.askAtEveryRoot() >= 2, "it holds the root that it stopped at after %s", what)
	}
	t.readAhead()
	t.verify("stored", t.chain.head().Number)
}

// readAhead asks at blocks that the node gets a moment later.
func (t *trial) readAhead() {
	c := t.chain
	for _, ahead := range []int{1, 2, 1, 2} {
		first, last := c.head().Number+1, c.extend(ahead)
		var isAnswered bool
		var arrived int64
		sent := now()
		together(func() { isAnswered = t.prove(c, int(last.Number)) }, func() { sleep(200); t.hand(c, first); arrived = now() })
		t.expect("arriving", isAnswered || arrived >= sent+arrivalMs, "a read waits for a block that is %d ahead", ahead)
	}
}

// checkAfterCrash has clients and peers wait for a node whose files a crash has left rotten, and without
// parity. All of this store is among its newest files. The node has the flag of earlier releases that skipped the wait.
func checkAfterCrash() {
	c, genesis := newChain("check-after-crash.toml", time.Hour, contracts, 0)
	server := founder(c, genesis, "check-after-crash-server", nil)
	n := newNode(c, "check-after-crash", "--background-check", "--peer", server.enode())
	n.found(genesis)
	go c.keepGrowing()
	go feed(c, server)
	n.load()
	n.losePowerWhenSynced(c, "its start")
	for range 3 {
		n.crashAtRandom()
		n.damage("a rotten log")
		for range 10 {
			n.rot("*.log")
		}
		n.start()
		n.recovers(c, "a rotten log")
		n.expect("repair", n.command("verify").Run() == nil, "no damage is left when it is synced after a crash")
	}
	n.audit(c, number(n.recovers(c, "its repairs")))
	c.halt.Lock()
	stop(n)
	stop(server)
}
