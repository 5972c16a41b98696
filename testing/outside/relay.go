package main

// Joiners reach servers only through relays, which see every message in the clear. An honest relay
// counts the leaves that it delivers twice; a lying one alters what passes.

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/rlp"
)

// A link is all that lies between one joiner and the network.
type link struct {
	joiner        *node
	chain         *chain
	cut, withheld atomic.Bool       // nothing passes; no request for state or blocks passes
	hidesBlocks   bool              // its peers say that they have none
	delivered     atomic.Int64      // when an honest relay last passed leaves on
	barred        [256]atomic.Bool  // by their id, the requests that do not pass
	answers       [256]atomic.Int64 // by their request's id, the bytes of the answers that honest relays passed on

	mu      sync.Mutex
	outages int
	seen    map[string]int // for each leaf, the number of outages before it was last delivered
	again   int64          // bytes of leaves from before the last outage, delivered since
	blocks  []delivery     // in the order in which relays passed them on
}

type delivery struct {
	number uint64
	at     int64
}

// In place of `lieEvery`, for a relay that holds back the last byte of each answer.
const stalls = -1

// Such relays let go together, this often.
const stallMs = 3000

// relay adds a peer to the joiner's flags. It alters one answer in `lieEvery`, or none for 0.
func (l *link) relay(server *node, lieEvery int) {
	key, ip := newKey(), newIP()
	listener := must(net.Listen("tcp", ip+":0"))
	l.joiner.flags = append(l.joiner.flags, "--peer", fmt.Sprintf("enode://%x@%s", public(key), listener.Addr()))
	serve := func(conn net.Conn) {
		defer conn.Close()
		up, err := server.greet(ip)
		if err != nil {
			return
		}
		defer up.Close()
		if down, err := shake(conn, key, nil, hello(key)); err == nil {
			go l.pass(down, up, lieEvery)
			l.pass(up, down, lieEvery)
		}
	}
	go func() {
		for {
			go serve(must(listener.Accept()))
		}
	}()
}

func (l *link) pass(from, to *peer, lieEvery int) {
	defer to.Close()
	for {
		id, message, err := from.receive()
		if err != nil {
			return
		}
		asks := id >= getBlocks && id%2 == 1
		for l.cut.Load() {
			sleep(10)
		}
		if id == holding && l.hidesBlocks {
			message = encode(decode[[]rlp.RawValue](message)[0], []uint64{})
		}
		if id == getBlocks+1 {
			l.noteBlocks(message)
		}
		switch lies := lieEvery > 0 && rand.N(lieEvery) == 0; {
		case asks && id != getHandovers && l.withheld.Load(), l.barred[id].Load():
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
			l.count(id, message)
		}
		to.send(id, message)
	}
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
		for _, leaf := range unpack(message, id-1 == getAccounts) {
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

func (l *link) noteBlocks(message []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, pair := range decode[[][2]rlp.RawValue](decode[[2]rlp.RawValue](message)[1]) {
		l.blocks = append(l.blocks, delivery{decode[header](decode[[3]rlp.RawValue](pair[0])[0]).Number, now()})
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

func (l *link) count(id byte, message []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if id > getBlocks && id%2 == 0 {
		l.answers[id-1].Add(int64(len(message)))
	}
	for _, name := range leaves(id, message) {
		if before, ok := l.seen[name]; ok && before < l.outages {
			l.again += int64(len(name) + 7)
		}
		l.seen[name] = l.outages
		l.delivered.Store(now())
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
