package main

// Whether an indexer's copy would be the chain's state. It is if each page of a range is exact and names the very next
// key, if changes are exactly what differs between two states, and if each begin where the last ended.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
)

// The limits of docs/running/indexing.md.
const rangeAccounts, rangeSlots, rangeCodeBytes = 256, 1024, 1 << 20

// trueChanges has a function for each pair of roots, since many nodes send the same changes.
var trueChanges sync.Map

func word(leaf []byte) string {
	value, _, _ := rlp.SplitString(leaf)
	return common.BytesToHash(value).Hex()
}

// indexedAt is trueAt for an indexer's read.
func (r *read) indexedAt(p place) bool {
	if r.Query.IsBefore {
		p.number--
	}
	state := p.chain.open(p.block().Root)
	storageRoot := accountIn(state, keccak(r.Address[:])).Root
	var want any
	switch r.Method {
	case getChanges:
		var got changes
		from, ok := r.since(p)
		return ok && json.Unmarshal(r.Result, &got) == nil && !got.Gap && got.leads(from, p)
	case "eth_getStorageValues":
		value := func(slot hash) string { return word(must(p.chain.open(storageRoot).Get(keccak(slot[:]).Bytes()))) }
		want = map[common.Address][]string{r.Address: {value(r.Slot), value(hash{}), value(r.Slot)}}
	case "debug_accountRange":
		want = r.Query.accounts(p)
	default:
		want = r.Query.slots(p.chain, storageRoot)
	}
	return bytes.Equal(r.Result, shortened(want))
}

// since is where the changes that end at p begin.
func (r *read) since(p place) (place, bool) {
	if c := chainNamed(r.Query.SinceChain); c != nil {
		return place{c, r.Query.Since}, true
	}
	return place{p.chain, p.number - 1}, p.number > 0
}

func (q *query) leaves(c *chain, root hash) *trie.Iterator {
	return trie.NewIterator(must(c.open(root).NodeIterator(q.Start[:])))
}

func (q *query) accounts(p place) map[string]any {
	found, codeBytes := map[string]any{}, 0
	page := map[string]any{"root": fmt.Sprintf("%x", p.block().Root), "accounts": found}
	for leaves := q.leaves(p.chain, p.block().Root); leaves.Next(); {
		key, account := hash(leaves.Key), decode[types.StateAccount](leaves.Value)
		fields := map[string]any{"key": key, "balance": account.Balance.Dec(), "nonce": account.Nonce, "root": account.Root,
			"codeHash": hash(account.CodeHash)}
		if code := p.chain.blob(hash(account.CodeHash)); q.HasCode && len(code) > 0 {
			fields["code"] = hexutil.Bytes(code)
			codeBytes += len(code)
		}
		if len(found) == min(q.Count, rangeAccounts) || codeBytes > rangeCodeBytes && len(found) > 0 {
			page["next"] = key
			break
		}
		found["pre("+key.Hex()+")"] = fields
	}
	return page
}

func (q *query) slots(c *chain, root hash) map[string]any {
	found, page := map[hash]any{}, map[string]any{"storage": nil, "nextKey": nil}
	if root != types.EmptyRootHash {
		page["storage"] = found
	}
	for leaves := q.leaves(c, root); leaves.Next(); {
		if len(found) == min(q.Count, rangeSlots) {
			page["nextKey"] = hash(leaves.Key)
			break
		}
		found[hash(leaves.Key)] = map[string]any{"key": nil, "value": word(leaves.Value)}
	}
	return page
}

// differences has the new value of each leaf that differs, and nil for one that is gone.
func differences(before, after *trie.Trie) map[hash][]byte {
	onlyIn := func(t, other *trie.Trie) *trie.Iterator {
		nodes, _ := trie.NewDifferenceIterator(must(other.NodeIterator(nil)), must(t.NodeIterator(nil)))
		return trie.NewIterator(nodes)
	}
	found := map[hash][]byte{}
	for leaves := onlyIn(before, after); leaves.Next(); {
		found[hash(leaves.Key)] = nil
	}
	for leaves := onlyIn(after, before); leaves.Next(); {
		found[hash(leaves.Key)] = leaves.Value
	}
	return found
}

func changedAccounts(from, to place) []changedAccount {
	before, found := from.chain.open(from.block().Root), []changedAccount{}
	trees := map[[2]hash]map[string]string{} // thousands of contracts may be alike
	leaves := differences(before, to.chain.open(to.block().Root))
	for _, key := range slices.SortedFunc(maps.Keys(leaves), hash.Cmp) {
		change := changedAccount{Key: key.Hex(), Storage: map[string]string{}}
		if leaves[key] != nil {
			account := decode[types.StateAccount](leaves[key])
			change.Account = map[string]string{"balance": account.Balance.Hex(), "nonce": hexutil.EncodeUint64(account.Nonce),
				"codeHash": hexutil.Encode(account.CodeHash), "storageRoot": account.Root.Hex()}
			roots := [2]hash{accountIn(before, key).Root, account.Root}
			if trees[roots] == nil {
				trees[roots] = map[string]string{}
				for slot, leaf := range differences(from.chain.open(roots[0]), to.chain.open(roots[1])) {
					trees[roots][slot.Hex()] = word(leaf)
				}
			}
			change.Storage = trees[roots]
		}
		found = append(found, change)
	}
	return found
}

func (got *head) is(p place) bool {
	b := p.block()
	return got != nil && got.Hash == b.id && uint64(got.Number) == b.Number && got.StateRoot != nil && *got.StateRoot == b.Root
}

// leads tells whether these are exactly the changes between two blocks.
func (got *changes) leads(from, to place) bool {
	if !got.From.is(from) || !got.To.is(to) {
		return false
	}
	want, _ := trueChanges.LoadOrStore([2]hash{from.block().Root, to.block().Root},
		sync.OnceValue(func() json.RawMessage { return textOrHash(changedAccounts(from, to)) }))
	return bytes.Equal(got.Accounts, want.(func() json.RawMessage)())
}

func (h *history) findHead(e event, got *head) (place, bool) {
	p, ok := h.find(e, func(b block) bool { return got != nil && b.id == got.Hash })
	return p, ok && got.is(p)
}

func (h *history) changes(e event) {
	got := e.Changes
	to, ok := h.findHead(e, got.To)
	from, hasFrom := h.findHead(e, got.From)
	if h.hold("changes", e, ok && (got.Gap || hasFrom && got.leads(from, to))); !ok {
		return
	}
	h.hold("branch", e, h.during(e, to.chain.name))
	h.showed(e, to)
	if last, isLater := h.streams[e.Value]; isLater {
		// A node that always spoke of a gap would never be wrong.
		h.hold("unbroken", e, got.From.is(last) && !(got.Gap && h.during(e, "calm")))
	}
	h.streams[e.Value] = to
}

// log keeps the blocks whose logs a subscriber has, which must always be a piece of one chain.
func (h *history) log(e event) {
	p, ok := h.find(e, func(b block) bool { return b.id == e.Log.BlockHash })
	if !h.hold("logs", e, ok) {
		return
	}
	kept := h.logs[e.Value]
	if e.Log.Removed {
		h.logs[e.Value] = slices.DeleteFunc(kept, func(b block) bool { return b.id == e.Log.BlockHash })
		return
	}
	h.hold("logs", e, len(kept) == 0 || kept[len(kept)-1].id == p.block().parentID && kept[0].Number+uint64(len(kept)) == p.number)
	h.logs[e.Value] = append(kept, p.block())
}
