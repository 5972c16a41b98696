package main

// The clients of docs/running/indexing.md, and a subscriber to logs. Ranges and changes are recorded as reads, so all
// that is claimed of a read is claimed of them.

import (
	"bytes"
	"encoding/json"
	"maps"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/gorilla/websocket"

	"larkspur/outside/rand"
)

const (
	getChanges = "larkspur_getChanges"
	// The most accounts and slots on a page of changes.
	pageLeaves = 2048
	// A longer answer is recorded by its hash, or the record would be as large as many states.
	recordedBytes = 1000
)

var indexersReads = []string{"eth_getStorageValues", "debug_accountRange", "debug_storageRangeAt", getChanges}

// A query is what an indexer's read has beside its account and its block.
type query struct {
	Start   hash
	Count   int
	HasCode bool `json:",omitempty"`
	// Slots are asked for as they were before the block.
	IsBefore bool `json:",omitempty"`
	// The earlier block of changes, unless that is left to be the parent.
	SinceChain string `json:",omitempty"`
	Since      uint64 `json:",omitempty"`
}

type changedAccount struct {
	Key     string            `json:"key"`
	Account map[string]string `json:"account"`
	Storage map[string]string `json:"storage"`
}

type pageOfChanges struct {
	From, To *head
	Gap      bool
	Accounts []changedAccount
	Next     *string
}

// changes are all the pages between two blocks.
type changes struct {
	From, To *head
	Gap      bool `json:",omitempty"`
	Accounts json.RawMessage
}

// shortened is the same for two values exactly if they are the same JSON.
func shortened(value any) json.RawMessage {
	var tree any
	decoder := json.NewDecoder(bytes.NewReader(must(json.Marshal(value))))
	decoder.UseNumber()
	check(decoder.Decode(&tree))
	return textOrHash(tree)
}

func textOrHash(value any) json.RawMessage {
	text := must(json.Marshal(value))
	if len(text) > recordedBytes {
		return must(json.Marshal(keccak(text)))
	}
	return text
}

// indexersParams completes a read by one of indexersReads.
func (r *read) indexersParams(c *chain, at any) []any {
	q := &query{Count: pick(1, 2, 1+rand.N(20), 1+rand.N(20), skewed(2000)+1), HasCode: rand.N(2) == 0}
	r.Query = q
	switch r.Method {
	case "eth_getStorageValues":
		return []any{map[string][]hash{hexutil.Encode(r.Address[:]): {r.Slot, {}, r.Slot}}, at}
	case "debug_accountRange":
		q.Start = pick(hash{}, hash(noise(32)), keccak(r.Address[:]), hash{0xff, 0xf0})
		return []any{at, q.Start, q.Count, !q.HasCode, true, true}
	case "debug_storageRangeAt":
		q.Start = pick(hash{}, hash(noise(32)), keccak(r.Slot[:]))
		var index any
		if q.IsBefore = r.Block > 0 && rand.N(3) == 0; q.IsBefore {
			index = 0
		}
		return []any{at, index, pick[any](r.Address, keccak(r.Address[:])), q.Start, q.Count}
	}
	if r.Block > 0 && rand.N(2) == 0 {
		return []any{at}
	}
	// It may be the later of the two.
	near := r.Block
	if near == latest {
		near = int(c.head().Number)
	}
	q.SinceChain, q.Since = c.name, min(uint64(max(0, near+1-rand.N(5))), c.head().Number)
	return []any{at, c.all()[q.Since].id}
}

// index makes one of an indexer's reads. Changes of more than three pages are left to the subscription.
func (n *node) index() {
	c := n.someChain()
	r, params := n.newRead(c, pick(indexersReads...))
	sent := now()
	r.reply = n.call(r.Method, params...)
	switch {
	case r.Error != nil:
	case r.Result == nil:
		return
	case r.Method == getChanges:
		var page pageOfChanges
		if json.Unmarshal(r.Result, &page); page.Next != nil {
			n.expect("changes", page.leaves() > pageLeaves/2, "only a page that is well filled has a next one")
		}
		for pages := 1; page.Next != nil; pages++ {
			var next pageOfChanges
			if pages == 3 || json.Unmarshal(n.call(getChanges, page.To.Hash, page.From.Hash, page.Next).Result, &next) != nil {
				return
			}
			next.follow(page.Accounts)
			page = next
		}
		r.Result = must(json.Marshal(page.whole()))
	default:
		r.Result = shortened(r.Result)
	}
	record(event{Node: n.name, Kind: "read", Sent: sent, Chain: c.name, Read: &r})
}

func (p *pageOfChanges) leaves() (count int) {
	for _, account := range p.Accounts {
		count += 1 + len(account.Storage)
	}
	return count
}

func (p *pageOfChanges) whole() *changes {
	return &changes{p.From, p.To, p.Gap, textOrHash(append([]changedAccount{}, p.Accounts...))}
}

// follow puts the earlier pages' accounts before its own.
func (p *pageOfChanges) follow(earlier []changedAccount) {
	if len(earlier) > 0 && len(p.Accounts) > 0 && earlier[len(earlier)-1].Key == p.Accounts[0].Key {
		maps.Copy(earlier[len(earlier)-1].Storage, p.Accounts[0].Storage)
		p.Accounts = p.Accounts[1:]
	}
	p.Accounts = append(earlier, p.Accounts...)
}

// subscribe gives `hear` each result of one subscription, and an event for it, until the connection ends.
func subscribe[T any](n *node, to string, hear func(result *T, e event)) {
	socket, _, err := websocket.DefaultDialer.Dial(strings.Replace(n.url(), "http", "ws", 1), nil)
	if err != nil {
		return
	}
	defer socket.Close()
	stream := streams.Add(1)
	socket.WriteMessage(websocket.TextMessage, request("eth_subscribe", to))
	for {
		var message struct{ Params struct{ Result *T } }
		sent := now()
		_, text, err := socket.ReadMessage()
		if err != nil {
			return
		}
		if err := json.Unmarshal(text, &message); err != nil {
			n.expect("http", false, "a message of %s has the documented form: %v", to, err)
		} else if got := message.Params.Result; got != nil {
			hear(got, event{Node: n.name, Sent: sent - hearingMs, Value: stream})
		}
	}
}

// hearChanges records each head's changes, once it has their last page or is told of a gap.
func (n *node) hearChanges() {
	var unfinished *pageOfChanges
	subscribe(n, "stateChanges", func(page *pageOfChanges, e event) {
		if page.leaves() > pageLeaves {
			n.expect("changes", false, "a page has %d accounts and slots", page.leaves())
		}
		if unfinished != nil {
			ends := func(p *pageOfChanges) []byte { return must(json.Marshal([]*head{p.From, p.To})) }
			n.expect("changes", bytes.Equal(ends(page), ends(unfinished)), "a head's pages end before the next head's begin")
			page.follow(unfinished.Accounts)
		}
		if unfinished = page; page.Next == nil {
			unfinished, e.Kind, e.Changes = nil, "changes", page.whole()
			record(e)
		}
	})
}

// A log is the one that our root source has in each block.
type log struct {
	BlockHash hash
	Removed   bool
}

func (n *node) hearLogs() {
	subscribe(n, "logs", func(got *log, e event) {
		e.Kind, e.Log = "log", got
		record(e)
	})
}
