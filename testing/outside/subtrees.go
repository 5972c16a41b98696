package main

// Requests by hash, as in docs/design/pieces.md, and whether an answer has exactly what the hash stands for.

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"larkspur/outside/rand"
)

type nodeName struct {
	Tree, Path []byte
	Hash       hash
}

func nibblesOf(key []byte) (nibbles []byte) {
	for _, b := range key {
		nibbles = append(nibbles, b>>4, b&15)
	}
	return nibbles
}

func bytesOf(nibbles []byte) (key []byte) {
	for pair := range slices.Chunk(nibbles, 2) {
		key = append(key, pair[0]<<4|pair[1])
	}
	return key
}

func compact(path []byte) []byte {
	if len(path)%2 == 1 {
		return bytesOf(slices.Concat([]byte{1}, path))
	}
	return bytesOf(slices.Concat([]byte{0, 0}, path))
}

func expand(compact []byte) []byte { return nibblesOf(compact)[2-compact[0]>>4&1:] }

// askForPiece names a node of any recent root, or one that never was.
func (n *node) askForPiece(p *peer) bool {
	c, blocks := n.chain, n.chain.all()
	root := blocks[max(0, len(blocks)-1-rand.N(2*retained))].Root
	state, owner := c.open(root), keccak(address(skewed(contracts)).Bytes())
	var name nodeName
	if rand.N(2) == 0 {
		name.Tree, root = owner[:], accountIn(state, owner).Root
	}
	first := hash(noise(32))
	path := nibblesOf(first[:])[:rand.N(4)]
	blob, _, _ := c.open(root).GetNode(compact(path))
	if name.Path, name.Hash = compact(path), keccak(blob); len(blob) < 32 || rand.N(20) == 0 {
		name.Hash = hash(noise(32))
	}
	last := bytesOf(slices.Concat(path, nibblesOf(lastKey[:])[len(path):]))
	switch rand.N(4) {
	case 0:
		return n.exchange(p, getNamed, encode(uint(1), []nodeName{name}, []hash{first}, uint(4000)))
	case 1:
		var trees [][2]hash
		for from, i := skewed(contracts), 0; i < 3; i++ {
			key := keccak(address(from + i).Bytes())
			if storage := accountIn(state, key).Root; storage != types.EmptyRootHash {
				trees = append(trees, [2]hash{key, storage})
			}
		}
		slices.SortFunc(trees, func(a, b [2]hash) int { return a[0].Cmp(b[0]) })
		return trees == nil || n.exchange(p, getTrees, encode(uint(1), trees, uint(4000)))
	}
	return n.exchange(p, getPiece, encode(uint(1), name, first, last, uint(4000)))
}

// A descent finds the nodes and the first `most` leaves from one key to another.
type descent struct {
	chain       *chain
	first, last []byte // nibbles
	most        int
	leaves      []leaf
	nodes       map[hash]bool
}

func (c *chain) descend(name nodeName, first, last hash, most int) *descent {
	d := &descent{chain: c, first: nibblesOf(first[:]), last: nibblesOf(last[:]), most: most, nodes: map[hash]bool{name.Hash: true}}
	if c.blob(name.Hash) == nil {
		panic("no node has that hash")
	}
	d.visit(must(rlp.EncodeToBytes(name.Hash)), expand(name.Path))
	return d
}

func (d *descent) visit(child, path []byte) {
	if len(child) == 1 || len(d.leaves) == d.most || bytes.Compare(path, d.first[:len(path)]) < 0 || bytes.Compare(path, d.last[:len(path)]) > 0 {
		return
	}
	if len(child) == 33 {
		d.nodes[hash(child[1:])] = true
		child = d.chain.blob(hash(child[1:]))
	}
	items := fieldsOf(child)
	if len(items) == 17 {
		for nibble := range byte(16) {
			d.visit(items[nibble], append(slices.Clip(path), nibble))
		}
		return
	}
	path = slices.Concat(path, expand(decode[[]byte](items[0])))
	if len(path) < 64 {
		d.visit(items[1], path)
	} else if bytes.Compare(d.first, path) <= 0 && bytes.Compare(path, d.last) <= 0 {
		d.leaves = append(d.leaves, leaf{hash(bytesOf(path)), decode[[]byte](items[1])})
	}
}

// slotsIn gives the first slots of a tree, or all for a count of -1, as an answer has them.
func (c *chain) slotsIn(root hash, count int) []leaf {
	return asSlots(c.descend(nodeName{Path: compact(nil), Hash: root}, hash{}, lastKey, count).leaves)
}

func asSlots(leaves []leaf) []leaf {
	for i := range leaves {
		leaves[i].value = decode[[]byte](leaves[i].value)
	}
	return leaves
}

// asAccounts slims them, and adds the storage of those that `inline` names.
func (c *chain) asAccounts(leaves []leaf, inline []uint) []leaf {
	isInline, next := map[int]bool{}, 0
	for pair := range slices.Chunk(inline, 2) {
		next += int(pair[0]) + 1
		isInline[next-1] = true
	}
	for i := range len(leaves) {
		account := decode[types.StateAccount](leaves[i].value)
		if isInline[i] {
			leaves = append(leaves, c.slotsIn(account.Root, -1)...)
			account.Root = types.EmptyRootHash
		}
		leaves[i].value = types.SlimAccountRLP(account)
	}
	return leaves
}

// checkPiece panics unless the answer is a refusal, or what was named.
func (x *exchange) checkPiece(c *chain) (isRefused bool) {
	asked, answer := fieldsOf(x.Asked), fieldsOf(x.Answer)
	if (&served{Answer: x.Answer}).refused() {
		return true
	}
	nodes := decode[[][]byte](answer[len(answer)-1])
	if x.Message == getNamed {
		c.checkOnTheWay(nodes, decode[[]nodeName](asked[1]), decode[[]hash](asked[2]))
		return false
	}
	got, counts := unpack(x.Answer, x.Message == getPiece && len(decode[nodeName](asked[1]).Tree) == 0), decode[[]uint](answer[2])
	var want []leaf
	if x.Message == getTrees {
		trees := decode[[][2]hash](asked[1])
		for i, count := range counts {
			if i == len(counts)-1 && len(nodes) > 0 {
				want = append(want, c.slotsIn(trees[i][1], int(count))...)
				c.checkOnTheWay(nodes, []nodeName{{Path: compact(nil), Hash: trees[i][1]}}, []hash{{}, want[len(want)-1].key, lastKey})
			} else if count > 0 {
				want = append(want, c.slotsIn(trees[i][1], -1)...)
			}
		}
	} else {
		name, edges, count := decode[nodeName](asked[1]), []hash{decode[hash](asked[2]), decode[hash](asked[3])}, len(got)
		for i := 1; i < len(counts); i += 2 {
			count -= int(counts[i])
		}
		// A piece without leaves says that there are none.
		if want = c.descend(name, edges[0], edges[1], cmp.Or(count, 1)).leaves; len(want) > 0 {
			edges = append(edges, want[len(want)-1].key)
		}
		c.checkOnTheWay(nodes, []nodeName{name}, edges)
		if len(name.Tree) == 0 {
			want = c.asAccounts(want, counts)
		} else {
			want = asSlots(want)
		}
	}
	if !slices.EqualFunc(got, want, func(a, b leaf) bool { return a.key == b.key && bytes.Equal(a.value, b.value) }) {
		panic("other leaves")
	}
	return false
}

// checkOnTheWay panics unless each node is one that was named, or lies below that on the way to a key.
func (c *chain) checkOnTheWay(nodes [][]byte, names []nodeName, keys []hash) {
	strays := map[hash]bool{}
	for _, node := range nodes {
		strays[keccak(node)] = true
	}
	for _, name := range names {
		delete(strays, name.Hash)
		for _, key := range keys {
			if c.blob(name.Hash) == nil || !bytes.HasPrefix(nibblesOf(key[:]), expand(name.Path)) {
				continue
			}
			for found := range c.descend(name, key, key, 1).nodes {
				delete(strays, found)
			}
		}
	}
	if len(strays) > 0 {
		panic("a node that was not asked for")
	}
}

func (x *exchange) namesRoot() bool {
	if x.Message != getPiece {
		return false
	}
	name := decode[nodeName](fieldsOf(x.Asked)[1])
	return len(name.Tree) == 0 && len(expand(name.Path)) == 0
}

func (h *history) piece(e event) {
	var isRefused bool
	err := attempt(func() { isRefused = e.Exchange.checkPiece(h.node.chain) })
	e.What = fmt.Sprint(err)
	if !h.hold("pieces", e, err == nil) {
		return
	}
	if e.Exchange.namesRoot() {
		h.holdIfJoining(e, isRefused)
	} else if !isRefused && h.throughout(e, "no pivot") {
		h.piecesWithoutPivot++
	}
}

// holdIfJoining judges a call on a node that has not been sent enough to have any root, or has had no fresh pivot since it started.
func (h *history) holdIfJoining(e event, isRefused bool) {
	if h.throughout(e, "joining") || h.throughout(e, "no pivot") {
		h.hold("joining", e, isRefused)
	}
}

func (h *history) throughout(e event, cause string) bool {
	return slices.ContainsFunc(h.periods[cause], func(p period) bool { return p.from < e.Sent && e.Got < p.until })
}
