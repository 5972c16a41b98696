package main

// States and blocks of the shapes that take the most room. Each is large enough to use up the 128 MiB that the limit
// on the folder has to spare.

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
)

// What docs/reference/node.md says that each page takes beside `--memory`. A code is allowed no more here.
const indexBytes = 60

// withShape has a node take the blocks that `grow` makes, and a few more after a crash. Its state has at most
// `flatBytes`, and about so many pages and codes are `indexed`.
func withShape(name string, flatBytes int64, indexed int, grow func(*chain, *node)) story {
	return story{name, func() {
		c, genesis := newSlowChain(name, slowInterval)
		n := newNode(c, name)
		n.disk.enlarge("1500M")
		n.indexMiB = int64(indexed) * indexBytes >> 20
		n.found(genesis)
		n.expectLargeBlocks()
		defer n.watchFolder(flatBytes)()
		grow(c, n)
		n.until("stored", "its state has nearly the size that its limit is for", func(s status) bool {
			return s.Stored <= flatBytes && s.Stored > flatBytes*7/8
		})
		n.measure("the folder of "+name+", in thousandths of its limit", 1000*n.folderBytes()/folderLimit(flatBytes))
		n.losePower()
		n.start()
		n.hand(c, c.extend(3).Number-2)
		n.terminate()
		n.verify("stored", c.head().Number)
	}}
}

func shapes() []story {
	thinned := crowd{contracts: 156_000, slots: 39, valueBytes: 32, perPage: 12}
	combed := crowd{contracts: 1400, slots: 3000, valueBytes: 32}
	return []story{
		withShape("shape-thinned", thinned.exactBytes(), thinned.contracts/thinned.perPage, thinned.fillAndThin),
		withShape("shape-combed", combed.exactBytes(), combed.contracts*(60*15+16), combed.fillWithCombs),
		withShape("shape-codes", smallCodes*smallCodeBytes+1<<20, smallCodes, addSmallCodes),
	}
}

// exactBytes is barely more than the flat size of the crowd and of the genesis.
func (w crowd) exactBytes() int64 { return int64(w.contracts*(80+w.slots*(33+w.valueBytes))) + 1<<20 }

// fillAndThin ends with a small block that clears one contract of every page.
func (w crowd) fillAndThin(c *chain, n *node) {
	w.fill(c, n)
	w.change(c, func(i int) bool { return i%w.perPage == 0 }, true, nil)
	n.hand(c, c.head().Number)
}

// fillWithCombs has fifteen lone slots beside each of the first 60 nibbles of a path, and under that more than a page holds.
func (w crowd) fillWithCombs(c *chain, n *node) {
	path := hash(noise(32))
	keys := comb(path)[:60*16]
	for i := range w.slots - len(keys) + 60 {
		binary.BigEndian.PutUint16(path[30:], uint16(31*i))
		keys = append(keys, path)
	}
	w.fillWith(c, n, withValues(keys, w.valueBytes))
}

// So many accounts have a code of their own, and each of those has at most this flat size with it.
const smallCodes, smallCodeBytes = 1_200_000, 74

func addSmallCodes(c *chain, n *node) {
	const inBlock = 100_000
	for first := uint32(0); first < smallCodes; first += inBlock {
		c.make(func(d *draft) {
			for i := first; i < first+inBlock; i++ {
				code := binary.BigEndian.AppendUint32(nil, i)
				// Each block has a part of the keys to itself, so that we need not hash the others again.
				key, codeHash := hash(noise(32)), keccak(code)
				key[0] = byte(first/inBlock)<<4 | key[0]&15
				account := types.StateAccount{Nonce: 1, Balance: new(uint256.Int), Root: types.EmptyRootHash, CodeHash: codeHash[:]}
				check(d.state.Update(key[:], must(rlp.EncodeToBytes(&account))))
				d.changes[key] = []any{key, false, []any{account.Nonce, account.Balance, codeHash}}
				d.codes = append(d.codes, code)
			}
		})
		n.hand(c, c.head().Number)
	}
}
