package main

// Attacks on one synced node from every side that is open. After each it must still follow the
// chain and serve a newcomer; the clients go on recording all the while.

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/p2p/discover"
	"github.com/ethereum/go-ethereum/p2p/enode"
	"github.com/ethereum/go-ethereum/p2p/enr"

	"larkspur/outside/rand"
)

// An attacker's connections stay open until the node has been seen to cope with them.
type attacker struct {
	*node
	chain *chain
	held  []net.Conn
}

func attack(c *chain, n *node) {
	a := &attacker{node: n, chain: c}
	n.recovers(c, "its start")
	n.begin("liars")
	for _, step := range []struct {
		what string
		do   func()
	}{
		{"bad handshakes", a.handshakes},
		{"idle sockets", a.idleSockets},
		{"bad discovery", a.discovery},
		{"forged headers", a.forgedHeaders},
		{"extreme messages", a.extremeMessages},
		{"bad calls", a.calls},
		{"unread answers", a.unreadAnswers},
		{"huge requests", a.hugeRequests},
		{"unfinished frames", a.unfinishedFrames},
	} {
		n.fault(step.what)
		step.do()
		n.recovers(c, step.what)
		n.until("alive", "it serves a newcomer despite "+step.what, func(status) bool {
			p := n.dial(newIP())
			return p != nil && n.askOnce(p) && p.Close() == nil
		})
		n.weigh(step.what)
		a.hangUp()
	}
}

func (a *attacker) hangUp() {
	for _, conn := range a.held {
		conn.Close()
	}
	a.held = nil
}

// with runs a step on a new connection, if the node takes it.
func (a *attacker) with(from string, step func(*peer)) {
	if p := a.dial(from); p != nil {
		a.held = append(a.held, p)
		p.SetDeadline(time.Now().Add(time.Second))
		step(p)
	}
}

// once sends one message, waits until the node has dealt with it, and hangs up.
func (a *attacker) once(id byte, message []byte) {
	a.with(newIP(), func(p *peer) {
		p.send(id, message)
		p.ask(ping, encode())
		p.Close()
	})
}

func (a *attacker) handshakes() {
	for range 200 {
		key := newKey()
		good := auth(key, newKey(), a.id, noise(32))
		conn, err := a.socket(newIP())
		if err != nil {
			continue
		}
		if rand.N(2) == 0 {
			shake(conn, key, a.id, mutate(hello(key, 1)))
		} else {
			conn.Write(pick(noise(rand.N(70_000)), []byte{0, 0}, []byte{0, 1, 4}, envelope(a.id, good)[:rand.N(300)],
				envelope(a.id, mutate(good)), envelope(a.id, noise(rand.N(60_000))),
				envelope(a.id, encode(make([]byte, 65), make([]byte, 64), hash{}, uint(4)))))
			sleep(2)
		}
		conn.Close()
	}
}

func (a *attacker) idleSockets() {
	from := newIP()
	for range 500 {
		if conn, err := a.socket(from); err == nil {
			conn.Write([]byte{0xff, 0xff})
			a.held = append(a.held, conn)
		}
	}
	for range 200 {
		a.with(from, func(*peer) {})
	}
}

func (a *attacker) discovery() {
	s, _ := a.status()
	target, err := enode.Parse(enode.ValidSchemes, s.Enr)
	if a.expect("alive", err == nil, "it has a record"); err != nil {
		return
	}
	raw := must(net.Dial("udp", a.addr()))
	defer raw.Close()
	for range 3000 {
		raw.Write(noise(rand.N(1400)))
	}
	answered := false
	for range 20 {
		ip, key := net.ParseIP(newIP()), newKey()
		socket := must(net.ListenUDP("udp", &net.UDPAddr{IP: ip}))
		self := enode.NewLocalNode(must(enode.OpenDB("")), key)
		self.SetStaticIP(ip)
		self.SetFallbackUDP(socket.LocalAddr().(*net.UDPAddr).Port)
		self.Set(enr.TCP(pick(0, 1, 65535)))
		self.Set(enr.WithEntry(pick("lark", "eth", "ip6", "tcp6"), extreme()))
		client := must(discover.ListenV5(socket, self, discover.Config{PrivateKey: key, V5RespTimeout: 100 * time.Millisecond}))
		client.Ping(target)
		client.Findnode(target, pick([]uint{}, []uint{0, 0, 256, 256}, []uint{257, math.MaxUint64}, slices.Repeat([]uint{255}, 400)))
		client.TalkRequest(target, "lark", noise(rand.N(900)))
		_, err := client.Ping(target)
		answered = answered || err == nil
		client.Close()
	}
	a.expect("alive", answered, "discovery answers")
}

// forgedHeaders offers headers that must not be trusted, by gossip and by RPC. One that is would
// show in the record as a head that the chain never made.
func (a *attacker) forgedHeaders() {
	head := a.chain.head()
	v := a.chain.validators(head.Epoch)
	for _, number := range []uint64{head.Number + 1000, math.MaxInt64, math.MaxUint64} {
		h := head.header
		h.Number, h.TimeMs, h.Next = number, pick(h.TimeMs, math.MaxUint64), hash{}
		foreign, beforeReset := h, h
		foreign.Network++
		beforeReset.Genesis[0]++
		for _, forged := range [][]any{
			h.signedBy(), h.signedBy(v[0], v[1]), h.signedBy(v[0], v[1], v[1]), h.signedBy(v[0], v[1], newKey()),
			h.signedBy(v[0], v[1], v[2], newKey()), a.chain.sign(foreign), a.chain.sign(beforeReset),
			{h, a.chain.sign(head.header)[1], []any{}}, h.signedBy(a.chain.validators(h.Epoch + 1)...),
			{h, slices.Repeat([][]byte{make([]byte, 65)}, 256), []any{}},
		} {
			a.once(headers, encode(forged))
			a.expect("signed", a.submit(forged, head.body).Result == nil, "a forged header is refused")
		}
	}
	for _, b := range a.chain.all()[1:] {
		a.once(headers, encode(a.chain.sign(b.header)))
		a.submit(a.chain.sign(b.header), b.body)
	}
	a.expect("signed", a.submit(a.chain.sign(head.header), encode([]any{}, []any{})).Result == nil, "another block is refused")
}

func (a *attacker) extremeMessages() {
	edges := []uint64{0, 1, a.chain.head().Number, math.MaxUint32, math.MaxUint64 - 1, math.MaxUint64}
	for _, first := range edges {
		for _, last := range edges {
			a.once(holding, encode([]uint64{first, last}, []uint64{first, last}))
			a.once(getBlocks, encode(last, first, last, last))
		}
	}
	key, most := keccak(address(0).Bytes()), uint(math.MaxUint64)
	for range 800 {
		head := a.chain.head()
		samples := map[byte][]byte{
			0x01: encode(uint(4)), ping: encode(), larkStatus: encode(uint(networkID)), headers: encode(a.chain.sign(head.header)),
			getBlocks + 1:   encode(most, [][]any{{a.chain.sign(head.header), head.body}}),
			getAccounts:     encode(most, head.Root, key, lastKey, uint(999)),
			getAccounts + 1: encode(most, uint(200), []uint{0, 1}, noise(99), noise(9), noise(9), [][]byte{noise(40)}),
			getStorage:      encode(most, head.Root, []hash{key, key}, key, lastKey, uint(999)),
			getHandovers:    encode(most, pick(edges...), most),
			getPackedCode:   encode(most, []hash{key, {}}, most),
			getAccountRange: encode(most, head.Root, key, lastKey, uint(999)),
			getSlots:        encode(most, head.Root, []hash{key, key}, key, lastKey, uint(999)),
			getCode:         encode(most, []hash{key, {}}, most),
			getNodes:        encode(most, head.Root, [][][]byte{{{0}}, {key[:], {0x11}, noise(33)}, {noise(32)}}, most),
		}
		id := pick[byte](0x01, ping, byte(0x10+rand.N(24)), byte(getAccounts+2*rand.N(9)))
		if samples[id] == nil {
			samples[id] = encode(most, []any{}, []any{})
		}
		a.once(id, mutate(samples[id]))
	}
}

func (a *attacker) calls() {
	balance := string(request("eth_getBalance", address(0), "latest"))
	for body, code := range map[string]string{
		"{":                        "-32700",
		string(request("eth_foo")): "-32601",
		string(request("eth_getBalance", "0x12", "latest")):                                                        "-32602",
		string(request("eth_getBalance", address(0), "0xffffffffffffffff")):                                        "-3200",
		string(request("eth_getBalance", address(0), "0x10000000000000000")):                                       "-32602",
		string(request("eth_getStorageAt", address(0), "0xé", "latest")):                                           "-32602",
		string(request("eth_getProof", address(0), make([]hash, 1025), "latest")):                                  "-32602",
		string(request("larkspur_submitBlock", "0xbfffffffffffffffff", "0xff")):                                    "error",
		"[" + strings.Repeat(balance+",", 1000) + balance + "]":                                                    "-32010",
		strings.Repeat("[", 1<<20):                                                                                 "error",
		strings.Replace(balance, `"latest"`, strings.Repeat(`{"a":`, 100_000)+"1"+strings.Repeat("}", 100_000), 1): "error",
	} {
		_, answer := a.fetch("/", []byte(body))
		a.expect("http", bytes.Contains(answer, []byte(code)), "%.90s gets %s: %.200s", body, code, answer)
	}
	for _, header := range [][]string{{"Host", "evil.example"}, {"Host", "localhost.evil.example"}, {"Origin", "http://evil.example"}, {"Origin", "null"}} {
		for path, body := range map[string][]byte{"/": []byte(balance), "/status": nil, "/metrics": nil} {
			code, _ := a.fetch(path, body, header...)
			a.expect("http", code == 403, "%s with %v gets 403: %d", path, header, code)
		}
	}
	code, _ := a.fetch("/", []byte(balance+strings.Repeat(" ", 17<<20)))
	a.expect("http", code != 200, "a request over 17 MiB is refused: %d", code)
}

// unreadAnswers asks for the largest answers there are, from many addresses, and reads none.
func (a *attacker) unreadAnswers() {
	for range 100 {
		a.with(newIP(), func(p *peer) {
			for id := range uint(200) {
				p.send(getAccountRange, encode(id, a.chain.head().Root, hash{}, lastKey, uint(math.MaxUint64)))
			}
		})
	}
	sleep(3000)
	a.with(newIP(), func(p *peer) {
		answer, _ := p.ask(getAccountRange, encode(uint(0), a.chain.head().Root, hash{}, lastKey, uint(math.MaxUint64)))
		a.expect("alive", len(answer) < 1<<20, "a crowd gets shorter answers: %d bytes", len(answer))
	})
}

// hugeRequests leaves the largest requests waiting behind answers that are not read.
func (a *attacker) hugeRequests() {
	huge := encode(uint(0), make([]hash, 300_000), uint(1))
	for range 60 {
		a.with(newIP(), func(p *peer) {
			for id := range uint(20) {
				p.send(getAccountRange, encode(id, a.chain.head().Root, hash{}, lastKey, uint(math.MaxUint64)))
			}
			p.send(getCode, huge)
		})
	}
}

// unfinishedFrames sends all but the end of the largest message, from many addresses.
func (a *attacker) unfinishedFrames() {
	frame := append(binary.BigEndian.AppendUint32(nil, 10<<20), make([]byte, 10<<20)...)
	for range 100 {
		a.with(newIP(), func(p *peer) {
			p.SetDeadline(time.Now().Add(100 * time.Millisecond))
			p.Write(frame)
		})
	}
	a.with(newIP(), func(p *peer) { fmt.Fprint(p, "\xff\xff\xff\xff") })
}

// signNonsense has the validators themselves err, before a node with no peers: whatever they sign,
// it may not panic, nor claim a root that it does not have. Its statuses are of no true chain, and
// so stay out of the record.
func signNonsense(c *chain, n *node) {
	n.fault("signed nonsense")
	n.begin("misdated")
	c.await(1)
	first := c.all()[1]
	h := first.header
	for _, h.Number = range []uint64{1, 2, math.MaxInt64, math.MaxUint64 - 1, math.MaxUint64} {
		for _, h.TimeMs = range []uint64{uint64(now()), 0, math.MaxInt64, math.MaxUint64} {
			body := mutate(first.body)
			h.Root, h.Block, h.Size = hash(noise(32)), keccak(body), uint64(len(body))
			n.submit(c.sign(h), body)
			(&attacker{node: n}).once(headers, encode(c.sign(h)))
			sleep(300)
			var s status
			_, answer := n.fetch("/status", nil)
			json.Unmarshal(answer, &s)
			metrics, _ := n.fetch("/metrics", nil)
			n.expect("alive", metrics == 200 && n.call("eth_syncing").Result != nil, "it answers after %+v", h)
			n.expect("root", s.State == "syncing" && number(s) == 0, "it claims nothing after %+v: %s", h, s.Reason)
		}
	}
	stop(n)
}
