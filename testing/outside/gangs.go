package main

// What docs/design/bound.md says that bad peers can cost a follower and a joiner, and a join from fifty peers that all fail.

import (
	"bytes"
	"crypto/ecdsa"
	"net"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/p2p/enode"
	"github.com/ethereum/go-ethereum/p2p/enr"
	"github.com/ethereum/go-ethereum/rlp"
)

// The moves of a relay.
const (
	serves   = iota
	dawdles  // it serves, but bad peers hear of each block first
	waits    // requests wait for its next move
	sits     // it offers all, and answers nothing
	refuses  // it offers all, and refuses it
	alters   // it changes every answer
	hushes   // it tells of no header and no root
	chatters // it sends old headers as fast as they are read
)

// lets makes a relay's move on one message, and tells whether that goes on.
func (l *link) lets(r *relay, from *peer, id byte, message []byte, isJoiners bool) bool {
	isRequest, isNews := isJoiners && isRequest(id), !isJoiners && (id == headers || id == holding)
	if isJoiners && id == pong && len(r.pongs) == 0 {
		r.pongs <- struct{}{}
	}
	if isRequest {
		r.asked.Add(1)
	}
	if isRequest && (id == getStorage || id == getSlots) && bytes.Contains(message, keccak(address(0).Bytes()).Bytes()) {
		r.inGiant.Add(1)
	}
	for isRequest && r.move.Load() == waits {
		sleep(10)
	}
	switch move := r.move.Load(); {
	case move == dawdles && isNews:
		sleep(100)
	case move == refuses && isRequest:
		refusal := refusalOf(id, message)
		l.wasted.Add(int64(len(refusal)))
		from.send(id+1, refusal)
		return false
	case move == sits && isRequest, move == hushes && isNews:
		return false
	}
	return true
}

func refusalOf(id byte, request []byte) []byte {
	number, none := decode[[]rlp.RawValue](request)[0], []any{}
	switch id {
	case getAccounts, getStorage:
		return encode(number, uint(0), none, "", pick([]byte{}, []byte{1}), "", none) // its bits may say that there are no accounts
	case getPackedCode:
		return encode(number, uint(0), "")
	case getAncestors:
		return encode(number, "")
	case getAccountRange, getSlots:
		return encode(number, none, none)
	}
	return encode(number, none)
}

// chatter sends the next message only when a pong shows that the last was read, so none that it counts lay in a socket.
func (l *link) chatter(to *peer, r *relay) {
	message := encode(slices.Repeat([]any{l.chain.sign(l.chain.await(1).header)}, 4)...)
	for to.send(headers, message) == nil && to.send(ping, encode()) == nil {
		select {
		case <-r.pongs:
			l.wasted.Add(int64(len(message)))
		case <-time.After(*patience):
			return
		}
	}
}

// peers adds so many that the joiner has found by itself, each in a subnet of its own.
func (l *link) peers(server *node, count int, move int32) (added []*relay) {
	for range count {
		added = append(added, l.add(server, &relay{isFound: true, isOneWay: true}))
	}
	allMake(added, move)
	return added
}

// recordOf is the signed record of a synced node.
func recordOf(key *ecdsa.PrivateKey, at *net.TCPAddr) string {
	var record enr.Record
	for _, entry := range []enr.Entry{enr.IPv4(at.IP), enr.TCP(at.Port), enr.UDP(at.Port), enr.WithEntry("lark", uint(1))} {
		record.Set(entry)
	}
	check(enode.SignV4(&record, key))
	return must(enode.New(enode.ValidSchemes, &record)).String()
}

func allMake(relays []*relay, move int32) {
	for _, r := range relays {
		r.move.Store(move)
	}
}

func askedOf(relays []*relay) (requests int64) {
	for _, r := range relays {
		requests += r.asked.Load()
	}
	return requests
}

// followAmongGang has one honest peer, and five that hear of each block first and make one move after another.
func followAmongGang() {
	c, genesis := newSlowChain("gang-follower", 2*time.Second)
	l, server := newJoiner(c, "gang-follower"), founder(c, genesis, "gang-follower-server", nil)
	n, gang := l.joiner, l.peers(server, 5, serves)
	l.add(server, &relay{isOneWay: true}).move.Store(dawdles)
	n.found(genesis)
	n.load()
	next := func() (confirmed int64) {
		b := c.extend(1)
		server.hand(c, b.Number)
		confirmed = now()
		n.until("keeps up", "it gets the next block", func(s status) bool { return s.isPast(c, c.all()[b.Number-1]) })
		return confirmed
	}
	for round, move := range []int32{sits, refuses, hushes, sits, alters} {
		if move == alters {
			n.begin("liars")
			server.begin("liars")
		}
		allMake(gang, serves)
		if round%3 == 0 {
			n.restart() // after which it knows nothing of them
		}
		next()
		allMake(gang, move)
		for range 5 {
			confirmed := next()
			record(event{Node: n.name, Kind: "span", Claim: "keeps up", What: "a follower's lag among a gang, ms",
				Sent: confirmed, Value: now() - confirmed, Limit: 3 * c.intervalMs})
			sleep(int(max(0, confirmed+c.intervalMs-now())))
		}
	}
	n.measure("requests of a follower to a gang", askedOf(gang))
	n.audit(c, c.head().Number)
	stop(n)
	stop(server)
}

// followWhileSurrounded has four slots, and knows eight bad peers that serve it at first, and one honest one that it has not met.
func followWhileSurrounded() {
	c, genesis := newChain("surrounded.toml", time.Hour, 300, 0)
	l, server := newJoiner(c, "gang-surrounded", "--max-peers", "4"), founder(c, genesis, "gang-surrounded-server", nil)
	n, gang, honest := l.joiner, l.peers(server, 8, serves), l.peers(server, 1, serves)[0]
	go c.keepGrowing()
	go feed(c, server)
	n.found(genesis)
	n.load()
	n.recovers(c, "its start")
	for _, move := range []int32{hushes, sits} {
		n.fault("a gang that turns on it")
		allMake(gang, move)
		for range 8 {
			allGoOn(c, []*node{n}, "keeps up", "a gang took its slots")
		}
	}
	n.expect("keeps up", honest.asked.Load() > 0, "its blocks came from the honest peer")
	c.halt.Lock()
	stop(n)
	stop(server)
}

// What the allowances of bound.md let one peer waste: at once, and then each second.
const allowanceBytes, allowanceRate = 2 * 32_000, 1000

// joinAmongGang has two joiners side by side, each with 32 honest peers. One has 16 bad ones too.
func joinAmongGang() {
	c, genesis := newChain("gang.toml", time.Hour, accounts, giant)
	server := founder(c, genesis, "gang-joiner-server", nil)
	go c.keepGrowing()
	go feed(c, server)
	alone, beset := newJoiner(c, "gang-joiner-control"), newJoiner(c, "gang-joiner")
	n := beset.joiner
	gang := slices.Concat(beset.peers(server, 6, sits), beset.peers(server, 4, refuses), beset.peers(server, 6, chatters))
	var honest []*relay
	for _, l := range []*link{alone, beset} {
		honest = append(honest, l.peers(server, 32, waits)...)
	}
	n.begin("liars")
	started := now()
	for _, l := range []*link{alone, beset} {
		l.joiner.start()
		l.joiner.load()
	}
	n.until("gang", "the gang gets the first work", func(status) bool { return askedOf(gang) > 0 })
	alone.joiner.until("gang", "it asks its peers", func(s status) bool { return askedOf(honest[:32]) > 0 })
	allMake(honest, serves)
	released := now()
	var ended [2]int64
	together(
		func() { alone.joiner.recovers(c, "a join"); ended[0] = now() },
		func() { n.recovers(c, "a join among a gang"); ended[1] = now() },
	)
	// A quarter more, and two dozen steps that each cost a deadline. A request that was left to time out would cost 20 s.
	record(event{Node: n.name, Kind: "span", Claim: "gang", What: "a join among a gang, ms", Sent: released,
		Value: ended[1] - released, Limit: (ended[0]-released)*5/4 + 24*500})
	alone.joiner.measure("a join beside that without one, ms", ended[0]-released)
	for range 15 {
		allGoOn(c, []*node{n}, "gang", "a block among a gang")
	}
	seconds := (now()-started)/1000 + 1
	n.atMost("gang", "wasted by a gang of 16, bytes", beset.wasted.Load(), int64(len(gang))*(allowanceBytes+seconds*allowanceRate))
	claimed := n.held()
	n.losePower()
	n.audit(c, claimed)
	n.isRetired.Store(true)
	c.halt.Lock()
	stop(alone.joiner)
	stop(server)
}

// joinFromFifty has a state that is mostly one storage tree. One joiner is quick, and one takes many windows.
func joinFromFifty() {
	c, genesis := newChain("fifty.toml", time.Hour, 3000, 0)
	server := founder(c, genesis, "fifty-server", nil)
	server.expectLargeBlocks()
	for range 2 {
		keys := make([]hash, 75_000)
		for i := range keys {
			keys[i] = hash(noise(32))
		}
		c.make(func(d *draft) { d.write(keccak(address(0).Bytes()), nil, withValues(keys, 32)) })
	}
	go c.keepGrowing()
	go feed(c, server)
	server.recovers(c, "large blocks")
	together(func() { shareGiant(newJoiner(c, "fifty-quick"), server) },
		func() { outlastAllPeers(newJoiner(c, "fifty-slow", "--download-rate", "400KB"), server) })
	c.halt.Lock()
	stop(server)
}

func shareGiant(l *link, server *node) {
	n, peers := l.joiner, l.peers(server, 50, waits)
	n.start()
	n.load()
	n.until("fifty", "it has fifty peers", func(s status) bool { return len(s.Peers) >= len(peers) })
	allMake(peers, serves)
	n.recovers(l.chain, "a join of one giant")
	sharers := 0
	for _, r := range peers {
		sharers += int(min(1, r.inGiant.Load()))
	}
	n.measure("peers of fifty that shared a giant", int64(sharers))
	n.expect("fifty", sharers >= 10, "%d peers shared the giant", sharers)
	n.losePower()
	n.audit(l.chain, 2)
	n.isRetired.Store(true)
}

func outlastAllPeers(l *link, server *node) {
	n, peers := l.joiner, l.peers(server, 50, serves)
	goesOn := func(after string) status {
		from := n.until("fifty", "it stores", func(s status) bool { return s.Stored > 0 }).Stored
		return n.until("fifty", "its join goes on after "+after, func(s status) bool { return s.Stored > from+1_000_000 || s.State == "synced" })
	}
	n.start()
	n.load()
	last := goesOn("its start")
	for _, failure := range []struct {
		what string
		move int32
	}{{"all peers refused", refuses}, {"all peers were silent", sits}, {"all peers lied", alters}} {
		if failure.move == alters {
			n.expect("fifty", last.Pivots > 1, "its pivot has moved: %d", last.Pivots)
			n.begin("liars")
			server.begin("liars")
		}
		n.fault(failure.what)
		allMake(peers, failure.move)
		l.chain.await(l.chain.head().Number + retained/2)
		allMake(peers, serves)
		last = goesOn(failure.what)
	}
	n.losePower()
	n.flags = nil // the rest need not be slow
	n.start()
	n.losePowerWhenSynced(l.chain, "all of its peers had failed")
	stop(n)
}
