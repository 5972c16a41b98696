package main

// The load: clients that ask every node for its status, for reads and for ranges from start to end,
// whatever is being done to it. They judge nothing.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"larkspur/outside/rand"
)

const latest, invented = -1, -1

// How long a message may lie in a socket or a queue of a healthy machine before it is acted on.
const hearingMs = 1000

var (
	lastKey = common.MaxHash
	streams atomic.Int64 // numbers the filters and subscriptions
)

type read struct {
	Method  string
	Address common.Address
	Slot    hash
	Block   int    // a number, or latest
	ByHash  bool   `json:",omitempty"`
	Query   *query `json:",omitempty"`
	reply
}

type head struct {
	Number    hexutil.Uint64
	Hash      hash
	StateRoot *hash `json:",omitempty"` // a filter gives only the hash
}

type served struct {
	Request        byte
	Block          int // whose root was named, or invented
	Account, First hash
	Answer         []byte
}

func (n *node) load() {
	each := func(pauseMs int, step func()) {
		go func() {
			for ; !over.Load() && !n.isRetired.Load(); sleep(pauseMs) {
				step()
			}
		}()
	}
	each(50, func() { n.status() })
	each(200, n.probe)
	each(10, func() { n.readSome(1) })
	each(500, func() { n.readSome(2 + rand.N(8)) })
	each(100, func() { n.readBy(func() string { return "eth_call" }, 1) }) // apart, since calls come last for the processor
	each(100, func() { n.prove(n.current.Load(), latest) })                // apart, since the others wait for blocks that are arriving
	each(200, n.index)
	each(200, n.hearChanges)
	if n.isSourced {
		each(200, n.hearLogs)
	}
	each(200, n.hearHeads)
	each(200, n.pollHeads)
	ip := newIP()
	each(200, func() {
		if p := n.dial(ip); p != nil {
			defer p.Close()
			p.hears = n.noteHeaders
			for n.askOnce(p) && (rand.N(4) > 0 || n.askForChain(p)) {
				sleep(20)
			}
			ip = newIP() // a node that is syncing bans an address that keeps asking
		}
	})
}

// probe asks in the other ways whether the node is synced, and whether it works.
func (n *node) probe() {
	ask := func(what string, saysSynced func() bool) {
		sent := now()
		record(event{Node: n.name, Kind: "ready", What: what, Sent: sent, Met: saysSynced()})
	}
	ask("/ready", func() bool { code, _ := n.fetch("/ready", nil); return code == 200 })
	switch rand.N(4) {
	case 0:
		ask("eth_syncing", func() bool { return string(n.call("eth_syncing").Result) == "false" })
	case 1:
		ask("larkspur_synced", func() bool {
			_, text := n.fetch("/metrics", nil)
			return bytes.Contains(text, []byte("\nlarkspur_synced 1"))
		})
	case 2:
		if code, text := n.fetch("/health", nil); code != 0 {
			n.expect("alive", code == 200, "/health is 200: %s", text)
		}
	}
}

// hearHeads records the heads that one subscription gets, until its connection ends.
func (n *node) hearHeads() {
	subscribe(n, "newHeads", func(got *head, e event) {
		if got.StateRoot == nil {
			got.StateRoot = &hash{} // which is wrong: only a filter may leave it out
		}
		e.Kind, e.Head = "head", got
		record(e)
	})
}

// pollHeads does the same for a filter. It ends when a poll may have taken heads that never arrived.
func (n *node) pollHeads() {
	made := now()
	id, stream := n.call("eth_newBlockFilter").Result, streams.Add(1)
	for polled := made; id != nil && !n.isRetired.Load(); sleep(pick(200, 200, 4000)) {
		sent := now()
		got := n.call("eth_getFilterChanges", id)
		var hashes []hash
		switch {
		case got.Error != nil && got.Error.Code == -32000:
			record(event{Node: n.name, Kind: "filter lost", Sent: made})
			return
		case got.Error != nil:
			continue
		case json.Unmarshal(got.Result, &hashes) != nil:
			return
		}
		for _, hash := range hashes {
			record(event{Node: n.name, Kind: "head", Sent: polled, Value: stream, Head: &head{Hash: hash}})
		}
		polled = sent
	}
}

// someChain is mostly the one that the node must follow, and otherwise any that it has known.
func (n *node) someChain() *chain {
	return pick(n.current.Load(), n.current.Load(), pick(n.chains()...))
}

func anyPlainRead() string {
	return pick("eth_getBalance", "eth_getTransactionCount", "eth_getCode", "eth_getStorageAt", "eth_getProof", "eth_getProof",
		pick("eth_getAccount", "eth_getAccountInfo"), pick("eth_blockNumber", "eth_getBlockByNumber"))
}

// newRead returns a read, and its parameters.
func (n *node) newRead(c *chain, method string) (read, []any) {
	i, blocks := skewed(2*accounts), c.all()
	r := read{Address: address(i), Slot: slot(i, skewed(2*slotsOf(i))), Block: latest, Method: method}
	at := pick[any]("latest", "latest", "pending", "safe", "finalized")
	if n.isSourced {
		at = "latest"
	}
	// Under a root source, a block that is not held is the source's word.
	isStateRead := r.Method != "eth_blockNumber" && r.Method != "eth_getBlockByNumber"
	if rand.N(2) == 0 && (isStateRead || r.Method == "eth_getBlockByNumber" && !n.isSourced) {
		r.Block, r.ByHash = max(0, len(blocks)-1-rand.N(2*retained)), rand.N(3) > 0
		if at = hexutil.Uint64(r.Block); r.ByHash {
			at = pick[any](blocks[r.Block].id, map[string]hash{"blockHash": blocks[r.Block].id})
		}
	}
	if slices.Contains(indexersReads, r.Method) {
		params := r.indexersParams(c, at)
		return r, params
	}
	switch r.Method {
	case "eth_blockNumber":
		return r, nil
	case "eth_getBlockByNumber":
		if r.ByHash {
			r.Method, at = "eth_getBlockByHash", blocks[r.Block].id
		}
		return r, []any{at, false}
	case "eth_call":
		return r, callParams(readingCode, r.Address, r.Slot, at)
	case "eth_getStorageAt":
		return r, []any{r.Address, r.Slot, at}
	case "eth_getProof":
		return r, []any{r.Address, []hash{r.Slot}, at}
	}
	return r, []any{r.Address, at}
}

// readSome makes one call, or a batch of more.
func (n *node) readSome(count int) { n.readBy(anyPlainRead, count) }

func (n *node) readBy(method func() string, count int) {
	c, reads, calls := n.someChain(), make([]read, count), make([]json.RawMessage, count)
	for i := range count {
		var params []any
		reads[i], params = n.newRead(c, method())
		calls[i] = numberedRequest(i, reads[i].Method, params...)
	}
	body, sent := []byte(calls[0]), now()
	if count > 1 {
		body = must(json.Marshal(calls))
	}
	code, answer := n.fetch("/", body)
	if count == 1 {
		answer = fmt.Appendf(nil, "[%s]", answer)
	}
	var replies []struct {
		ID int
		reply
	}
	if code != 200 || json.Unmarshal(answer, &replies) != nil {
		return
	}
	if count > 1 {
		n.expect("http", len(replies) == count, "a batch of %d has %d answers", count, len(replies))
	}
	for _, got := range replies {
		reads[got.ID].reply = got.reply
		record(event{Node: n.name, Kind: "read", Sent: sent, Chain: c.name, Read: &reads[got.ID]})
	}
}

func (n *node) askOnce(p *peer) bool {
	c := n.someChain()
	blocks := c.all()
	s := served{Request: pick[byte](getAccountRange, getSlots, getNodes, getAccounts, getDiffs), First: hash(noise(32)),
		Account: keccak(address(skewed(contracts)).Bytes()), Block: max(invented, len(blocks)-1-rand.N(2*retained))}
	if rand.N(10) == 0 {
		s.Block = invented
	}
	return n.askFor(p, c, &s)
}

// askFor records the answer to a request, and tells whether one came.
func (n *node) askFor(p *peer, c *chain, s *served) bool {
	root := hash(noise(32))
	if s.Block != invented {
		root = c.all()[s.Block].Root
	}
	id, size, sent := uint(1), uint(2000), now()
	message := encode(id, root, s.First, lastKey, size)
	switch s.Request {
	case getSlots:
		message = encode(id, root, []hash{s.Account}, s.First, lastKey, size)
	case getDiffs:
		message = encode(id, root, uint(0), [][][]byte{{{}, {0}}}, size) // the top node, of which we have nothing
	case getNodes:
		message = encode(id, root, [][][]byte{{s.path()}}, size)
	}
	var err error
	if s.Answer, err = p.ask(s.Request, message); err == nil {
		record(event{Node: n.name, Kind: "served", Sent: sent, Chain: c.name, Served: s})
	}
	return err == nil
}

// path is two nibbles, in compact form.
func (s *served) path() []byte { return []byte{0, s.First[0]} }
