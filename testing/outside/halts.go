package main

// A small network of three nodes, whose validators misdate headers, sign two histories, and stand still for
// longer than they are trusted. It is restarted as docs/running/operating.md says.

import (
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

const briefTrust = 20 * time.Second

func haltAndRestart() {
	c, genesis := newChain("halting.toml", briefTrust, 300, 0)
	first := founder(c, genesis, "first", nil)
	nodes := []*node{first, founder(c, genesis, "second", []*node{first}), founder(c, genesis, "third", []*node{first})}
	for _, n := range nodes {
		n.load()
	}
	go c.keepGrowing()
	go feed(c, first)
	misdate(c, nodes)
	signTwice(c, nodes)

	standStill(c, nodes)
	first.fault("a second history")
	beginFor(nodes, "equivocation")
	proof := encode(c.afterRetiring(c.head().Epoch - 1))
	(&attacker{node: first}).once(headers, proof)
	restart(c, nodes, "equivocation")
	beginFor(nodes, "liars") // under the new file it proves nothing
	beginFor(nodes, "other files")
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

func beginFor(nodes []*node, cause string) {
	for _, n := range nodes {
		n.begin(cause)
	}
}

func allGoOn(c *chain, nodes []*node, claim, after string) {
	head := c.head().Number
	for _, n := range nodes {
		n.until(claim, "it is synced after "+after, func(s status) bool { return s.State == "synced" && number(s) > head })
	}
}

// misdate has the validators sign a block of next year, and headers from the future far above their
// handover, both before and after it. The first come while no root is fresh, so that there is none to prefer.
func misdate(c *chain, nodes []*node) {
	stray := func(like header) {
		for i, timeMs := range []uint64{uint64(now()) + 3_600_000, math.MaxUint64} {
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
	beginFor(nodes, "misdated")
	standStill(c, nodes)
	for _, n := range nodes {
		n.stuck("no_fresh_root")
	}
	c.aheadMs.Store(365 * 86_400_000)
	early := c.extend(1)
	c.aheadMs.Store(0)
	for _, n := range nodes {
		n.until("misdated", "it applies a block of next year", func(s status) bool { return number(s) == early.Number })
		n.expect("misdated", n.call("eth_getBalance", address(0), "latest").Result == nil, "a block of next year is not read")
	}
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
	beginFor(nodes, "equivocation")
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
	beginFor(nodes, "trust_expired")
	for _, n := range nodes {
		n.until("trust", "it says "+code, func(s status) bool { return s.State == "syncing" && s.Code == code })
		n.expect("trust", n.call("eth_getBalance", address(0), "latest").Result == nil, "it refuses reads, having said %s", code)
	}
	chosen := nodes[len(nodes)-1]
	chosen.losePower()
	beginFor(nodes, "reload")
	chosen.restartNetwork(c, c.file)
	chosen.start()
	c.halt.Unlock()
	allGoOn(c, nodes, "revived", "a restart from "+code)
	for _, n := range nodes {
		for _, cause := range []string{"reload", "trust_expired", "equivocation"} {
			n.finish(cause, noticeMs)
		}
	}
}

// restartNetwork writes the file under which new validators go on from the head of c, which the node must hold.
func (n *node) restartNetwork(c *chain, file string) {
	head := c.head()
	heirs := math.MaxUint64 - head.Number // an epoch that has not been used
	args := []string{"network", "restart", "--to", file}
	for _, address := range c.addresses(heirs) {
		args = append(args, "--validator", address.Hex())
	}
	said, err := n.command(args...).CombinedOutput()
	text, _ := os.ReadFile(filepath.Join(work, file))
	found := regexp.MustCompile(`\[epoch\]\s+number = (\d+)\s+handover = "(0x\w{64})"\s+timestamp_ms = \d+\s+restarted_from = "` + head.hash().Hex()).FindSubmatch(text)
	n.expect("revived", err == nil && found != nil, "the new file goes on from block %d: %s%s", head.Number, said, text)
	if found != nil {
		epoch := must(strconv.ParseUint(string(found[1]), 10, 64))
		c.sets.Store(epoch, c.validators(heirs))
		c.restarts.Store(head.hash(), restartedEpoch{epoch, common.HexToHash(string(found[2]))})
	}
}

func keepProofOfHeaders() {
	keepProof("proof-of-headers", func(c *chain) []any { return c.sign(c.fork(c.head().Number - 1).extend(1).header) })
}

func keepProofOfHistories() {
	keepProof("proof-of-histories", func(c *chain) []any { return c.afterRetiring(0) })
}

// keepProof shows an equivocation to a node that then restarts, and whose peer comes only afterwards.
func keepProof(name string, equivocate func(*chain) []any) {
	c, genesis := newSlowChain(name, slowInterval)
	l, first := newJoiner(c, name+"-late"), founder(c, genesis, name+"-first", nil)
	late := l.joiner
	late.found(genesis)
	nodes := []*node{first, late}
	c.extend(epochSize + 2)
	first.hand(c, 1)
	late.hand(c, 1)
	late.terminate()
	beginFor(nodes, "equivocation")
	first.fault("an equivocation")
	(&attacker{node: first}).once(headers, encode(equivocate(c)))
	first.until("twice", "it says equivocation", func(s status) bool { return s.Code == "equivocation" })
	sleep(2000) // as long as anything verified may wait to be durable
	first.restart()
	first.offer(c, c.head())
	l.relay(first, 0)
	late.start()
	for _, n := range nodes {
		n.until("twice", "it says equivocation after a restart", func(s status) bool { return s.Code == "equivocation" })
		n.expect("twice", n.call("eth_getBalance", address(0), "latest").Result == nil, "it refuses reads after a restart")
	}
	stop(first)
	stop(late)
}

// holdTheLoser gives a node that is cut off a second block for one number, at its operator's word. The chain goes on from the first,
// so the node halts until its operator gives that block up.
func holdTheLoser() {
	c, genesis := newChain("loser.toml", time.Hour, 300, 0)
	l, server := newJoiner(c, "loser"), founder(c, genesis, "loser-server", nil)
	n, r := l.joiner, l.oneWay(server)
	go c.keepGrowing()
	go feed(c, server)
	n.begin("equivocation")
	n.start()
	n.load()
	for _, meanwhile := range []func(){func() {}, n.restart} {
		n.recovers(c, "two headers for one number")
		for standStill(c, []*node{n}); (c.head().Number+1)%epochSize == 0; standStill(c, []*node{n}) { // a second handover would be a second history
			c.halt.Unlock()
			sleep(intervalMs)
		}
		r.isDown.Store(true)
		loser := c.fork(c.head().Number)
		n.mayFollow(loser)
		n.fault("a block that will lose")
		second := loser.extend(1)
		n.expect("votes", n.offerWith(patient, loser, second).Result == nil, "it confirms no new block while it is cut off")
		n.goOnFrom(second.Number-1, n.terminate)
		n.hand(loser, second.Number)
		c.extend(1)
		c.halt.Unlock()
		meanwhile()
		r.isDown.Store(false)
		n.until("twice", "it halts at its own block", func(s status) bool {
			return s.Code == "equivocation" && strings.Contains(s.Reason, second.hash().Hex()) && number(s) == second.Number
		})
		n.refuses(c, "equivocation")
		n.audit(loser, second.Number)
		n.willGiveUp(second)
		n.restart()
		allGoOn(c, []*node{n}, "twice", "its operator gave up the block that lost")
		n.mustFollow(c, 0)
	}
	c.halt.Lock()
	n.audit(c, n.held())
	stop(n)
	stop(server)
}
