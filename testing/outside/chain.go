package main

// The truth: a state and a signed chain, made from docs/design/lark.md with go-ethereum's trie. Every
// root ever made stays readable, so any answer can be judged after the run.

import (
	"bytes"
	"crypto/ecdsa"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/triedb/database"
	"github.com/holiman/uint256"

	"larkspur/outside/rand"
)

type hash = common.Hash

const (
	networkID  = 77
	intervalMs = 1000
	retained   = 12 // a join lasts several windows
	epochSize  = 10 // blocks, so that every long outage spans a handover
	accounts   = 30_000
	contracts  = 3_000  // the first accounts; their storage shrinks from a giant to a dozen slots
	giant      = 50_000 // more than one checkpoint of the strictest joiner
)

type header struct {
	Network, Number uint64
	Parent          hash
	TimeMs          uint64
	Root, Block     hash
	Size            uint64
	Genesis         hash
	Epoch           uint64
	Handover, Next  hash
}

type block struct {
	header
	// The hashes by which clients know it and its parent.
	id, parentID hash
	eth          *ethBlock // if its chain has real hashes
	madeMs       int64     // which its own time need not be
	body         []byte
	// The most that it takes from the flat size of any part of the state.
	removedBytes int64
}

type chain struct {
	name        string
	file        string // the name of its network file
	intervalMs  int64
	retained    uint64
	bootnodes   []string
	signsChunks func(number uint64) bool // if it is set, whose list of chunks the validators sign
	halt        sync.Mutex               // held while it stands still
	restarts    sync.Map                 // the epoch that a restart began, by the hash of the header that it went on from
	aheadMs     atomic.Uint64            // by how much its validators' clock is ahead
	strays      sync.Map                 // the numbers of misdated headers that its validators have signed
	sets        sync.Map                 // the validators' keys, by epoch
	blobs       *sync.Map                // trie nodes and code, or a function that makes it, by hash
	mu          sync.Mutex
	blocks      []block
	// The same as a block's, for the one that is being made.
	removedBytes int64
	// Its nodes serve blocks from before the window, as they do by default.
	keepsOldBlocks bool
	// A root source gives its headers as those after the Amsterdam fork.
	namesAccessLists bool
	// A root source gives its blocks as real Ethereum blocks, so a node need not trust that source.
	hasRealHashes bool
	// If it is set, those lists exist, and this makes one of its entries.
	listOf func(entries []any) []byte
}

var (
	chains sync.Map // by name
	forks  atomic.Int64
)

func chainNamed(name string) *chain {
	found, _ := chains.Load(name)
	c, _ := found.(*chain)
	return c
}

func (c *chain) freshMs() int64 { return 8 * c.intervalMs }

func address(i int) common.Address { return common.BigToAddress(big.NewInt(int64(i) + 1)) }
func slot(i, j int) hash           { return common.BigToHash(big.NewInt(int64(i)<<32 | int64(j))) }
func slotsOf(i int) int            { return 12 + giant/(i+1)/(1+i/3) }
func keccak(b ...[]byte) hash      { return crypto.Keccak256Hash(b...) }
func encode(v ...any) []byte       { return must(rlp.EncodeToBytes(v)) }
func newKey() *ecdsa.PrivateKey    { return must(crypto.GenerateKey()) }
func (h header) hash() hash        { return keccak(must(rlp.EncodeToBytes(h))) }

func noise(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(1 + rand.N(255))
	}
	return b
}

// skewed draws below n, mostly small numbers, so that reads meet what blocks change.
func skewed(n int) int { return rand.N(1 + rand.N(1+rand.N(1+n>>rand.N(12)))) }

func (h header) signedBy(keys ...*ecdsa.PrivateKey) []any {
	var signatures [][]byte
	for _, key := range keys {
		digest := keccak([]byte("lark/1 header"), h.hash().Bytes())
		signatures = append(signatures, must(crypto.Sign(digest[:], key)))
	}
	return []any{h, signatures, []common.Address{}}
}

// validators are four for each epoch, and no two epochs share one.
func (c *chain) validators(epoch uint64) []*ecdsa.PrivateKey {
	keys, ok := c.sets.Load(epoch)
	if !ok {
		keys, _ = c.sets.LoadOrStore(epoch, []*ecdsa.PrivateKey{newKey(), newKey(), newKey(), newKey()})
	}
	return keys.([]*ecdsa.PrivateKey)
}

func (c *chain) addresses(epoch uint64) (found []common.Address) {
	for _, key := range c.validators(epoch) {
		found = append(found, crypto.PubkeyToAddress(key.PublicKey))
	}
	return found
}

// sign uses three validators of four: the fewest that are enough.
func (c *chain) sign(h header) []any {
	signed := h.signedBy(c.validators(h.Epoch)[:3]...)
	if h.Next != (hash{}) {
		signed[2] = c.addresses(h.Epoch + 1)
	}
	return signed
}

func (c *chain) NodeReader(hash) (database.NodeReader, error)  { return c, nil }
func (c *chain) Node(_ hash, _ []byte, h hash) ([]byte, error) { return c.blob(h), nil }
func (c *chain) open(root hash) *trie.Trie                     { return must(trie.New(trie.TrieID(root), c)) }

func (c *chain) blob(h hash) []byte {
	found, _ := c.blobs.Load(h)
	if remake, ok := found.(func() []byte); ok {
		return remake()
	}
	blob, _ := found.([]byte)
	return blob
}

func (c *chain) all() []block {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.blocks
}

func (c *chain) head() block {
	blocks := c.all()
	return blocks[len(blocks)-1]
}

// await returns a block, as soon as it has been made.
func (c *chain) await(number uint64) block {
	for c.head().Number < number {
		sleep(5)
	}
	return c.all()[number]
}

func (c *chain) commit(t *trie.Trie) hash {
	root, set := t.Commit(false)
	if set != nil {
		for _, node := range set.Nodes {
			c.blobs.Store(node.Hash, node.Blob)
		}
	}
	return root
}

func accountIn(state *trie.Trie, key hash) *types.StateAccount {
	account := types.NewEmptyStateAccount()
	if blob := must(state.Get(key[:])); blob != nil {
		check(rlp.DecodeBytes(blob, account))
	}
	return account
}

// remove counts a storage tree as removed by the next block.
func (c *chain) remove(storage hash) {
	for slots := trie.NewIterator(must(c.open(storage).NodeIterator(nil))); slots.Next(); {
		c.removedBytes += int64(len(slots.Key) + len(slots.Value))
	}
}

// write changes one account, and returns the change as a block spells it.
func (c *chain) write(state *trie.Trie, key hash, wipe bool, code []byte, slots map[hash][]byte) []any {
	account := accountIn(state, key)
	account.Nonce++
	account.Balance = uint256.NewInt(rand.Uint64())
	if wipe {
		c.remove(account.Root)
		account.Root = types.EmptyRootHash
	}
	if code != nil {
		account.CodeHash = crypto.Keccak256(code)
		c.blobs.Store(hash(account.CodeHash), code)
	}
	fields := []any{account.Nonce, account.Balance}
	if hash(account.CodeHash) != types.EmptyCodeHash {
		fields = append(fields, account.CodeHash)
	}
	change, storage := []any{key, wipe, fields}, c.open(account.Root)
	for _, k := range slices.SortedFunc(maps.Keys(slots), hash.Cmp) {
		old := must(storage.Get(k[:]))
		if value := slots[k]; value == nil {
			c.removedBytes += int64(min(len(old), 1) * (len(k) + len(old)))
			check(storage.Delete(k[:]))
		} else {
			c.removedBytes += int64(max(0, len(old)-len(value)))
			check(storage.Update(k[:], must(rlp.EncodeToBytes(value))))
		}
		change = append(change, k, slots[k])
	}
	account.Root = c.commit(storage)
	c.removedBytes += int64(max(0, len(types.SlimAccountRLP(*accountIn(state, key)))-len(types.SlimAccountRLP(*account))))
	check(state.Update(key[:], must(rlp.EncodeToBytes(account))))
	return change
}

// newChain makes block 0, the network file, and the genesis from which `larkspur init` must get the same.
func newChain(file string, trustPeriod time.Duration, accounts, largeTree int) (*chain, []byte) {
	c := &chain{name: file, file: file, intervalMs: intervalMs, retained: retained, blobs: &sync.Map{}}
	chains.Store(c.name, c)
	state, alloc := c.open(types.EmptyRootHash), types.GenesisAlloc{}
	for i := range accounts {
		entry, slots := types.Account{Nonce: 1, Storage: map[hash]hash{}}, map[hash][]byte{}
		if i < contracts {
			entry.Code = bytes.Repeat([]byte{byte(i % 100)}, 1+i%100*40)
			for j := range min(slotsOf(i), 12+largeTree) {
				value := noise(1 + rand.N(32))
				entry.Storage[slot(i, j)] = common.BytesToHash(value)
				slots[keccak(slot(i, j).Bytes())] = value
			}
		}
		key := keccak(address(i).Bytes())
		c.write(state, key, false, entry.Code, slots)
		entry.Balance = accountIn(state, key).Balance.ToBig()
		alloc[address(i)] = entry
	}
	first := header{Network: networkID, TimeMs: uint64(now()), Root: c.commit(state), Block: keccak(encode([]any{}, []any{})), Size: 3}
	first.Genesis = keccak(binary.BigEndian.AppendUint64(nil, networkID), binary.BigEndian.AppendUint64(nil, first.TimeMs), first.Root[:])
	c.blocks = []block{{header: first, id: first.hash(), madeMs: now()}}
	writeNetwork(c, file, trustPeriod)
	return c, must(json.Marshal(map[string]any{"alloc": alloc}))
}

// newSlowChain is a small one for blocks that are made by hand. They stay fresh for eight intervals.
func newSlowChain(name string, interval time.Duration) (*chain, []byte) {
	c, genesis := newChain(name+".toml", time.Hour, 300, 0)
	c.intervalMs = interval.Milliseconds()
	writeNetwork(c, c.file, time.Hour)
	return c, genesis
}

// fork makes a chain that has the same validators, and the same blocks up to `last`.
func (c *chain) fork(last uint64) *chain {
	f := &chain{name: fmt.Sprintf("%s, branch %d", c.file, forks.Add(1)), file: c.file, intervalMs: c.intervalMs, retained: c.retained,
		signsChunks: c.signsChunks, namesAccessLists: c.namesAccessLists, hasRealHashes: c.hasRealHashes, listOf: c.listOf, blobs: c.blobs, blocks: slices.Clone(c.all()[:last+1])}
	for epoch := range c.head().Epoch + 4 {
		f.sets.Store(epoch, c.validators(epoch))
	}
	c.restarts.Range(func(from, epoch any) bool { f.restarts.Store(from, epoch); return true })
	chains.Store(f.name, f)
	return f
}

// restartedEpoch is how headers name an epoch that a restart began.
type restartedEpoch struct {
	number   uint64
	handover hash
}

// child starts the header after parent. The last header of an epoch hands over to the next set.
func (c *chain) child(parent header) header {
	h := parent
	h.Number, h.Parent, h.TimeMs, h.Next = parent.Number+1, parent.hash(), uint64(now())+c.aheadMs.Load(), hash{}
	if parent.Next != (hash{}) {
		h.Epoch, h.Handover = parent.Epoch+1, parent.hash()
	}
	if epoch, ok := c.restarts.Load(parent.hash()); ok {
		h.Epoch, h.Handover = epoch.(restartedEpoch).number, epoch.(restartedEpoch).handover
	}
	if h.Number%epochSize == 0 {
		var joined []byte
		for _, address := range c.addresses(h.Epoch + 1) {
			joined = append(joined, address[:]...)
		}
		h.Next = keccak(joined)
	}
	return h
}

func (c *chain) keepGrowing() {
	repeat(intervalMs, func() {
		c.halt.Lock()
		defer c.halt.Unlock()
		c.grow()
	})
}

// extend adds so many blocks at once, and returns the last.
func (c *chain) extend(count int) block {
	for range count {
		sleep(1) // no two blocks have one time
		c.grow()
	}
	return c.head()
}

// amend changes the newest header, which no node may have seen yet.
func (c *chain) amend(change func(*header)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blocks = slices.Clone(c.blocks)
	b := &c.blocks[len(c.blocks)-1]
	change(&b.header)
	c.identify(b, c.blocks)
}

// grow adds a block that makes, changes, wipes and deletes accounts, slots and code.
func (c *chain) grow() {
	if c.listOf != nil {
		c.growByList()
		return
	}
	state, changes, codes := c.open(c.head().Root), map[hash][]any{}, [][]byte{}
	for range 20 {
		i := skewed(2 * accounts)
		key := keccak(address(i).Bytes())
		if changes[key] != nil {
			continue
		}
		small := i > 30
		if small && rand.N(8) == 0 {
			c.remove(accountIn(state, key).Root)
			c.removedBytes += int64(len(key) + len(must(state.Get(key[:]))))
			check(state.Delete(key[:]))
			changes[key] = []any{key, false, []any{}}
			continue
		}
		var code []byte
		if rand.N(20) == 0 {
			code = noise(1 + rand.N(500))
			codes = append(codes, code)
		}
		slots := map[hash][]byte{}
		for range rand.N(4) {
			k := keccak(slot(i, skewed(2*slotsOf(i))).Bytes())
			if slots[k] = noise(1 + rand.N(32)); rand.N(4) == 0 {
				slots[k] = nil
			}
		}
		changes[key] = c.write(state, key, small && rand.N(8) == 0, code, slots)
	}
	c.add(state, changes, codes)
}

// add makes the next block of the changes that have been written to the head's state.
func (c *chain) add(state *trie.Trie, changes map[hash][]any, codes [][]byte) {
	var sorted []any
	for _, key := range slices.SortedFunc(maps.Keys(changes), hash.Cmp) {
		sorted = append(sorted, changes[key])
	}
	body := encode(sorted, codes)
	next := c.child(c.head().header)
	next.Root, next.Block, next.Size = c.commit(state), keccak(body), uint64(len(body))
	c.mu.Lock()
	defer c.mu.Unlock()
	b := block{header: next, madeMs: int64(next.TimeMs - c.aheadMs.Load()), body: body, removedBytes: c.removedBytes}
	c.identify(&b, c.blocks)
	c.blocks = append(c.blocks, b)
	c.removedBytes = 0
}
