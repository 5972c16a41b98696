package main

// Nodes that are asked for more pieces, slots and subscriptions than they have, and a joiner whom nobody takes.

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"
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

// crowdOutServers has two hundred callers want the sixteen slots of a follower, which has found its only server by itself.
func crowdOutServers() {
	c, genesis := newChain("pools.toml", time.Hour, 300, 0)
	l, server := newJoiner(c, "pools", "--max-peers", "16", "--serving-rate", "2MB"), founder(c, genesis, "pools-server", nil)
	n, done := l.joiner, make(chan struct{})
	l.peers(server, 1, serves)
	go c.keepGrowing()
	go feed(c, server)
	n.found(genesis)
	n.load()
	n.recovers(c, "its start")
	n.fault("a crowd of callers")
	for range 200 {
		ip := newIP()
		go repeatUntil(done, 2000, func() { n.drain(ip, done, new(atomic.Int64)) })
	}
	n.until("sybils", "callers fill its slots", func(s status) bool { return len(s.Peers) > 8 })
	for range 30 {
		allGoOn(c, []*node{n}, "sybils", "a block among callers")
		_, text := n.fetch("/status", nil)
		n.expect("sybils", bytes.Contains(text, []byte(`"inbound":false`)), "it keeps its server")
	}
	close(done)
	auditAll(c, []*node{n, server})
}

// subscribeInThousands has 10,000 subscribers on a hundred addresses. Each must get every head, also after one more address has flooded the node.
func subscribeInThousands() {
	c, genesis := newSlowChain("subscribers", slowInterval)
	n := newNode(c, "subscribers", "--memory", "1GiB")
	n.found(genesis)
	n.hand(c, c.extend(1).Number)
	n.load()
	var heard [3]atomic.Int64
	first := c.head().Number + 1
	c.extend(len(heard))
	for range 100 {
		dialer := websocket.Dialer{NetDial: n.newClient().dialer.Dial}
		for range 100 {
			socket, _, err := dialer.Dial(strings.Replace(n.url(), "http", "ws", 1), nil)
			if err != nil {
				continue
			}
			defer socket.Close()
			socket.WriteMessage(websocket.TextMessage, request("eth_subscribe", "newHeads"))
			socket.ReadMessage()
			go func() {
				var got struct{ Params struct{ Result head } }
				for i := 0; i < len(heard) && socket.ReadJSON(&got) == nil && got.Params.Result.is(place{c, first + uint64(i)}); i++ {
					heard[i].Add(1)
				}
			}()
		}
	}
	flooder := n.newClient()
	for i, b := range c.all()[first:] {
		n.offerWith(patient, c, b)
		n.until("clients", "10,000 subscribers get a head", func(status) bool { return heard[i].Load() == 10_000 })
		if i == 0 {
			flooder.subscribe(7000)
		}
	}
	stop(n)
	for _, conn := range flooder.held {
		conn.Close()
	}
}
