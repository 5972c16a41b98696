package main

// Many connections from few addresses, of peers and of clients, beside one that comes from elsewhere.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"
)

// repeatUntil runs a step again and again, until a channel is closed.
func repeatUntil(done chan struct{}, pauseMs int, step func()) {
	for ; !isClosed(done) && !over.Load(); sleep(pauseMs) {
		step()
	}
}

// drain asks for ranges, four at a time, for as long as it has its connection, and adds up the answers.
func (n *node) drain(from string, done chan struct{}, got *atomic.Int64) {
	p := n.dial(from)
	if p == nil {
		return
	}
	defer p.Close()
	ask := func() {
		blocks := n.chain.all()
		p.send(getAccountRange, encode(uint(1), blocks[max(0, len(blocks)-3)].Root, hash(noise(32)), lastKey, uint(30_000)))
	}
	for range 4 {
		ask()
	}
	for p.SetDeadline(time.Time{}); !isClosed(done); {
		switch id, message, err := p.receive(); {
		case err != nil:
			return
		case id == ping:
			p.send(pong, encode())
		case id == getAccountRange+1:
			if got.Add(int64(len(message))); len(message) < 100 {
				sleep(100)
			}
			ask()
		}
	}
}

// joinAmongSybils has a hundred keys on two addresses take the slots of the only server and of its joiner, and come
// back whenever they lose one. A third address keeps both busy with signatures.
func joinAmongSybils() {
	c, genesis := newChain("sybils.toml", time.Hour, 10_000, 0)
	server := newNode(c, "sybils-server", "--max-peers", "40", "--serving-rate", "2MB")
	server.found(genesis)
	server.load()
	go c.keepGrowing()
	go feed(c, server)
	server.recovers(c, "its start")
	c.bootnodes = []string{server.enode()}
	writeNetwork(c, c.file, time.Hour)
	n := newNode(c, "sybils-joiner", "--max-peers", "8")
	n.id = n.keyOfFolder()
	beginFor([]*node{server, n}, "liars")

	done, homes, forger := make(chan struct{}), []string{newIP(), newIP()}, newIP()
	var theirs, ours, ignored atomic.Int64
	server.fault("sybils")
	for i := range 100 {
		target, got := server, &theirs
		if i >= 70 {
			target, got = n, &ignored
		}
		go repeatUntil(done, 1000, func() { target.drain(homes[i%2], done, got) })
	}
	for _, target := range []*node{server, n} {
		go repeatUntil(done, 50, func() { target.forgeFrom(forger) })
	}
	server.until("sybils", "the sybils have its slots", func(s status) bool { return len(s.Peers) >= 20 })

	// By connection the newcomer's share would be under a 20th, and by subnet it is a third.
	home, counted := newIP(), make(chan struct{})
	go repeatUntil(counted, 200, func() { server.drain(home, counted, &ours) })
	server.until("sybils", "it serves a newcomer", func(status) bool { return ours.Load() > 0 })
	theirsBefore, oursBefore := theirs.Load(), ours.Load()
	server.until("sybils", "it serves on", func(status) bool { return theirs.Load()-theirsBefore+ours.Load()-oursBefore > 16<<20 })
	close(counted)
	server.atMost("sybils", "served to sybils for each 100 bytes to a newcomer", 100*(theirs.Load()-theirsBefore)/max(1, ours.Load()-oursBefore), 700)

	n.start()
	n.load()
	allGoOn(c, []*node{n}, "sybils", "a join among sybils")
	n.restart()
	for range 5 {
		allGoOn(c, []*node{server, n}, "sybils", "a restart among sybils")
	}
	close(done)
	c.halt.Lock()
	n.audit(c, n.held())
	stop(n)
	stop(server)
}

// keyOfFolder is the identity of a node that has not started.
func (n *node) keyOfFolder() []byte {
	url := must(n.command("key", "enode", "--at", n.addr()).Output())
	return idOf(string(url))
}

// forgeFrom sends a header whose third signature is a stranger's, so that all three must be checked.
func (n *node) forgeFrom(ip string) {
	if p := n.dial(ip); p != nil {
		defer p.Close()
		h := n.chain.child(n.chain.head().header)
		v := n.chain.validators(h.Epoch)
		p.send(headers, encode(h.signedBy(v[0], v[1], newKey())))
		p.ask(ping, encode())
	}
}

// A client calls a node's HTTP interface from one address.
type client struct {
	*node
	dialer *net.Dialer
	web    *http.Client
	held   []net.Conn
}

func (n *node) newClient() *client {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(newIP())}, Timeout: *patience}
	return &client{node: n, dialer: dialer, web: &http.Client{Timeout: *patience, Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}}
}

func (c *client) call(method string, params ...any) (r reply) {
	_, answer := c.fetchWith(c.web, "/", request(method, params...))
	json.Unmarshal(answer, &r)
	return r
}

// hold opens so many connections, sends the same on each, and reads nothing.
func (c *client) hold(count int, text []byte) {
	for range count {
		if conn, err := c.dialer.Dial("tcp", c.ip+":8511"); err == nil {
			c.held = append(c.held, conn)
			go conn.Write(text)
		}
	}
}

func (c *client) subscribe(count int) {
	for range count {
		dialer := websocket.Dialer{NetDial: c.dialer.Dial, HandshakeTimeout: time.Second}
		if socket, _, err := dialer.Dial(strings.Replace(c.url(), "http", "ws", 1), nil); err == nil {
			socket.WriteMessage(websocket.TextMessage, request("eth_subscribe", "newHeads"))
			c.held = append(c.held, socket.UnderlyingConn())
		}
	}
}

func post(statedBytes int, body []byte) []byte {
	return fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", statedBytes, body)
}

// floodWithClients has one address pass each limit of docs/reference/rpc.md. Another must get every answer, and keep its filter.
func floodWithClients() {
	c, genesis := newSlowChain("clients", slowInterval)
	n := founder(c, genesis, "clients", nil)
	n.hand(c, c.extend(1).Number)
	n.load()
	flooder, other := n.newClient(), n.newClient()
	filter := other.call("eth_newBlockFilter").Result
	proofs := must(json.Marshal(slices.Repeat([]json.RawMessage{request("eth_getProof", address(0), make([]hash, 100), "latest")}, 50)))
	for _, flood := range []struct {
		what string
		do   func()
	}{
		{"idle clients", func() { flooder.hold(700, nil) }},
		{"unfinished headings", func() { flooder.hold(700, []byte("POST / HTTP/1.1\r\nHost: loc")) }},
		{"unfinished calls", func() { flooder.hold(100, post(1000, []byte("{"))) }},
		{"unfinished large calls", func() { flooder.hold(40, post(16<<20, bytes.Repeat([]byte(" "), 15<<20))) }},
		{"unread proofs", func() { flooder.hold(100, post(len(proofs), proofs)) }},
		{"subscriptions", func() { flooder.subscribe(600) }},
		{"filters", func() {
			for range 3 {
				flooder.fetchWith(flooder.web, "/", must(json.Marshal(slices.Repeat([]json.RawMessage{request("eth_newBlockFilter")}, 1000))))
			}
		}},
	} {
		n.fault(flood.what)
		flood.do()
		b := c.extend(1)
		n.expect("clients", n.offerWith(other.web, c, b).Result != nil, "another client hands in a block despite %s", flood.what)
		for range 10 {
			r, params := n.newRead(c, anyPlainRead())
			got := other.call(r.Method, params...)
			n.expect("clients", got.Result != nil, "another client's read is answered despite %s: %v", flood.what, got.Error)
			sleep(50)
		}
		heads := other.call("eth_getFilterChanges", filter)
		n.expect("clients", bytes.Contains(heads.Result, []byte(b.id.Hex())), "its filter has that block despite %s: %v", flood.what, heads.Error)
		n.weigh(flood.what)
		for _, conn := range flooder.held {
			conn.Close()
		}
		flooder.held = nil
	}
	stop(n)
}
