package geth

import (
	"bytes"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/triedb"

	"larkspur/interop/larkspur"
)

// Diff is the Larkspur block that takes the state at one of the chain's roots to that at another.
func Diff(chain *core.BlockChain, from, to common.Hash) (block larkspur.Block, err error) {
	leaves, err := changedLeaves(chain.TrieDB(), trie.StateTrieID(from), trie.StateTrieID(to))
	if err != nil {
		return block, err
	}
	for _, leaf := range leaves {
		if leaf.after == nil {
			block.Accounts = append(block.Accounts, larkspur.Change{Key: leaf.key})
			continue
		}
		before, after := types.NewEmptyStateAccount(), new(types.StateAccount)
		if leaf.before != nil {
			if err := rlp.DecodeBytes(leaf.before, before); err != nil {
				return block, err
			}
		}
		if err := rlp.DecodeBytes(leaf.after, after); err != nil {
			return block, err
		}
		slots, err := changedSlots(chain.TrieDB(),
			trie.StorageTrieID(from, leaf.key, before.Root), trie.StorageTrieID(to, leaf.key, after.Root))
		if err != nil {
			return block, err
		}
		state := larkspur.Account{Nonce: after.Nonce, Balance: after.Balance, CodeHash: common.Hash(after.CodeHash)}
		block.Accounts = append(block.Accounts, larkspur.Change{Key: leaf.key, State: &state, Slots: slots})
		if state.CodeHash != types.EmptyCodeHash && !bytes.Equal(before.CodeHash, after.CodeHash) {
			block.Codes = append(block.Codes, chain.ContractCodeWithPrefix(state.CodeHash))
		}
	}
	return block, nil
}

func changedSlots(db *triedb.Database, from, to *trie.ID) ([]larkspur.Slot, error) {
	leaves, err := changedLeaves(db, from, to)
	if err != nil {
		return nil, err
	}
	slots := make([]larkspur.Slot, len(leaves))
	for i, leaf := range leaves {
		slots[i].Key = leaf.key
		if leaf.after != nil {
			if err := rlp.DecodeBytes(leaf.after, &slots[i].Value); err != nil {
				return nil, err
			}
		}
	}
	return slots, nil
}

// changedLeaf has a nil value on the side where it is absent.
type changedLeaf struct {
	key           common.Hash
	before, after []byte
}

// changedLeaves lists where two trees differ, by ascending key.
func changedLeaves(db *triedb.Database, from, to *trie.ID) (leaves []changedLeaf, err error) {
	before, err := onlyIn(db, from, to)
	if err != nil {
		return nil, err
	}
	after, err := onlyIn(db, to, from)
	if err != nil {
		return nil, err
	}
	either := maps.Clone(before)
	maps.Copy(either, after)
	for _, key := range slices.SortedFunc(maps.Keys(either), common.Hash.Cmp) {
		// A leaf also counts as different when only its depth in the tree has changed.
		if !bytes.Equal(before[key], after[key]) {
			leaves = append(leaves, changedLeaf{key, before[key], after[key]})
		}
	}
	return leaves, nil
}

// onlyIn is the leaves of one tree that are not the same in another.
func onlyIn(db *triedb.Database, one, other *trie.ID) (map[common.Hash][]byte, error) {
	var nodes [2]trie.NodeIterator
	for i, id := range []*trie.ID{other, one} {
		tree, err := trie.New(id, db)
		if err != nil {
			return nil, err
		}
		if nodes[i], err = tree.NodeIterator(nil); err != nil {
			return nil, err
		}
	}
	difference, _ := trie.NewDifferenceIterator(nodes[0], nodes[1])
	leaves, found := trie.NewIterator(difference), map[common.Hash][]byte{}
	for leaves.Next() {
		found[common.Hash(leaves.Key)] = leaves.Value
	}
	return found, leaves.Err
}

// allLeaves reads a whole tree.
func allLeaves(db *triedb.Database, tree *trie.ID) (map[common.Hash][]byte, error) {
	return onlyIn(db, tree, trie.StorageTrieID(tree.StateRoot, tree.Owner, types.EmptyRootHash))
}
