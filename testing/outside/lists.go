package main

// A node that follows a root source by access lists (EIP-7928), which peers give it over eth/71 and snap/2.

import (
	"bytes"
	"crypto/ecdsa"
	"fmt"
	"maps"
	"math/big"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/p2p/rlpx"
	"github.com/ethereum/go-ethereum/rlp"

	"larkspur/outside/rand"
)

// Message ids when eth/71 and snap are shared.
const (
	ethStatus, ethGetLists  = 0x10, 0x22
	snapFirst, snapGetLists = 0x24, 0x2c
)

const forkHash = "fork"

// accessLists has the list that a header names, by the header's root.
var accessLists sync.Map

func (b block) accessList() []byte {
	found, _ := accessLists.Load(b.Root)
	list, _ := found.([]byte)
	return list
}

// growByList adds a block that a list can describe, so it wipes nothing. The list also has values that a later
// transaction replaces, and accounts and slots that are only read.
func (c *chain) growByList() {
	state, changes, codes, entries := c.open(c.head().Root), map[hash][]any{}, [][]byte{}, []any{}
	twice := func(last any) [][]any { return [][]any{{uint(1), uint(7)}, {uint(2), last}} }
	for n, i := range distinct(20, func() int { return skewed(2 * accounts) }) {
		read, none := []*big.Int{slot(i, 1<<30).Big()}, []any{}
		if n%5 == 4 {
			entries = append(entries, []any{address(i), none, read, none, none, none})
			continue
		}
		slots, written := map[hash][]byte{}, []any{}
		for _, j := range distinct(rand.N(4), func() int { return skewed(2 * slotsOf(i)) }) {
			value := pick(nil, noise(1), noise(32), noise(1+rand.N(32)))
			slots[keccak(slot(i, j).Bytes())] = value
			written = append(written, []any{slot(i, j).Big(), twice(value)})
		}
		var code []byte
		var newCode []any
		if rand.N(10) == 0 {
			code = append([]byte{0x60}, noise(rand.N(500))...)
			codes, newCode = append(codes, code), []any{[]any{uint(2), code}}
		}
		key := keccak(address(i).Bytes())
		changes[key] = c.write(state, key, false, code, slots)
		account := accountIn(state, key)
		entries = append(entries, []any{address(i), written, read, twice(account.Balance), twice(account.Nonce), newCode})
	}
	accessLists.Store(state.Hash(), c.listOf(entries))
	c.add(state, changes, codes)
}

// distinct makes so many draws, and returns those that differ, in order.
func distinct(count int, draw func() int) []int {
	drawn := map[int]bool{}
	for range count {
		drawn[draw()] = true
	}
	return slices.Sorted(maps.Keys(drawn))
}

// A lister is a peer that has every list and no state. It makes the moves `serves`, `waits`, `refuses` and `alters`.
type lister struct {
	node *node
	snap uint
	move atomic.Int32
	got  atomic.Int64 // the lists that the node has served to it
}

func (n *node) addLister(snap uint, isHonest bool) *lister {
	l, key, ip := &lister{node: n, snap: snap}, newKey(), newIP()
	if isHonest {
		honestTaps.Store(ip, true)
	}
	listener := must(net.Listen("tcp", ip+":0"))
	n.flags = append(n.flags, "--peer", fmt.Sprintf("enode://%x@%s", public(key), listener.Addr()))
	go func() {
		for {
			conn := must(listener.Accept())
			go attempt(func() { l.serve(rlpx.NewConn(conn, nil), key) })
		}
	}()
	return l
}

// serve panics when the connection ends. For each request for lists, it asks the node for some too.
func (l *lister) serve(conn *rlpx.Conn, key *ecdsa.PrivateKey) {
	defer conn.Close()
	must(conn.Handshake(key))
	must(conn.Write(0, encode(uint(5), "outside", [][]any{{"eth", uint(71)}, {"snap", l.snap}}, uint(0), public(key))))
	var asked []block // by the id of the request
	for {
		id, message, _, err := conn.Read()
		check(err)
		switch id {
		case 0:
			conn.SetSnappy(true)
			genesis := l.node.chain.all()[0].id
			must(conn.Write(ethStatus, encode(uint(71), uint(networkID), genesis, []any{forkHash, uint(0)}, uint(0), uint(0), genesis)))
		case ping:
			must(conn.Write(pong, encode()))
		case ethGetLists, snapGetLists:
			if answer := l.answer(message); answer != nil {
				must(conn.Write(id+1, answer))
			}
			blocks := l.node.someChain().all()
			b := blocks[max(0, len(blocks)-2-skewed(2*retained))]
			fields := []any{uint(len(asked)), []hash{b.id}}
			if asked = append(asked, b); id == snapGetLists {
				fields = append(fields, uint(100_000))
			}
			must(conn.Write(id, encode(fields...)))
		case ethGetLists + 1, snapGetLists + 1:
			err := attempt(func() { l.note(asked[decode[uint](fieldsOf(message)[0])], fieldsOf(fieldsOf(message)[1])) })
			l.node.expect("passes on", err == nil, "its answer is well formed: %v", err)
		case snapFirst, snapFirst + 2, snapFirst + 4, snapFirst + 6:
			must(conn.Write(id+1, refusalOf(byte(id-snapFirst+getAccountRange), message)))
		}
	}
}

func (l *lister) note(b block, lists []rlp.RawValue) {
	for _, list := range lists {
		if !bytes.Equal(list, rlp.EmptyString) {
			got, want := keccak(list), keccak(b.accessList())
			l.node.notePassed(0, passed{Message: ethGetLists, Item: &got, Asked: &want})
			l.got.Add(1)
		}
	}
}

func (l *lister) answer(request []byte) []byte {
	for l.move.Load() == waits {
		sleep(10)
	}
	move := l.move.Load()
	known := map[hash][]byte{}
	for _, c := range l.node.chains() {
		for _, b := range c.all() {
			known[b.id] = b.accessList()
		}
	}
	var lists []rlp.RawValue
	for _, id := range decode[[]hash](fieldsOf(request)[1]) {
		list := known[id]
		if list == nil || move == refuses {
			list = rlp.EmptyString
		} else if move == alters {
			list = must(rlp.EncodeToBytes(fieldsOf(list)[1:]))
		}
		lists = append(lists, list)
	}
	return encode(fieldsOf(request)[0], lists)
}

// A listFollower has three listers, the first of which forges in the end.
type listFollower struct {
	*branches
	listers []*lister
	spoil   func(entries []any) []any // if it is set, what is wrong with the next lists
}

func newListFollower(name string, branches int, isProved bool) *listFollower {
	c, genesis := newSlowChain(name, 2*time.Second)
	f := &listFollower{}
	c.namesAccessLists = true
	c.listOf = func(entries []any) []byte {
		if f.spoil != nil {
			entries = f.spoil(entries)
		}
		return encode(entries...)
	}
	f.branches = newBranches(c, genesis, name, branches, isProved)
	n := f.joiner.ownFile()
	replaceFile(n.network, fmt.Appendf(readFile(n.network), "[eth]\ngenesis = %q\nfork_hash = \"0x%x\"\n", c.all()[0].id, forkHash))
	f.listers = []*lister{n.addLister(2, false), n.addLister(1, true), n.addLister(2, true)}
	f.start()
	return f
}

func followByLists(name string, isProved bool) {
	f := newListFollower(name, 5, isProved)
	f.followThroughFaults()
	f.useProvider()
	f.healOverLists()
	f.goBackAcrossRestart()
	f.catchForger()
	f.joiner.expect("lists", slices.ContainsFunc(f.listers, func(l *lister) bool { return l.got.Load() > 0 }), "it serves lists")
	f.end()
}

// reorganiseAtRandom leaves branches at any depth, after blocks that were skipped or applied together, and around crashes.
func reorganiseAtRandom() {
	const rounds = 20
	f := newListFollower("lists-random", rounds+1, false)
	n := f.joiner
	for range rounds {
		f.allMake(pick[int32](serves, serves, refuses))
		f.goOn(2+rand.N(4), nil)
		f.settles("some blocks")
		f.allMake(serves)
		pick(n.restart, func() {}, func() {})()
		sleep(rand.N(1000))
		f.reorganise(1+rand.N(min(6, f.source.branch.Load().head().Number-2)), 1+rand.N(5))
		sleep(rand.N(400))
		pick(n.restart, func() {}, func() {})()
		f.settles("a reorganisation")
		sleep(hearingMs)
	}
	f.end()
}

func (f *listFollower) end() {
	n := f.joiner
	f.mu.Lock()
	claimed := n.held()
	n.losePower()
	n.audit(f.source.branch.Load(), claimed)
	f.stop()
}

// follows has the node catch up with no state to be had. It then gets three blocks one by one, so that it holds each.
func (f *listFollower) follows(after string) {
	f.withheld.Store(true)
	f.joiner.reaches(f.source.branch.Load(), "lists", after+", by lists alone")
	f.mu.Lock()
	defer f.mu.Unlock()
	for range 3 {
		f.grow(f.source.branch.Load(), 1)
		f.joiner.reaches(f.source.branch.Load(), "lists", "one more list")
	}
}

// goOn adds so many blocks, and does not wait for the node.
func (f *listFollower) goOn(count int, spoil func([]any) []any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.spoil = spoil
	f.grow(f.source.branch.Load(), count)
	f.spoil = nil
}

func (f *listFollower) followThroughFaults() {
	n := f.joiner
	f.follows("its join")
	for _, end := range []func(){n.kill, n.losePower, n.terminate} {
		f.goOn(1, nil)
		sleep(rand.N(300)) // it asks its source every 200 ms
		end()
		f.goOn(3, nil)
		n.start()
		f.follows("a restart")
	}
	n.whilePaused(func() { f.goOn(5, nil) })
	f.follows("a pause")
	if n.disk.own {
		n.onStalledDisk(func() { f.goOn(2, nil); sleep(hearingMs) })
		f.follows("a stalled disk")
		n.onFullDisk(func() { n.disk.fill(); f.goOn(4, nil); sleep(hearingMs) })
		f.follows("a full disk")
	}
	for _, count := range []int{1, 3} {
		f.reorganise(2, count)
		f.follows("a reorganisation")
	}
	f.reorganise(2, 2)
	sleep(rand.N(300))
	n.crashAtRandom()
	n.start()
	f.settles("a crash in a reorganisation")
}

func (f *listFollower) allMake(move int32) {
	for _, l := range f.listers {
		l.move.Store(move)
	}
}

// healOverLists has lists that nobody gives, and ones that have their header's hash and are wrong. Nobody may be blamed.
func (f *listFollower) healOverLists() {
	for what, spoil := range map[string]func([]any) []any{
		"a list that gives another root": func(entries []any) []any { return entries[1:] },
		"a list that is out of order":    func(entries []any) []any { return append(entries, entries[0]) },
		"a list that is malformed":       func(entries []any) []any { return append(entries, "text") },
		"a list that is too large":       func(entries []any) []any { return append(entries, noise(mostBlockBytes)) },
	} {
		f.joiner.fault(what)
		f.withheld.Store(false)
		f.goOn(1, spoil)
		f.settles(what)
		f.follows(what)
	}
	for what, move := range map[string]int32{"lists that nobody has": refuses, "lists that nobody sends": waits} {
		f.joiner.fault(what)
		f.withheld.Store(false)
		f.allMake(move)
		f.goOn(2, nil)
		f.settles(what)
		f.allMake(serves)
	}
}

// useProvider has a source behind a load balancer, whose refusals quote its key.
func (f *listFollower) useProvider() {
	n, s := f.joiner, f.source
	f.follows("a crash in a reorganisation")
	n.fault("a source with a late backend")
	s.hasLateBackend.Store(true)
	f.readsThrough("a late backend", func(status) bool { return s.heads.Load() > 20 })
	s.hasLateBackend.Store(false)

	n.fault("a source that fails for a moment")
	n.begin("root_source")
	n.begin("source away")
	s.isDown.Store(true)
	s.parentMs.Store(100)
	f.goOn(2, nil)
	missed := s.branch.Load().head().Number
	sleep(hearingMs)
	s.isDown.Store(false)
	n.finish("source away", 0)
	f.readsThrough("a source's return", func(s status) bool { return number(s) >= missed })
	s.parentMs.Store(0)
	n.finish("root_source", 0)

	nonce := n.callWith(patient, "eth_getTransactionCount", address(0), "pending")
	if n.chain.hasRealHashes {
		n.expect("as given", nonce.Error != nil && nonce.Error.Code == -32001, "a pending nonce that no transaction accounts for is refused: %s", nonce.Result)
	} else {
		n.expect("as given", string(nonce.Result) == fmt.Sprintf("%q", pendingNonce), "a pending nonce is the source's: %s, %v", nonce.Result, nonce.Error)
	}
	got := n.callWith(patient, "eth_sendRawTransaction", "0x02c0").Error
	n.expect("as given", got != nil && got.Code == -32000 && got.Message == "nonce too low", "a client gets only the phrase of a refusal: %v", got)
}

func (f *listFollower) readsThrough(what string, isOver func(status) bool) {
	f.joiner.until("willing", "it goes on despite "+what, func(s status) bool {
		got := f.joiner.call("eth_getBalance", address(0), "latest")
		f.joiner.expect("willing", got.Error == nil, "%s costs no read: %v", what, got.Error)
		return isOver(s)
	})
}

// goBackAcrossRestart has a common ancestor that is held, but that a heal and a restart have cut off from the head.
// Subscribers must not get it as a new head.
func (f *listFollower) goBackAcrossRestart() {
	f.follows("its heals")
	f.withheld.Store(false)
	f.mu.Lock()
	n, left := f.joiner, f.source.branch.Load()
	n.reaches(left, "recovers", "a block")
	ancestor := left.head().Number
	f.allMake(refuses)
	f.grow(left, 3)
	n.reaches(left, "recovers", "lists that nobody has")
	f.allMake(serves)
	n.terminate()
	n.start()
	f.grow(left, 1)
	n.reaches(left, "recovers", "a restart")
	sleep(hearingMs) // until its subscribers are back
	n.fault("a reorganisation")
	f.grow(left.fork(ancestor), 5)
	f.mu.Unlock()
	f.settles("a reorganisation across a restart")
}

func (f *listFollower) catchForger() {
	n := f.joiner
	n.fault("forged lists")
	n.begin("liars")
	f.allMake(waits)
	f.listers[0].move.Store(alters)
	n.until("lists", "it catches a forger of lists", func(s status) bool { return s.Lies > 0 })
	f.allMake(serves)
	f.settles("forged lists")
}
