package main

// Joiners reach servers only through relays, which see every message in the clear. An honest relay
// counts what it delivers twice; a lying one alters what passes.

import (
	"bytes"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/rlp"

	"larkspur/outside/rand"
)

// A link is all that lies between one joiner and the network.
type link struct {
	joiner        *node
	chain         *chain
	cut, withheld atomic.Bool       // nothing passes; no request for state or blocks passes
	hidesBlocks   bool              // its peers say that they have none
	timesBlocks   bool              // a ping follows each answer with blocks, since under a cap that can lie unread for seconds
	delivered     atomic.Int64      // when an honest relay last passed leaves on
	barred        [256]atomic.Bool  // by their id, the requests that do not pass
	answers       [256]atomic.Int64 // by their request's id, the bytes of the answers that honest relays passed on
	allowed       atomic.Int64      // if it is set, no request passes once `stateBytes` is more
	wasted        atomic.Int64      // the bytes of a gang's chatter and refusals

	mu        sync.Mutex
	outages   int
	seen      map[string]int // for each item, the number of outages before it was last delivered
	again     int64          // bytes of items from before the last outage, delivered since
	announced map[hash]bool  // the headers that the joiner has sent
	blocks    []delivery     // in the order in which relays passed them on
}

type delivery struct {
	number uint64
	at     int64
	read   *atomic.Int64 // when the joiner had taken it from its socket, if the link asks that
}

// A connection is what the two directions of a relay share.
type connection struct {
	codes  sync.Map           // the hashes that each request for code named, by its id
	pings  chan *atomic.Int64 // that the joiner has yet to answer: where to note the time, or nil for the server's own
	wishes sync.Map           // the ends that have been sent a Compress of 1
}

// In place of `lieEvery`, for a relay that holds back the last byte of each answer.
const stalls = -1

// Such relays let go together, this often.
const stallMs = 3000

// A relay is one peer of the joiner.
type relay struct {
	lieEvery       int
	isOneWay       bool        // the server hears nothing of the joiner's blocks, and so stays behind
	isDown, isHeld atomic.Bool // it hangs up; it lets messages wait
	hasSentHeader  atomic.Bool
	connections    atomic.Int32 // that it carries now
	isFound        bool         // the joiner has it in `peers.txt`, so it has none of a static peer's privileges
	move           atomic.Int32 // see gangs.go
	bytesPerSecond atomic.Int64 // if it is set, the pace of what the joiner gets
	pongs          chan struct{}
	asked, inGiant atomic.Int64 // the requests that it got; those for the storage of the first account
}

// oneWay adds an honest peer that does not learn from the joiner.
func (l *link) oneWay(server *node) *relay {
	r := &relay{isOneWay: true}
	l.joiner.oneWayRelays.Store(r, server)
	return l.add(server, r)
}

// relay adds a peer that alters one message in `lieEvery`, or none for 0.
func (l *link) relay(server *node, lieEvery int) *relay {
	if lieEvery > 0 {
		l.joiner.begin("liars")
		server.begin("liars")
	}
	return l.add(server, &relay{lieEvery: lieEvery})
}

// add makes a relay known to the joiner.
func (l *link) add(server *node, r *relay) *relay {
	key, ip := newKey(), newIP()
	listener := must(net.Listen("tcp", ip+":0"))
	r.pongs = make(chan struct{}, 1)
	if r.isFound {
		l.joiner.savedPeers = append(l.joiner.savedPeers, recordOf(key, listener.Addr().(*net.TCPAddr)))
	} else {
		l.joiner.flags = append(l.joiner.flags, "--peer", fmt.Sprintf("enode://%x@%s", public(key), listener.Addr()))
	}
	serve := func(conn net.Conn) {
		defer conn.Close()
		if r.isDown.Load() {
			return
		}
		version := larkBetween(l.joiner, server, 1)
		up := server.greetLark(ip, newKey(), version)
		if up == nil {
			return
		}
		defer up.Close()
		if down := shakeLark(conn, key, nil, version); down != nil {
			r.connections.Add(1)
			defer r.connections.Add(-1)
			shared := &connection{pings: make(chan *atomic.Int64, 1000)}
			go l.pass(down, up, r, true, shared)
			l.pass(up, down, r, false, shared)
		}
	}
	go func() {
		for {
			go serve(must(listener.Accept()))
		}
	}()
	return r
}

// pass carries one direction of a connection.
func (l *link) pass(from, to *peer, r *relay, isJoiners bool, shared *connection) {
	defer to.Close()
	codes := &shared.codes
	chatter := sync.OnceFunc(func() { go l.chatter(to, r) })
	for {
		id, message, err := from.receive()
		if err != nil || r.isDown.Load() {
			return
		}
		if id == records {
			continue // each side would learn the other's address, and go round the relay
		}
		if id >= busy && id < getAncestors {
			continue // without lark/2's announcements a node asks for no pieces or chunks, which are for taps to count
		}
		asks := isRequest(id)
		for l.cut.Load() || r.isHeld.Load() {
			sleep(10)
		}
		switch {
		case id == headers && isJoiners:
			l.noteHeaders(message)
		case id == headers:
			r.hasSentHeader.Store(true)
		case id == getPackedCode:
			fields := decode[[]rlp.RawValue](message)
			codes.Store(string(fields[0]), decode[[]hash](fields[1]))
		}
		lieEvery := r.lieEvery
		if r.move.Load() == alters {
			lieEvery = 1
		}
		if r.move.Load() == chatters && id == holding && !isJoiners {
			chatter()
		}
		if !l.lets(r, from, id, message, isJoiners) {
			continue
		}
		if r.isOneWay && isJoiners && (id == headers || id == holding) {
			continue
		}
		if id == holding && l.hidesBlocks {
			message = encode(decode[[]rlp.RawValue](message)[0], []uint64{})
		}
		if l.timesBlocks && shared.isOurPong(id, isJoiners) {
			continue
		}
		var read atomic.Int64
		if id == getBlocks+1 {
			l.noteBlocks(message, &read)
		}
		switch lies := lieEvery > 0 && rand.N(lieEvery) == 0; {
		case id == getBlocks && (l.isWithheld() || l.barred[id].Load()) && decode[[]uint64](message)[3] == 0:
			// A peer without blocks still answers a request for a header alone. It is asked for one that it cannot have.
			message = encode(decode[[]uint64](message)[0], uint64(math.MaxInt64), uint64(1), uint64(0))
		case asks && id != getHandovers && id != getAncestors && id != getTip && l.isWithheld(), l.barred[id].Load():
			continue
		case asks && lies:
			message = l.atAnotherRoot(message)
		case id == holding && lies:
			message = encode([]uint64{0, math.MaxUint64}, []uint64{0, math.MaxUint64})
		case id > getBlocks && lies:
			message = mutate(message)
			record(event{Node: l.joiner.name, Kind: "fault", What: "lie"})
		case id > getBlocks && !asks && lieEvery == stalls:
			record(event{Node: l.joiner.name, Kind: "fault", What: "an answer held back"})
			to.sendWithPause(id, message, func() { sleep(stallMs - int(now()%stallMs)) })
			continue
		case lieEvery == 0:
			l.checkForm(id, message, from, shared)
			l.count(id, message, codes)
		}
		if id == compress && !bytes.Equal(message, encode(uint(0))) {
			shared.wishes.Store(to, nil)
		}
		if rate := r.bytesPerSecond.Load(); rate > 0 && !isJoiners {
			sleep(len(message) * 1000 / int(rate))
		}
		to.send(id, message)
		if l.timesBlocks && id == getBlocks+1 {
			shared.pings <- &read
			to.send(ping, encode())
		}
	}
}

// checkForm holds a sender of compressed values to the wish of its asker. A later 0 may cross answers, so it is not counted.
func (l *link) checkForm(id byte, message []byte, sender *peer, shared *connection) {
	if (id == getAccounts+1 || id == getStorage+1) && hasCompressedValues(message) {
		_, isWanted := shared.wishes.Load(sender)
		l.joiner.expect("served", isWanted, "compressed values cross its link only after a Compress of 1")
	}
}

// isOurPong pairs the joiner's pongs with the pings that it was sent, and notes the time of those that followed blocks.
func (c *connection) isOurPong(id byte, isJoiners bool) bool {
	if id == ping && !isJoiners {
		c.pings <- nil
	}
	if id != pong || !isJoiners || len(c.pings) == 0 {
		return false
	}
	read := <-c.pings
	if read != nil {
		read.Store(now())
	}
	return read != nil
}

func (l *link) isWithheld() bool {
	allowed := l.allowed.Load()
	return l.withheld.Load() || allowed > 0 && l.stateBytes() > allowed
}

func (l *link) atAnotherRoot(request []byte) []byte {
	blocks := l.chain.all()
	for i, b := range blocks[1:] {
		request = bytes.Replace(request, b.Root[:], blocks[i].Root[:], 1)
	}
	return request
}

// mutate makes one change somewhere in a message, and keeps it well-formed RLP.
func mutate(message []byte) []byte {
	var tree any
	check(rlp.DecodeBytes(message, &tree))
	return must(rlp.EncodeToBytes(mutated(tree)))
}

func mutated(item any) any {
	if list, ok := item.([]any); ok && len(list) > 0 {
		switch i := rand.N(len(list)); rand.N(12) {
		case 0:
			return slices.Delete(list, i, i+1)
		case 1:
			return slices.Insert(list, i, list[i])
		case 2:
			list[0], list[i] = list[i], list[0]
		default:
			list[i] = mutated(list[i])
		}
		return list
	}
	if b, ok := item.([]byte); ok && len(b) > 8 && rand.N(4) > 0 {
		b[rand.N(len(b))] ^= 1 << rand.N(8)
		return b
	}
	return extreme()
}

func extreme() any {
	return pick[any](uint(0), uint(1), uint(math.MaxUint32), uint(math.MaxInt64), uint(1<<63),
		uint(math.MaxUint64-1), uint(math.MaxUint64), hash{}, lastKey, []any{}, noise(rand.N(70)))
}

// leaves names each leaf of an answer by its value and all of its key but the first 7 bytes.
func leaves(id byte, message []byte) (names []string) {
	var fields []any
	if rlp.DecodeBytes(message, &fields) != nil {
		return nil
	}
	pairs := func(list any) {
		for _, pair := range list.([]any) {
			names = append(names, string(encode(pair.([]any)[0].([]byte)[7:], pair.([]any)[1])[2:]))
		}
	}
	switch id - 1 {
	case getAccounts, getStorage:
		for _, leaf := range unpackBy(plainValues, message, id-1 == getAccounts) {
			names = append(names, string(leaf.key[7:])+string(leaf.value))
		}
	case getAccountRange:
		pairs(fields[1])
	case getSlots:
		for _, tree := range fields[1].([]any) {
			pairs(tree)
		}
	}
	return names
}

// others names the code, trie nodes, diffs and blocks of an answer, each by its bytes.
func (l *link) others(id byte, message []byte, codes *sync.Map) (names []string) {
	var fields []rlp.RawValue
	if rlp.DecodeBytes(message, &fields) != nil {
		return nil
	}
	switch id - 1 {
	case getCode, getNodes, getDiffs, getBlocks:
		for _, item := range decode[[]rlp.RawValue](fields[1]) {
			names = append(names, string(item))
		}
	case getPackedCode:
		// The answer is compressed. It has the first of the codes that were asked for, as far as its size goes.
		asked, _ := codes.LoadAndDelete(string(fields[0]))
		hashes, _ := asked.([]hash)
		left := int(decode[uint64](fields[1]))
		for _, h := range hashes {
			if code := must(rlp.EncodeToBytes(l.chain.blob(h))); len(code) <= left {
				names, left = append(names, string(code)), left-len(code)
			}
		}
	}
	return names
}

func (l *link) noteHeaders(message []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, signed := range decode[[][3]rlp.RawValue](message) {
		l.announced[keccak(signed[0])] = true
	}
}

func (l *link) hasAnnounced(b block) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.announced[b.id]
}

func (l *link) noteBlocks(message []byte, read *atomic.Int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, pair := range decode[[][2]rlp.RawValue](decode[[2]rlp.RawValue](message)[1]) {
		number := decode[header](decode[[3]rlp.RawValue](pair[0])[0]).Number
		l.blocks = append(l.blocks, delivery{number, now(), read})
		record(event{Node: l.joiner.name, Kind: "block", Value: int64(number)})
	}
}

// removedSince is the most that the blocks which were passed on since then can have taken from the joiner's store.
func (l *link) removedSince(ms int64) (bytes int64) {
	counted := map[uint64]bool{}
	for _, d := range l.deliveredBlocks() {
		if d.at >= ms && !counted[d.number] {
			counted[d.number] = true
			bytes += l.chain.all()[d.number].removedBytes
		}
	}
	return bytes
}

func (l *link) count(id byte, message []byte, codes *sync.Map) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if isAnswer(id) {
		l.answers[id-1].Add(int64(len(message)))
	}
	see := func(name string, bytes int) {
		if before, ok := l.seen[name]; ok && before < l.outages {
			l.again += int64(bytes)
		}
		l.seen[name] = l.outages
	}
	for _, name := range leaves(id, message) {
		see(name, len(name)+7)
		l.delivered.Store(now())
	}
	for _, name := range l.others(id, message, codes) {
		see(keccak([]byte(name)).Hex(), len(name))
	}
}

// stateBytes adds up the ranges, code, nodes and diffs that honest relays have passed on.
func (l *link) stateBytes() (sum int64) {
	for _, id := range []byte{getAccounts, getStorage, getDiffs, getPackedCode, getAccountRange, getSlots, getCode, getNodes} {
		sum += l.answers[id].Load()
	}
	return sum
}

// outage records what was fetched again since the last one, and starts the count anew.
func (l *link) outage(limit int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	record(event{Node: l.joiner.name, Kind: "refetched", Value: l.again, Limit: limit})
	l.outages++
	l.again = 0
}
