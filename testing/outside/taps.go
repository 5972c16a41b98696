package main

// Connections of lark/2: taps, which lie between two nodes and record the pieces and chunks that each sends, and
// clients that ask for those themselves.

import (
	"crypto/ecdsa"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"larkspur/outside/rand"
)

// An exchange is a request of lark/2 and its answer, or an announcement, as they were on the wire.
type exchange struct {
	Message       byte
	Asked, Answer []byte
}

var exchangeKinds = map[byte]string{getPiece: "piece", getTrees: "piece", getNamed: "piece", getChunks: "chunks", haveChunks: "chunks"}

func (n *node) noteExchange(sent int64, x exchange) {
	record(event{Node: n.name, Kind: exchangeKinds[x.Message], Sent: sent, Exchange: &x})
}

func (n *node) noteBusy(isAllowed bool) {
	n.expect("busy", isAllowed, "it says Busy only to GetPiece, GetTrees or GetChunks")
}

func fieldsOf(message []byte) []rlp.RawValue { return decode[[]rlp.RawValue](message) }

// answersExchange tells the messages that can answer a request for pieces or chunks.
func answersExchange(id byte) bool {
	return id == getAccounts+1 || id == getStorage+1 || id == getNodes+1 || id == chunks
}

func asksForState(id byte) bool {
	if id >= busy {
		return exchangeKinds[id] == "piece"
	}
	return id > getBlocks && id%2 == 1 && id != getHandovers
}

// honestTaps has the addresses of those that no node may name as a liar.
var honestTaps sync.Map

type tap struct {
	isDown atomic.Bool
	isBad  bool
	// It sees each message after it is recorded, and returns what is to go on, or nil.
	passes func(from, to *node, id byte, message []byte) []byte
}

// between makes a tap a static peer of `caller`, which has yet to start.
func (t *tap) between(caller, called *node) {
	key, ip := newKey(), newIP()
	if !t.isBad {
		honestTaps.Store(ip, true)
	}
	listener := must(net.Listen("tcp", ip+":0"))
	caller.flags = append(caller.flags, "--peer", fmt.Sprintf("enode://%x@%s", public(key), listener.Addr()))
	serve := func(conn net.Conn) {
		defer conn.Close()
		if t.isDown.Load() {
			return
		}
		version := larkBetween(caller, called, 2)
		if up := called.greetLark(ip, key, version); up != nil {
			t.join(caller, called, shakeLark(conn, key, nil, version), up)
		}
	}
	go func() {
		for {
			go serve(must(listener.Accept()))
		}
	}()
}

// join carries both directions until one ends. A peer is nil if its node could not be reached.
func (t *tap) join(a, b *node, toA, toB *peer) {
	for _, p := range []*peer{toA, toB} {
		if p != nil {
			defer p.Close()
		}
	}
	if toA != nil && toB != nil {
		var ofA, ofB sync.Map
		go t.carry(a, b, toA, toB, &ofA, &ofB)
		t.carry(b, a, toB, toA, &ofB, &ofA)
	}
}

// carry passes on what one node sends. `own` and `others` are the open requests of it and of the other, by their ids.
func (t *tap) carry(from, to *node, in, out *peer, own, others *sync.Map) {
	defer out.Close()
	for {
		id, message, err := in.receive()
		if err != nil || t.isDown.Load() {
			return
		}
		switch {
		case id == records:
			continue // each side would learn the other's address, and go round the tap
		case id == haveChunks:
			from.noteExchange(0, exchange{Message: id, Answer: message})
		case exchangeKinds[id] != "":
			own.Store(string(fieldsOf(message)[0]), event{Sent: now(), Exchange: &exchange{Message: id, Asked: message}})
		case id == busy:
			asked, ok := others.LoadAndDelete(string(fieldsOf(message)[0]))
			from.noteBusy(ok && asked.(event).Exchange.Message != getNamed)
		case answersExchange(id):
			if asked, ok := others.LoadAndDelete(string(fieldsOf(message)[0])); ok {
				e := asked.(event)
				from.noteExchange(e.Sent, exchange{e.Exchange.Message, e.Exchange.Asked, message})
			}
		}
		if message = t.passes(from, to, id, message); message != nil {
			out.send(id, message)
		}
	}
}

func (n *node) greetLark(from string, key *ecdsa.PrivateKey, version uint) *peer {
	conn, err := n.socket(from)
	if err != nil {
		return nil
	}
	return shakeLark(conn, key, n.id, version)
}

// dialLark2 connects as a joiner that has nothing yet. It returns nil if the node cannot be reached.
func (n *node) dialLark2(from string) *peer {
	p := n.greetLark(from, newKey(), 2)
	if p != nil {
		p.send(larkStatus, encode(uint(networkID)))
		p.send(have, encode(true, []any{}, []any{}, "", []any{}))
		p.send(haveChunks, encode())
	}
	return p
}

// loadLark2 keeps a client asking for pieces, chunks and blocks of any age.
func (n *node) loadLark2() {
	visit := func(p *peer) {
		defer p.Close()
		for pick(n.askForPiece, n.askForPiece, n.askForPiece, n.askForChunks, n.askForOldBlocks)(p) {
			sleep(20)
		}
	}
	go func() {
		for ip := newIP(); !over.Load() && !n.isRetired.Load(); sleep(200) {
			if p := n.dialLark2(ip); p != nil {
				visit(p)
				ip = newIP()
			}
		}
	}()
}

// exchange records the answer to one request, and tells whether that or `Busy` came.
func (n *node) exchange(p *peer, request byte, message []byte) bool {
	sent := now()
	p.SetDeadline(time.Now().Add(5 * time.Second))
	for p.send(request, message); ; {
		switch id, answer, err := p.receive(); {
		case err != nil:
			return false
		case id == busy:
			n.noteBusy(request != getNamed)
			return true
		case id == ping:
			p.send(pong, encode())
		case id == haveChunks:
			n.noteExchange(0, exchange{Message: id, Answer: answer})
		case answersExchange(id):
			n.noteExchange(sent, exchange{request, message, answer})
			return true
		}
	}
}

func (n *node) askForOldBlocks(p *peer) bool {
	first := rand.N(n.chain.head().Number + 2)
	return n.askForItems(p, getBlocks, encode(uint(1), first, uint(3), pick[uint](2000, 200_000)), first, hash{})
}
