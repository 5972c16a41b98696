package main

// A node that has confirmed blocks which nobody else has, so that no peer can heal a loss before a client sees it.
// Each trial is made twice: with no peer, and with only a peer that lags.

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
)

// With this interval a block stays fresh for as long as any trial lasts.
const slowInterval = time.Minute

type trial struct {
	*node
	link   *link
	behind *node
	relay  *relay // to `behind`; nil while the node has no peer
}

// bothWays makes a trial's two stories.
func bothWays(name string, interval time.Duration, play func(*trial)) (stories []story) {
	for _, peers := range []string{"alone", "lagging"} {
		name := name + "-" + peers
		stories = append(stories, story{name, func() {
			c, genesis := newSlowChain(name, interval)
			t := &trial{link: newJoiner(c, name), behind: founder(c, genesis, name+"-peer", nil)}
			if t.node = t.link.joiner; peers == "lagging" {
				t.relay = t.link.oneWay(t.behind)
			}
			t.found(genesis)
			t.load()
			play(t)
			stop(t.node)
			stop(t.behind)
		}})
	}
	return stories
}

func confirmations() []story {
	damaged := func(name string, damage func(*node)) []story {
		return bothWays("damaged-"+name, slowInterval, func(t *trial) { t.confirmThenDamage(name, damage) })
	}
	return slices.Concat(
		bothWays("wrong-root", slowInterval, (*trial).refuseWrongRoot),
		bothWays("misdated", slowInterval, (*trial).offerMisdated),
		bothWays("before-parent", time.Second, (*trial).offerOlderThanParent),
		bothWays("full-disk", slowInterval, (*trial).offerOnFullDisk),
		bothWays("half-healed", slowInterval, (*trial).offerWhileHalfHealed),
		damaged("pages", func(n *node) {
			for offset := int64(20_000); offset < size(n.largestLog())/2; offset += 50_000 {
				rotAt(n.largestLog(), offset)
			}
		}),
		damaged("commit", func(n *node) { last := n.newest("*.log"); rotAt(last, size(last)-4) }),
		damaged("blocks", endOfLog.with(endOfBlocks).do),
		bothWays("damaged-index", slowInterval, func(t *trial) {
			t.makeIndex()
			t.confirmThenDamage("index", func(n *node) { n.rot("index") })
		}),
		damaged("mark", func(n *node) { n.rot("mark") }),
		damaged("validators", func(n *node) { n.rot("../validators.rlp") }),
	)
}

// hand gives a node the blocks of c from `first` to the head, each until it is confirmed or a peer has brought its root or a later one.
func (n *node) hand(c *chain, first uint64) {
	for _, b := range c.all()[first:] {
		taken := false
		n.until("recovers", "it takes a block whose parent it has", func(s status) bool {
			got := n.offerWith(patient, c, b)
			taken = got.Result != nil || s.isPast(c, b) || got.isPassed() && s.Root != nil && *s.Root == b.Root
			return taken
		})
		if !taken {
			return
		}
	}
}

// handHeaders gives a node the headers of c from `first` to the head, without their blocks.
func (n *node) handHeaders(c *chain, first uint64) {
	for page := range slices.Chunk(c.all()[first:], 64) {
		var signed []hexutil.Bytes
		for _, b := range page {
			signed = append(signed, encode(c.sign(b.header)...))
		}
		n.expect("recovers", n.call("larkspur_submitHeaders", signed).Error == nil, "it takes the headers of the blocks that it lacks")
	}
}

// takesUnconfirmed gives a node a block that it must take, but may not confirm for what it lacks.
func (n *node) takesUnconfirmed(b block, claim, lack string) {
	n.until("recovers", "it takes a block, and names the next", func(status) bool {
		got := n.offerWith(patient, n.chain, b)
		n.expect(claim, got.Result == nil, "block %d is not confirmed without %s", b.Number, lack)
		return got.Result != nil || got.Error != nil && strings.Contains(got.Error.Message, fmt.Sprint("needs block ", b.Number+1))
	})
}

// extendUnheard makes a block that the node must not confirm, since it has heard from none of its peers.
func (n *node) extendUnheard(grow func(*chain)) {
	c, last := n.chain, n.chain.head().Number
	n.until("kept", "it has the chain's last block", func(s status) bool { return number(s) == last && s.Code != "starting" })
	sleep(2) // a block that is dated no later than the node's start would pass for one of the chain's own
	grow(c)
	n.refusesUnheard(c.head())
}

// refusesUnheard gives such a node the block after its own.
func (n *node) refusesUnheard(b block) { n.refusesWith(b, "larkspur go-on") }

// refusesWith waits until the node gives one of these reasons not to confirm the block.
func (n *node) refusesWith(b block, reasons ...string) {
	var got reply
	n.until("trust", "it lacks only word from a peer to take the next block", func(status) bool {
		got = n.offerWith(patient, n.chain, b)
		return got.Result != nil || got.Error != nil && slices.ContainsFunc(reasons, func(it string) bool { return strings.Contains(got.Error.Message, it) })
	})
	n.expect("votes", got.Error != nil && got.Error.Code == -32020, "it confirms no new block before it has heard from a peer: %v", got.Error)
}

// goOnAlone ends a node that has refused that block, starts it, and gives it its operator's word to go on.
func (n *node) goOnAlone(end func()) { n.goOnFrom(n.chain.head().Number-1, end) }

func (n *node) goOnFrom(number uint64, end func()) {
	end()
	n.start()
	n.goOn(number)
}

// goOn gives the running node its operator's word.
func (n *node) goOn(number uint64) {
	n.until("votes", "it takes its operator's word", func(status) bool { return n.takesWord(number) })
}

// takesWord runs `go-on` with the ticket that the command first prints.
func (n *node) takesWord(number uint64) bool {
	args := []string{"go-on", "--from", fmt.Sprint(number)}
	asked, _ := n.command(args...).CombinedOutput()
	_, ticket, found := strings.Cut(string(asked), "--ticket ")
	return found && n.command(append(args, "--ticket", strings.TrimSpace(ticket))...).Run() == nil
}

// hearsDeafPeer tells whether the node waits for its witnesses' answers while it is connected to a peer that never gets its blocks.
func (n *node) hearsDeafPeer() bool {
	for r, server := range n.oneWayRelays.Range {
		if r := r.(*relay); !r.isDown.Load() && r.connections.Load() > 0 {
			s, ok := n.status()
			// A peer that is at the node's own block must vouch for it.
			theirs, _ := server.(*node).status()
			isElsewhere := number(theirs) != number(s)
			return ok && (s.Voting == "with_witness" || s.Voting == "no_witness" && isElsewhere)
		}
	}
	return false
}

// confirmsHead waits until the node confirms the block that it has refused.
func (n *node) confirmsHead() {
	n.until("votes", "with word from a peer or from its operator, it confirms the new block", func(status) bool {
		return n.offerWith(patient, n.chain, n.chain.head()).Result != nil
	})
}

// reaches waits until the node is synced at the head of c, or later.
func (n *node) reaches(c *chain, claim, after string) {
	before := c.await(c.head().Number - 1)
	n.until(claim, "it is synced after "+after, func(s status) bool { return s.isPast(c, before) })
}

func (s status) isPast(c *chain, b block) bool {
	blocks := c.all()
	return s.State == "synced" && number(s) > b.Number && number(s) < uint64(len(blocks)) && *s.Root == blocks[number(s)].Root
}

// confirm makes so many blocks for both nodes, and then some more for only the one on trial.
func (t *trial) confirm(shared, own int) {
	c := t.current.Load()
	first := c.head().Number + 1
	c.extend(shared)
	t.behind.hand(c, first)
	c.extend(own)
	t.hand(c, first)
}

// restart ends the node in any way, and starts it again.
func (n *node) restart() {
	pick(n.losePower, n.kill, n.terminate)()
	n.start()
}

// watch leaves the node to its clients and to its peer for long enough to go wrong, and then asks the commands.
func (t *trial) watch() (haveRoot bool) {
	if t.relay != nil && !t.relay.isDown.Load() {
		t.until("recovers", "it meets its peer", func(s status) bool { return len(s.Peers) > 0 && t.relay.hasSentHeader.Load() })
	}
	sleep(1500)
	return t.askCommands()
}

// isWhole demands that the commands and `verify` find the last confirmed block or a later one.
func (t *trial) isWhole(after string) {
	t.expect("refused", t.watch(), "the commands find a whole state after %s", after)
}

// catchUp ends a trial: the peer gets every block and one more, and the node must follow.
func (t *trial) catchUp(after string) {
	c := t.current.Load()
	t.behind.mustFollow(c, 0)
	c.extend(1)
	t.behind.hand(c, t.behind.held()+1)
	if t.relay == nil {
		t.relay = t.link.oneWay(t.behind)
		t.restart()
	}
	t.reaches(c, "recovers", after)
	t.verify("stored", c.head().Number)
}

// withWrongRoot makes a branch of one block, which the validators sign although its root is wrong.
func (c *chain) withWrongRoot(grow func(*chain)) *chain {
	wrong := c.fork(c.head().Number)
	grow(wrong)
	wrong.amend(func(h *header) { h.Root[0]++ })
	return wrong
}

func (t *trial) refuses(wrong *chain, what string) {
	t.expect("refused", t.offerWith(patient, wrong, wrong.head()).Result == nil, "%s is not confirmed", what)
	t.expect("refused", !t.link.hasAnnounced(wrong.head()), "%s is not passed on", what)
}

// doesNotBlame offers a right block, which the node may be unable to take.
func (t *trial) doesNotBlame(b block) {
	got := t.offerWith(patient, t.chain, b)
	t.expect("refused", got.Error == nil || !strings.Contains(got.Error.Message, "wrong root"), "a right block is not called wrong: %v", got.Error)
}

// mayTake offers the newest block of a branch. If the node confirms it, that is the chain from now on.
func (t *trial) mayTake(branch *chain) (isTaken bool) {
	from := t.current.Load()
	t.mayFollow(branch)
	if isTaken = t.offerWith(patient, branch, branch.head()).Result != nil; isTaken {
		from = branch
	}
	t.mustFollow(from, 0)
	return isTaken
}

func (t *trial) refuseWrongRoot() {
	t.confirm(8, 4)
	for range 2 {
		t.restart()
		wrong := t.chain.withWrongRoot((*chain).grow)
		t.refuses(wrong, "a block with a wrong root")
		t.isWhole("a wrong root")
		t.restart()
		t.refuses(wrong, "after a restart, a block with a wrong root")
		t.hand(t.chain, t.chain.extend(1).Number)
		t.askCommands()
	}
	t.catchUp("wrong roots")
}

// offerMisdated gives a block from a slow clock to a node that has restarted, and has heard no header yet.
func (t *trial) offerMisdated() {
	t.confirm(3, 0)
	t.begin("misdated")
	t.isolated(func() {
		t.restart()
		late := t.chain.fork(t.chain.head().Number)
		late.grow()
		late.amend(func(h *header) { h.TimeMs -= uint64(2 * late.freshMs()) })
		t.mayTake(late)
	})
	t.isWhole("a misdated block")
	t.restart()
	t.isWhole("a misdated block and a restart")
	if t.current.Load() == t.chain {
		t.catchUp("a misdated block")
	}
}

// offerOlderThanParent has two validators' clocks differ by less than the limit. The node comes back when the
// parent is still fresh, and the block that it confirmed no longer is.
func (t *trial) offerOlderThanParent() {
	t.begin("misdated")
	t.confirm(1, 0)
	t.chain.extend(1)
	t.chain.amend(func(h *header) { h.TimeMs += 7000 })
	t.behind.hand(t.chain, 2)
	t.hand(t.chain, 2)
	older := t.chain.fork(2)
	made := older.extend(1).madeMs
	t.mayTake(older)
	t.crashAtRandom()
	time.Sleep(time.Until(time.UnixMilli(made + older.freshMs())))
	t.start()
	t.isWhole("a block that is dated before its parent")
}

// offerOnFullDisk goes on through a handover until a block is not taken. One that is refused must not be applied.
func (t *trial) offerOnFullDisk() {
	if t.confirm(7, 1); !t.disk.own {
		return
	}
	c := t.chain
	t.onFullDisk(func() {
		for range 100 {
			t.disk.fill()
			changeOne(c)
			got := t.offerWith(patient, c, c.head())
			if got.Result != nil {
				continue
			}
			t.watch()
			if got.isRefusal() {
				s, _ := t.status()
				t.expect("refused", number(s) < c.head().Number && !t.link.hasAnnounced(c.head()), "a block is neither applied nor passed on after: %s", got.Error.Message)
			}
			break
		}
		t.crashAtRandom()
	})
	t.start()
	t.isWhole("a full disk")
	t.hand(c, c.head().Number)
	t.catchUp("a full disk")
}

// offerWhileHalfHealed stops the node in a heal toward a peer that then goes for good.
func (t *trial) offerWhileHalfHealed() {
	c, l := t.chain, t.link
	t.confirm(3, 0)
	wrong := c.withWrongRoot((*chain).grow)
	ahead := newNode(c, t.name+"-ahead")
	t.behind.command("backup", "--to", ahead.folder()).Run()
	ahead.start()
	c.extend(2 * retained)
	ahead.hand(c, 4)
	l.barCode(true)
	l.barred[getBlocks].Store(true)
	l.oneWay(ahead)
	t.restart()
	t.until("heals", "it heals", func(status) bool { return l.answers[getDiffs].Load() > 0 })
	sleep(2500) // until a checkpoint has made part of that durable
	t.crashAtRandom()
	stop(ahead)
	l.barCode(false)
	l.barred[getBlocks].Store(false)
	t.start()
	t.watch()
	t.refuses(wrong, "on a half-healed store, a block with a wrong root")
	for _, b := range c.all()[4:7] {
		t.doesNotBlame(b)
		t.askCommands()
	}
	t.restart()
	t.watch()
	t.catchUp("half a heal")
}

// confirmThenDamage harms the files of a node that is past a handover, which its peer is not.
func (t *trial) confirmThenDamage(what string, damage func(*node)) {
	c := t.chain
	t.confirm(8, 3)
	t.terminate()
	t.start()
	t.confirm(0, 1)
	t.losePower()
	t.damage("damage to the " + what)
	damage(t.node)
	t.disk.sync()
	t.askCommands()
	t.start()
	t.watch()
	t.refuses(c.withWrongRoot((*chain).grow), "after damage, a block with a wrong root")
	t.doesNotBlame(c.extend(1))
	t.askCommands()
	t.restart()
	t.watch()
	t.catchUp("damage to the " + what)
}

// makeIndex has the node repair its store, since nothing else writes an index for one so small.
func (n *node) makeIndex() {
	n.terminate()
	n.damage(lostMark.what)
	lostMark.do(n)
	n.start()
	n.until("repair", "its repair writes an index", func(s status) bool { return s.Number != nil && len(n.files("index")) > 0 })
	n.finish("repairing", statusLagMs)
}

// isolated runs a step while the node cannot reach its peer.
func (t *trial) isolated(step func()) {
	if t.relay != nil {
		t.relay.isDown.Store(true)
		defer t.relay.isDown.Store(false)
	}
	step()
}

// spreadAfterRestarts has a node confirm a block while it is cut off, and restart before it can tell anybody.
func spreadAfterRestarts() {
	c, genesis := newSlowChain("spreading", slowInterval)
	l, other := newJoiner(c, "spreading"), founder(c, genesis, "spreading-peer", nil)
	n, r := l.joiner, l.relay(other, 0)
	n.found(genesis)
	n.load()
	other.load()
	n.hand(c, c.extend(1).Number)
	other.reaches(c, "spreads", "its peer confirmed a block")
	for _, end := range []func(){n.kill, n.losePower, n.terminate} {
		r.isDown.Store(true)
		n.goOn(c.head().Number)
		n.hand(c, c.extend(4).Number-3)
		end()
		r.isDown.Store(false)
		n.start()
		other.reaches(c, "spreads", "its peer confirmed a block and restarted")
	}
	stop(n)
	stop(other)
}
