package main

// Crowds of joiners that pass pieces on to each other.

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
)

const fellowCheckpointBytes = 1 << 20

func sharing() []story {
	return []story{{"fellows", joinAmongFellows}, {"orphans", outliveServer}, {"found-crowd", joinInFoundCrowd}, {"bad-fellows", joinAmongBadFellows},
		{"chunks", relayAmongForgers}, {"backlog", catchUpByOldBlocks}, {"busy", overaskForPieces}, {"dials", dialInVain}}
}

func newCrowdChain(name string) (*chain, []byte) {
	c, genesis := newChain(name+".toml", time.Hour, 10_000, 20_000)
	c.signsChunks, c.keepsOldBlocks = isEven, true
	return c, genesis
}

// A party is one server and some joiners, with a tap between every two of them.
type party struct {
	chain   *chain
	server  *node
	joiners []*node
	fellows map[*node]*fellow
	leaves  int          // of the first state
	shared  atomic.Int64 // the leaves that joiners sent while they cannot have had a root
	// Of the server's state only code passes, since the taps cannot tell which has been sent.
	isOrphaned atomic.Bool

	mu       sync.Mutex
	unserved map[hash]hash // the keys of the first state that the server has sent to nobody, each with its account's
}

// A fellow counts what one joiner has been sent.
type fellow struct {
	*link
	taps   []*tap
	codes  sync.Map
	keys   map[hash]bool
	isLate bool // it has been sent nine tenths of the keys, and may soon have a root
}

func newParty(name string, count int, serverFlags ...string) (*party, []byte) {
	c, genesis := newCrowdChain(name)
	p := &party{chain: c, server: newNode(c, name+"-server", serverFlags...), fellows: map[*node]*fellow{}, unserved: map[hash]hash{}}
	for _, account := range c.descend(nodeName{Path: compact(nil), Hash: c.head().Root}, hash{}, lastKey, -1).leaves {
		p.unserved[account.key] = account.key
		if storage := decode[types.StateAccount](account.value).Root; storage != types.EmptyRootHash {
			for _, slot := range c.slotsIn(storage, -1) {
				p.unserved[slot.key] = account.key
			}
		}
	}
	p.leaves = len(p.unserved)
	p.server.found(genesis)
	for i := range count {
		f := &fellow{link: newJoiner(c, fmt.Sprint(name, "-", i), "--checkpoint-bytes", "1MiB", "--download-rate", "400KB"), keys: map[hash]bool{}}
		n := f.joiner
		n.id = n.keyOfFolder()
		n.begin("joining")
		for _, other := range append([]*node{p.server}, p.joiners...) {
			t := &tap{passes: p.count}
			t.between(n, other)
			if f.taps = append(f.taps, t); other != p.server {
				p.fellows[other].taps = append(p.fellows[other].taps, t)
			}
		}
		p.joiners, p.fellows[n] = append(p.joiners, n), f
	}
	return p, genesis
}

func (p *party) start() {
	for _, n := range p.joiners {
		n.start()
	}
	for _, n := range p.nodes() {
		n.load()
		n.loadLark2()
	}
}

func (p *party) nodes() []*node { return append(slices.Clone(p.joiners), p.server) }

func (p *party) count(from, to *node, id byte, message []byte) []byte {
	sender, f := p.fellows[from], p.fellows[to]
	if id == getPackedCode && sender != nil {
		sender.codes.Store(string(fieldsOf(message)[0]), decode[[]hash](fieldsOf(message)[1]))
	}
	if f == nil || id >= busy {
		return message
	}
	if from == p.server && p.isOrphaned.Load() && asksForState(id-1) && id-1 != getPackedCode {
		return nil
	}
	f.count(id, message, &f.codes)
	if id != getAccounts+1 && id != getStorage+1 {
		return message
	}
	got := unpack(message, id == getAccounts+1)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, leaf := range got {
		if f.keys[leaf.key] = true; sender == nil {
			delete(p.unserved, leaf.key)
		}
	}
	if sender != nil && !sender.isLate {
		p.shared.Add(int64(len(got)))
	}
	if !f.isLate && len(f.keys) > p.leaves*9/10 {
		f.isLate = true
		to.finish("joining", 0)
	}
	return message
}

// hasServedAll tells whether the server has sent every key of the first state that is still there.
func (p *party) hasServedAll() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	state := p.chain.open(p.chain.head().Root)
	for key, owner := range p.unserved {
		tree := state
		if key != owner {
			tree = p.chain.open(accountIn(state, owner).Root)
		}
		// One that was deleted and made again may have come only in a block.
		isInBlock := func(b block) bool { return bytes.Contains(b.body, key[:]) }
		if must(tree.Get(key[:])) != nil && !slices.ContainsFunc(p.chain.all(), isInBlock) {
			return false
		}
	}
	return true
}

func (p *party) awaitShare(f *fellow, percent int) {
	f.joiner.until("recovers", "its download goes on", func(status) bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return len(f.keys) >= p.leaves*percent/100
	})
}

func (f *fellow) cutOff(isCut bool) {
	for _, t := range f.taps {
		t.isDown.Store(isCut)
	}
}

// restartAlone brings a joiner back with no peer, and then with only one whose root is stale.
func (f *fellow) restartAlone(toLaggard *tap, staleFrom int64) {
	n := f.joiner
	n.crashAtRandom()
	f.cutOff(true)
	n.begin("no pivot")
	n.start()
	sleep(3000)
	time.Sleep(time.Until(time.UnixMilli(staleFrom)))
	toLaggard.isDown.Store(false)
	n.restart()
	sleep(4000)
	n.finish("no pivot", 0)
	f.cutOff(false)
}

// joinAmongFellows strikes four joiners of five, each time that one has been sent a little more.
func joinAmongFellows() {
	p, genesis := newParty("fellows", 5, "--serving-rate", "800KB")
	c, laggard := p.chain, founder(p.chain, genesis, "fellows-laggard", nil)
	toLaggard := &tap{passes: func(_, to *node, id byte, message []byte) []byte {
		if to == laggard && (id == headers || id == holding || id == haveChunks) {
			return nil
		}
		return p.count(laggard, to, id, message)
	}}
	toLaggard.isDown.Store(true)
	toLaggard.between(p.joiners[3], laggard)
	laggard.hand(c, c.extend(1).Number)
	staleFrom := now() + c.freshMs()
	go c.keepGrowingUnevenly()
	go feed(c, p.server)
	p.start()
	strike := func(i int, faults ...func(*fellow)) func() {
		return func() {
			f := p.fellows[p.joiners[i]]
			for round, fault := range faults {
				p.awaitShare(f, 35+30*round)
				f.outage(fellowCheckpointBytes)
				fault(f)
			}
			f.joiner.losePowerWhenSynced(c, "a join among fellows")
			f.outage(fellowCheckpointBytes)
		}
	}
	kill := func(f *fellow) { f.joiner.kill(); f.joiner.start() }
	losePower := func(f *fellow) { f.joiner.losePower(); f.joiner.start() }
	pause := func(f *fellow) { f.joiner.pause(longOutageMs * time.Millisecond) }
	cut := func(f *fellow) { f.joiner.fault("cut"); f.cutOff(true); sleep(3000); f.cutOff(false) }
	fill := func(f *fellow) {
		if f.joiner.disk.own {
			f.joiner.fillDisk()
		}
	}
	alone := func(f *fellow) { f.restartAlone(toLaggard, staleFrom) }
	together(strike(0, kill, losePower), strike(1, fill, kill), strike(2, losePower, pause), strike(3, cut, alone), strike(4))
	p.expectSharing()
	auditAll(c, p.nodes())
	stop(laggard)
}

func (p *party) expectSharing() {
	p.server.measure("leaves from joiners, for each 100 of the state", 100*p.shared.Load()/int64(p.leaves))
	p.server.expect("crowd", p.shared.Load() > 0, "its joiners passed leaves on")
}

// outliveServer kills the only server halfway, when nobody may finish, and again once the crowd has every key.
// Blocks come from a node that is asked for no state.
func outliveServer() {
	p, genesis := newParty("orphans", 4, "--serving-rate", "800KB")
	c, source := p.chain, founder(p.chain, genesis, "orphans-source", nil)
	onlyBlocks := &tap{passes: func(from, _ *node, id byte, message []byte) []byte {
		if asksForState(id) || id == have {
			return nil
		}
		if id == holding && from == source {
			return encode([]uint64{}, fieldsOf(message)[1])
		}
		return message
	}}
	for _, n := range p.joiners {
		onlyBlocks.between(n, source)
	}
	go c.keepGrowing()
	go feed(c, p.server)
	go feed(c, source)
	p.start()
	p.awaitShare(p.fellows[p.joiners[0]], 15)
	p.server.kill()
	sleep(3000)
	p.server.start()
	p.server.until("crowd", "it sends every key", func(status) bool { return p.hasServedAll() })
	p.isOrphaned.Store(true)
	unfinished := 0
	for _, n := range p.joiners {
		if s, _ := n.status(); s.Number == nil {
			unfinished++
		}
	}
	p.server.measure("joiners without a root when their server died", int64(unfinished))
	p.server.expect("crowd", unfinished > 0, "a joiner is still without a root when its server has sent every key")
	sleep(2000) // or what lies in the joiners' sockets would be lost
	p.server.kill()
	allGoOn(c, p.joiners, "crowd", "its server died")
	p.expectSharing()
	p.server.isRetired.Store(true)
	auditAll(c, append(p.joiners, source))
}

// joinInFoundCrowd has joiners that know only a bootnode, which has fewer slots than there are of them.
func joinInFoundCrowd() {
	c, genesis := newCrowdChain("found-crowd")
	server := newNode(c, "found-crowd-server", "--serving-rate", "1MB", "--max-peers", "4").ownFile()
	server.found(genesis)
	c.bootnodes = []string{server.enode()}
	writeNetwork(c, c.file, time.Hour)
	go c.keepGrowingUnevenly()
	go feed(c, server)
	nodes := []*node{server}
	var joins []func()
	for i := range 6 {
		n := newNode(c, fmt.Sprint("found-crowd-", i), "--download-rate", "500KB")
		nodes = append(nodes, n)
		joins = append(joins, func() {
			n.start()
			n.load()
			n.loadLark2()
			if i%2 == 0 {
				n.until("crowd", "it stores", func(s status) bool { return s.Stored > int64(1+i)<<19 })
				n.restart()
			}
			n.losePowerWhenSynced(c, "a join in a crowd that it found")
		})
	}
	together(joins...)
	auditAll(c, nodes)
}
