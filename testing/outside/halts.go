package main

// A small network of three nodes, whose validators misdate headers, sign two histories, and stand still for
// longer than they are trusted. It is restarted as docs/running/operating.md says.

import (
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"
)

const briefTrust = 20 * time.Second

func haltAndRestart() {
	c, genesis := newChain("halting.toml", briefTrust, 300, 0)
	first := founder(c, genesis, "first", nil)
	nodes := []*node{first, founder(c, genesis, "second", []*node{first}), founder(c, genesis, "third", []*node{first})}
	for _, n := range nodes {
		n.load(c)
	}
	go c.keepGrowing()
	go feed(c, first)
	misdate(c, nodes)
	signTwice(c, nodes)

	standStill(c, nodes)
	first.fault("a second history")
	proof := encode(c.afterRetiring(c.head().Epoch - 1))
	(&attacker{node: first}).once(headers, proof)
	restart(c, nodes, "equivocation")
	for _, n := range nodes {
		(&attacker{node: n}).once(headers, proof)
	}
	allGoOn(c, nodes, "revived", "the second history was shown again")

	standStill(c, nodes)
	first.fault("a halt for longer than the trust period")
	restart(c, nodes, "trust_expired")
	for _, n := range nodes {
		n.losePowerWhenSynced(c, "two restarts of its network")
	}
	standStill(c, nodes)
	for _, n := range nodes {
		stop(n)
	}
}

func allGoOn(c *chain, nodes []*node, claim, after string) {
	head := c.head().Number
	for _, n := range nodes {
		n.until(claim, "it is synced after "+after, func(s status) bool { return s.State == "synced" && number(s) > head })
	}
}

// misdate has the validators sign a block of next year, and headers with impossible times far above their
// handover, both before and after it. The first come while no root is fresh, so that there is none to prefer.
func misdate(c *chain, nodes []*node) {
	stray := func(like header) {
		for i, timeMs := range []uint64{0, uint64(now()) + 3_600_000, math.MaxUint64} {
			h := like
			h.Number, h.TimeMs, h.Next = like.Number+5000+uint64(i), timeMs, hash{}
			c.strays.Store(h.Number, true)
			for _, n := range nodes {
				n.fault("a misdated header")
				(&attacker{node: n}).once(headers, encode(c.sign(h)))
			}
		}
	}
	c.await(3)
	standStill(c, nodes)
	for _, n := range nodes {
		n.stuck("no_fresh_root")
	}
	empty := encode([]any{}, []any{})
	early := c.child(c.head().header)
	early.TimeMs, early.Block, early.Size = early.TimeMs+365*86_400_000, keccak(empty), uint64(len(empty))
	nodes[0].expect("misdated", nodes[0].submit(c.sign(early), empty).Result == nil, "a block of next year is refused")
	stray(c.head().header)
	c.halt.Unlock()
	allGoOn(c, nodes, "misdated", "misdated headers")

	nodes[1].crashAtRandom()
	nodes[1].start()
	handover := c.await(epochSize).header
	allGoOn(c, nodes, "misdated", "misdated headers and then a handover")
	stray(handover)
	allGoOn(c, nodes, "misdated", "a handover and then misdated headers")
}

// signTwice has the validators sign a second header for the newest number, and then go on from the first.
func signTwice(c *chain, nodes []*node) {
	for c.halt.Lock(); c.head().Next != (hash{}); c.halt.Lock() { // a second handover would be a second history
		c.halt.Unlock()
		sleep(intervalMs)
	}
	other := c.head().header
	other.Root[0]++
	for _, n := range nodes {
		n.until("recovers", "it gets the last block", func(s status) bool { return number(s) == other.Number })
	}
	nodes[0].fault("two headers for one number")
	(&attacker{node: nodes[0]}).once(headers, encode(c.sign(other)))
	for _, n := range nodes {
		n.until("twice", "it has heard of both", func(s status) bool { return s.Equivocations > 0 })
		n.expect("twice", n.call("eth_getBalance", address(0), "latest").Result == nil, "it refuses reads")
	}
	c.halt.Unlock()
	allGoOn(c, nodes, "twice", "two headers for one number")
}

// standStill halts the chain, and waits until every node has its last block.
func standStill(c *chain, nodes []*node) {
	c.halt.Lock()
	for _, n := range nodes {
		n.until("recovers", "it gets the last block", func(s status) bool { return number(s) == c.head().Number })
	}
}

// restart writes a new network file from the folder of a node that has lost power. The others run on.
func restart(c *chain, nodes []*node, code string) {
	for _, n := range nodes {
		n.until("trust", "it says "+code, func(s status) bool { return s.State == "syncing" && s.Code == code })
		n.expect("trust", n.call("eth_getBalance", address(0), "latest").Result == nil, "it refuses reads, having said %s", code)
	}
	chosen, head := nodes[len(nodes)-1], c.head()
	chosen.losePower()
	heirs := math.MaxUint64 - head.Number // an epoch that has not been used
	args := []string{"network", "restart", "--to", c.file}
	for _, address := range c.addresses(heirs) {
		args = append(args, "--validator", address.Hex())
	}
	said, err := chosen.command(args...).CombinedOutput()
	text := must(os.ReadFile(filepath.Join(work, c.file)))
	found := regexp.MustCompile(`\[epoch\]\s+number = (\d+)\s+handover = "` + head.hash().Hex()).FindSubmatch(text)
	chosen.expect("revived", err == nil && found != nil, "the new file goes on from block %d: %s%s", head.Number, said, text)
	if found != nil {
		epoch := must(strconv.ParseUint(string(found[1]), 10, 64))
		c.sets.Store(epoch, c.validators(heirs))
		c.restarts.Store(head.hash(), epoch)
	}
	chosen.start()
	c.halt.Unlock()
	allGoOn(c, nodes, "revived", "a restart from "+code)
}
