package main

// Blocks that travel in chunks, among forgers; and blocks from before the window.

import (
	"bytes"
	"crypto/ecdsa"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"larkspur/outside/rand"
)

type wantedChunks struct {
	Number   uint64
	Block    hash
	Indices  *big.Int
	WithList bool
}

type sentChunks struct {
	ID, Number uint64
	Indices    *big.Int
	Chunks     [][]byte
	List       *struct {
		Hashes     []hash
		Signatures [][]byte
	} `rlp:"optional"`
}

func (b block) chunks() [][]byte {
	return slices.Collect(slices.Chunk(b.body, max(2048, (len(b.body)+127)/128)))
}

func (b block) chunkHashes() (hashes []hash) {
	for _, chunk := range b.chunks() {
		hashes = append(hashes, keccak(chunk))
	}
	return hashes
}

func (b block) chunksSignedBy(keys ...*ecdsa.PrivateKey) (signatures []hexutil.Bytes) {
	var joined []byte
	for _, h := range b.chunkHashes() {
		joined = append(joined, h[:]...)
	}
	digest := keccak([]byte("lark/2 chunks"), b.id[:], keccak(joined).Bytes())
	for _, key := range keys {
		signatures = append(signatures, must(crypto.Sign(digest[:], key)))
	}
	return signatures
}

// rewriteSlots makes a block of 66 bytes for each slot. They are the same each time, so the state does not grow.
func (c *chain) rewriteSlots(count int) {
	keys := make([]hash, count)
	for i := range keys {
		keys[i] = keccak(slot(1, i).Bytes())
	}
	c.make(func(d *draft) { d.write(keccak(address(1).Bytes()), nil, withValues(keys, 32)) })
}

// keepGrowingUnevenly makes every third block just large enough for chunks.
func (c *chain) keepGrowingUnevenly() {
	repeat(intervalMs, func() {
		if c.head().Number%3 == 0 {
			c.rewriteSlots(520 + rand.N(200))
			return
		}
		c.halt.Lock()
		defer c.halt.Unlock()
		c.grow()
	})
}

func isEven(number uint64) bool { return number%2 == 0 }

func (n *node) askForChunks(p *peer) bool {
	blocks := n.chain.all()
	return n.askForChunksOf(p, blocks[max(0, len(blocks)-1-skewed(40))])
}

func (n *node) askForChunksOf(p *peer, b block) bool {
	indices := new(big.Int)
	for range 3 {
		indices.SetBit(indices, rand.N(max(1, len(b.chunks()))), 1)
	}
	return n.exchange(p, getChunks, encode(uint(1), wantedChunks{b.Number, b.Block, indices, rand.N(4) == 0}, uint(200_000)))
}

// chunks judges by the chains that the node may know, which have no block that was refused.
func (h *history) chunks(e event) {
	x := e.Exchange
	err := attempt(func() {
		if x.Message == haveChunks {
			for pair := range slices.Chunk(decode[[]*big.Int](x.Answer), 2) {
				if b, ok := h.find(e, func(b block) bool { return b.Number == pair[0].Uint64() }); !ok || pair[1].BitLen() > len(b.block().chunks()) {
					panic("it announces chunks that no block has")
				}
			}
			return
		}
		asked, got := decode[wantedChunks](fieldsOf(x.Asked)[1]), decode[sentChunks](x.Answer)
		if got.Number == 0 && got.Indices.Sign() == 0 && len(got.Chunks) == 0 && got.List == nil {
			return
		}
		p, ok := h.find(e, func(b block) bool { return b.Number == asked.Number && b.Block == asked.Block })
		if !ok || got.Number != asked.Number {
			panic("that is no block of the chain")
		}
		got.checkAt(p, asked)
	})
	e.What = fmt.Sprint(err)
	h.hold("chunks", e, err == nil)
}

func (got sentChunks) checkAt(p place, asked wantedChunks) {
	b := p.block()
	var want [][]byte
	for i, chunk := range b.chunks() {
		if got.Indices.Bit(i) == 1 {
			want = append(want, chunk)
		}
	}
	if len(want) == 0 {
		panic("neither chunks nor a refusal")
	}
	if new(big.Int).AndNot(got.Indices, asked.Indices).Sign() != 0 || !slices.EqualFunc(got.Chunks, want, bytes.Equal) {
		panic("other chunks")
	}
	if got.List == nil {
		return
	}
	isSame := func(a []byte, b hexutil.Bytes) bool { return bytes.Equal(a, b) }
	isSigned := slices.EqualFunc(got.List.Signatures, b.chunksSignedBy(p.chain.validators(b.Epoch)[:3]...), isSame)
	if !asked.WithList || !isSigned || !slices.Equal(got.List.Hashes, b.chunkHashes()) {
		panic("another list")
	}
}

// forgeChunks spoils one chunk of an answer, and makes its list agree. It returns nil if there is none.
func forgeChunks(message []byte) []byte {
	got := decode[sentChunks](message)
	if len(got.Chunks) == 0 {
		return nil
	}
	got.Chunks[0][rand.N(len(got.Chunks[0]))]++
	if got.List != nil && rand.N(2) == 0 {
		got.List.Hashes[got.Indices.TrailingZeroBits()] = keccak(got.Chunks[0])
	}
	return must(rlp.EncodeToBytes(got))
}

// relayAmongForgers has four nodes in a row, on slow links. The two in the middle also have quick peers that forge
// chunks, and come back from a new address whenever they are dropped.
func relayAmongForgers() {
	c, genesis := newSlowChain("chunks", 4*time.Second)
	c.signsChunks = isEven
	var announced sync.Map
	var early, forged atomic.Int64
	source := newNode(c, "chunks-0")
	honest := &tap{passes: func(from, _ *node, id byte, message []byte) []byte {
		if id == headers {
			for _, signed := range decode[[]signedHeader](message) {
				announced.Store(signed.Header.hash(), true)
			}
		}
		if id == haveChunks && len(message) > 1 && from != source {
			early.Add(1)
		}
		sleep(len(message) / 500)
		return message
	}}
	forger := &tap{passes: func(from, _ *node, id byte, message []byte) []byte {
		if id == chunks && from == source && rand.N(2) == 0 {
			if lie := forgeChunks(message); lie != nil {
				forged.Add(1)
				return lie
			}
		}
		return message
	}}
	nodes := []*node{source}
	for i := 1; i < 4; i++ {
		nodes = append(nodes, newNode(c, fmt.Sprint("chunks-", i)))
		honest.between(nodes[i], nodes[i-1])
	}
	for _, n := range nodes {
		n.found(genesis)
		n.load()
		n.loadLark2()
	}
	done := make(chan struct{})
	for _, n := range nodes[1:3] {
		n.begin("liars")
		go repeatUntil(done, 200, func() {
			forger.join(source, n, source.greetLark(newIP(), newKey(), 2), n.greetLark(newIP(), newKey(), 2))
		})
	}
	for round := range 2 * epochSize {
		if round%5 == 2 {
			wrong := source.refuseLargeBlock()
			_, isOut := announced.Load(wrong.id)
			source.expect("refused", !isOut, "the header of a large block that was refused is not passed on")
		}
		c.rewriteSlots(pick(520, 1500, 4500))
		source.hand(c, c.head().Number)
		if round%3 == 2 {
			sleep(rand.N(200))
			nodes[round/3%len(nodes)].restart()
		}
		for _, n := range nodes {
			n.reaches(c, "chunks", "a large block among forgers")
		}
	}
	close(done)
	source.measure("answers with a forged chunk", forged.Load())
	source.expect("chunks", forged.Load() > 0 && early.Load() > 0, "chunks were forged (%d), and offered before their block was whole (%d)", forged.Load(), early.Load())
	auditAll(c, nodes)
}

// refuseLargeBlock hands in one with a wrong root, and one with a stranger's signature on its list, while a peer asks for their chunks.
func (n *node) refuseLargeBlock() block {
	c, large := n.chain, func(c *chain) { c.rewriteSlots(4500) }
	wrong, badlySigned := c.withWrongRoot(large), c.fork(c.head().Number)
	large(badlySigned)
	b, done := badlySigned.head(), make(chan struct{})
	p := n.dialLark2(newIP())
	if n.expect("alive", p != nil, "it takes a peer"); p == nil {
		return wrong.head()
	}
	defer p.Close()
	n.fault("large blocks that must be refused")
	together(func() { repeatUntil(done, 2, func() { n.askForChunksOf(p, pick(wrong.head(), b)) }) }, func() {
		defer close(done)
		got := n.offerWith(patient, wrong, wrong.head())
		n.expect("refused", got.isRefusal(), "a large block with a wrong root is refused: %v", got.Error)
		v := c.validators(b.Epoch)
		got = n.callWith(patient, "larkspur_submitBlock", hexutil.Bytes(encode(c.sign(b.header)...)), hexutil.Bytes(b.body), b.chunksSignedBy(v[0], v[1], newKey()))
		n.expect("refused", got.isRefusal(), "a block with a stranger's signature on its chunks is refused: %v", got.Error)
		sleep(hearingMs)
	})
	return wrong.head()
}

// catchUpByOldBlocks has a node join, and then stay away for five windows at a time. It gets no state after its join.
// Its server loses power meanwhile, so the blocks come from the disk. The last time that disk is damaged, and the node may heal.
func catchUpByOldBlocks() {
	c, genesis := newChain("backlog.toml", time.Hour, 3000, 2000)
	c.signsChunks, c.keepsOldBlocks = isEven, true
	server, n := founder(c, genesis, "backlog-server", nil), newNode(c, "backlog")
	var isStateBarred atomic.Bool
	var blockBytes atomic.Int64
	(&tap{passes: func(_, _ *node, id byte, message []byte) []byte {
		if id == getBlocks+1 {
			sleep(len(message) / 500)
			blockBytes.Add(int64(len(message)))
		}
		if isStateBarred.Load() && asksForState(id) {
			return nil
		}
		return message
	}}).between(n, server)
	server.load()
	server.loadLark2()
	server.hand(c, c.extend(3).Number-2)
	n.start()
	n.load()
	n.loadLark2()
	n.confirmOnlyWhatItChecked(server)
	go c.keepGrowingUnevenly()
	go feed(c, server)
	for round := range 3 {
		n.recovers(c, "its last absence")
		n.crashAtRandom()
		for range 10 {
			c.rewriteSlots(pick(520, 1500))
			c.halt.Lock()
			c.extend(retained/2 - 1)
			c.halt.Unlock()
		}
		server.recovers(c, "many blocks")
		server.losePower()
		if isStateBarred.Store(round < 2); round == 2 {
			server.damage("a rotten block log")
			for range 10 {
				server.rot("blocks.*")
			}
		}
		server.start()
		server.recovers(c, "a power cut")
		before, head := blockBytes.Load(), c.head().Number
		if n.start(); round == 1 {
			n.until("backlog", "it fetches old blocks", func(status) bool { return blockBytes.Load() > before+150_000 })
			sleep(rand.N(1 << rand.N(8)))
			n.crashAtRandom()
			n.start()
		}
		s := n.until("backlog", "it is synced after five windows", func(s status) bool { return s.State == "synced" && number(s) > head })
		n.offerAgain(c.all()[head-4*retained : head])
		n.losePower()
		n.audit(c, number(s))
		n.start()
	}
	auditAll(c, []*node{n, server})
}

// offerAgain hands in blocks that the node is past. It confirms none that it applied together or healed over.
func (n *node) offerAgain(blocks []block) {
	var unchecked int64
	for _, b := range blocks {
		got := n.offerWith(patient, n.chain, b)
		if n.expect("refused", !got.isRefusal(), "a block that it is past is not refused: %v", got.Error); got.isPassed() {
			unchecked++
		}
	}
	n.measure("blocks of a backlog that it does not confirm", unchecked)
}

// confirmOnlyWhatItChecked is for a node that joins at the head of a chain which stands still.
func (n *node) confirmOnlyWhatItChecked(server *node) {
	c := n.chain
	joinedAt := c.head()
	for range 2 {
		n.reaches(c, "recovers", "its join")
		got := n.offerWith(patient, c, joinedAt)
		n.expect("refused", got.isPassed() && strings.Contains(got.Error.Message, fmt.Sprint("needs block ", c.head().Number+1)),
			"the block that it joined at is not confirmed, and it names the next: %v", got.Error)
		server.hand(c, c.extend(1).Number)
		n.reaches(c, "recovers", "one more block")
		n.restart()
	}
	n.reaches(c, "recovers", "a restart")
}

func auditAll(c *chain, nodes []*node) {
	c.halt.Lock()
	var audits []func()
	for _, n := range nodes {
		audits = append(audits, func() { n.audit(c, n.held()) })
	}
	together(audits...)
	for _, n := range nodes {
		stop(n)
	}
}
