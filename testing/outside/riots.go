package main

// Crowds with bad fellows, crowds that meet faults in a random order, and what a crowd costs its server.

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"larkspur/outside/rand"
)

func crowdsAtLength() []story {
	return []story{{"riot", func() { riot("riot") }}, {"riot-healing", func() { riot("riot-healing", "--roll-forward", "never") }},
		{"one-copy", countCopiesOfState}, {"one-block", countCopiesOfBlocks}}
}

// addBadFellows gives each joiner three more fellows, which are one real joiner behind three taps. One alters its
// answers. One claims every cell, and answers nothing. One claims to be fetching every cell, and offers none.
func (p *party) addBadFellows() (accomplice *node, poisoned *atomic.Int64) {
	accomplice, poisoned = newNode(p.chain, p.server.name+"-accomplice", "--download-rate", "400KB"), new(atomic.Int64)
	accomplice.id = accomplice.keyOfFolder()
	(&tap{passes: p.count}).between(accomplice, p.server)
	poison := func(id byte, message []byte) []byte {
		if !answersExchange(id) && id != getPackedCode+1 {
			return message
		}
		poisoned.Add(1)
		return mutate(message)
	}
	for _, n := range p.joiners {
		n.begin("liars")
		for _, move := range []func(byte, []byte) []byte{poison, claimAll(2), claimAll(4)} {
			(&tap{isBad: true, passes: func(from, to *node, id byte, message []byte) []byte {
				if message = p.count(from, to, id, message); from == accomplice {
					return move(id, message)
				}
				return message
			}}).between(n, accomplice)
		}
	}
	return accomplice, poisoned
}

// claimAll puts every cell of every known part in one list of each Have, and empties the other. It lets no state pass.
func claimAll(field int) func(byte, []byte) []byte {
	return func(id byte, message []byte) []byte {
		if id < busy && asksForState(id-1) {
			return nil
		}
		if id != have {
			return message
		}
		fields, all := fieldsOf(message), bytes.Repeat([]byte{0xff}, 128)
		claims := []any{uint(0), all, uint(256), all}
		for i, part := range fieldsOf(fields[field]) {
			if i%2 == 0 && decode[uint](part) > 256 && len(claims) < 2*128 {
				claims = append(claims, part, all)
			}
		}
		fields[2], fields[4] = encode(), encode()
		fields[field] = encode(claims...)
		return must(rlp.EncodeToBytes(fields))
	}
}

func joinAmongBadFellows() {
	p, _ := newParty("bad-fellows", 3, "--serving-rate", "800KB")
	accomplice, poisoned := p.addBadFellows()
	go p.chain.keepGrowingUnevenly()
	go feed(p.chain, p.server)
	accomplice.start()
	p.start()
	p.awaitShare(p.fellows[p.joiners[0]], 50)
	p.joiners[0].restart()
	allGoOn(p.chain, p.joiners, "crowd", "a join among bad fellows")
	p.server.measure("answers that a bad fellow altered", poisoned.Load())
	auditAll(p.chain, p.nodes())
	stop(accomplice)
}

// riot has bad fellows, and strikes every joiner and the only server at random until the joiners have most of the keys.
func riot(name string, flags ...string) {
	p, _ := newParty(name, 5, "--serving-rate", "800KB")
	c := p.chain
	accomplice, poisoned := p.addBadFellows()
	go c.keepGrowingUnevenly()
	go feed(c, p.server)
	plays := []func(){func() {
		for range 3 {
			sleep(rand.N(8000))
			p.server.crashAtRandom()
			sleep(pick(0, 2000, longOutageMs))
			p.server.start()
		}
	}}
	for _, n := range p.joiners {
		n.flags = append(n.flags, flags...)
		plays = append(plays, func() {
			for percent := 10; percent < 95; percent += 5 + rand.N(25) {
				p.awaitShare(p.fellows[n], percent)
				p.fellows[n].strikeAtRandom()
			}
		})
	}
	accomplice.start()
	p.start()
	together(plays...)
	for _, n := range p.joiners {
		n.losePowerWhenSynced(c, "a join in a riot")
	}
	p.server.expect("crowd", poisoned.Load() > 0, "a bad fellow altered answers")
	auditAll(c, p.nodes())
	stop(accomplice)
}

func (f *fellow) strikeAtRandom() {
	n := f.joiner
	faults := []func(){
		n.restart,
		func() { n.crashAtRandom(); n.stumble(); n.start() },
		func() { n.crashAtRandom(); n.damage("rot during a join"); n.rot("*.log"); n.start() },
		func() { n.pause(rand.N(longOutageMs * time.Millisecond)) },
		func() { n.fault("cut"); f.cutOff(true); sleep(rand.N(4000)); f.cutOff(false) },
	}
	if n.disk.own {
		faults = append(faults,
			func() { n.onFullDisk(func() { n.disk.fill(); sleep(rand.N(4000)) }) },
			func() { n.onStalledDisk(func() { sleep(rand.N(4000)) }) })
	}
	pick(faults...)()
}

// countCopiesOfState has no faults, and a server whose uplink is the limit. One joiner may send very little.
func countCopiesOfState() {
	const cappedRate = 50_000
	p, _ := newParty("one-copy", 6, "--serving-rate", "300KB")
	capped := p.joiners[0]
	capped.flags = append(capped.flags, "--serving-rate", "50KB")
	var served, cappedBytes atomic.Int64
	for _, f := range p.fellows {
		for _, t := range f.taps {
			t.passes = func(from, to *node, id byte, message []byte) []byte {
				if from == p.server && (id == getAccounts+1 || id == getStorage+1) {
					served.Add(int64(len(unpack(message, id == getAccounts+1))))
				}
				if from == capped && id < busy && asksForState(id-1) {
					cappedBytes.Add(int64(len(message)))
				}
				return p.count(from, to, id, message)
			}
		}
	}
	go p.chain.keepGrowing()
	go feed(p.chain, p.server)
	started := now()
	p.start()
	allGoOn(p.chain, p.joiners, "crowd", "a join from a slow server")
	p.server.atMost("crowd", "leaves from the server, for each 100 of the state", 100*served.Load()/int64(p.leaves), 150)
	capped.atMost("crowd", "sent by a capped joiner, bytes a second", 1000*cappedBytes.Load()/(now()-started), cappedRate)
	auditAll(p.chain, p.nodes())
}

// countCopiesOfBlocks has six nodes on slow uplinks, each a peer of all the others.
func countCopiesOfBlocks() {
	c, genesis := newSlowChain("one-block", 4*time.Second)
	c.signsChunks = isEven
	var nodes []*node
	got := map[*node]*atomic.Int64{}
	counter := &tap{passes: func(_, to *node, id byte, message []byte) []byte {
		if id == chunks || id == getBlocks+1 {
			got[to].Add(int64(len(message)))
		}
		return message
	}}
	for i := range 6 {
		n := newNode(c, fmt.Sprint("one-block-", i), "--serving-rate", "15Mbit")
		for _, other := range nodes {
			counter.between(n, other)
		}
		nodes, got[n] = append(nodes, n), new(atomic.Int64)
	}
	for _, n := range nodes {
		n.found(genesis)
		n.load()
	}
	var madeBytes int64
	for range 2 * epochSize {
		c.rewriteSlots(pick(4500, 12_000))
		madeBytes += int64(c.head().Size)
		nodes[0].hand(c, c.head().Number)
		for _, n := range nodes {
			n.reaches(c, "chunks", "a large block")
		}
	}
	for _, n := range nodes[1:] {
		n.atMost("chunks", "received, for each 100 bytes of large blocks", 100*got[n].Load()/madeBytes, 130)
	}
	auditAll(c, nodes)
}
