package main

// A server that is asked for more pieces than it may send, and a joiner whom nobody takes.

import (
	"fmt"
	"net"
	"sync/atomic"
	"time"
)

// overaskForPieces asks at once for what takes the server several seconds. Each request gets one answer, which is no refusal.
func overaskForPieces() {
	const requests = 30
	c, genesis := newSlowChain("busy", slowInterval)
	n := newNode(c, "busy", "--serving-rate", "200KB")
	n.found(genesis)
	n.hand(c, c.extend(1).Number)
	n.reaches(c, "recovers", "its first block")
	p := n.dialLark2(newIP())
	if n.expect("alive", p != nil, "it takes a peer"); p != nil {
		defer p.Close()
		p.SetDeadline(time.Now().Add(*patience))
		sent, open, busies := now(), map[uint][]byte{}, 0
		for id := range uint(requests) {
			open[id] = encode(id, nodeName{Path: compact(nil), Hash: c.head().Root}, hash{byte(id)}, lastKey, uint(50_000))
			p.send(getPiece, open[id])
		}
		for len(open) > 0 {
			kind, answer, err := p.receive()
			if err != nil {
				break
			}
			if kind != busy && !answersExchange(kind) {
				continue
			}
			id := decode[uint](fieldsOf(answer)[0])
			n.expect("busy", open[id] != nil && (kind == busy || !(&served{Answer: answer}).refused()), "request %d has one answer, and no refusal", id)
			if kind == busy {
				busies++
			} else {
				n.noteExchange(sent, exchange{getPiece, open[id], answer})
			}
			delete(open, id)
		}
		n.expect("busy", len(open) == 0 && 0 < busies && busies < requests, "some requests get a piece and the others Busy: %d Busy, %d open", busies, len(open))
	}
	stop(n)
}

// dialInVain gives a joiner a hundred addresses, all of which hang up.
func dialInVain() {
	const slots, burst, watchMs = 8, 64, 10_000
	c, _ := newSlowChain("dials", slowInterval)
	n := newNode(c, "dials", "--max-peers", fmt.Sprint(slots))
	var dials atomic.Int64
	for range 100 {
		listener := must(net.Listen("tcp", newIP()+":0"))
		defer listener.Close()
		n.savedPeers = append(n.savedPeers, recordOf(newKey(), listener.Addr().(*net.TCPAddr)))
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				dials.Add(1)
				conn.Close()
			}
		}()
	}
	started := now()
	n.start()
	n.until("dials", "it dials after its burst", func(status) bool { return dials.Load() > burst && now() > started+watchMs })
	count := dials.Load()
	quartersBegun := 1 + (now()-started)/250
	n.atMost("dials", "dials beyond four a second", count-quartersBegun, burst)
	stop(n)
}
