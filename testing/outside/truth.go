package main

// Whether one answer is exactly what the chain's state at a root gives.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
)

func proofSet[B ~[]byte](nodes []B) *trienode.ProofSet {
	set := trienode.NewProofSet()
	for _, node := range nodes {
		set.Put(keccak(node).Bytes(), node)
	}
	return set
}

func proves(root, key hash, nodes []hexutil.Bytes) bool {
	_, err := trie.VerifyProof(root, key[:], proofSet(nodes))
	return err == nil || root == types.EmptyRootHash
}

func (r *read) trueAt(p place) bool {
	if r.Query != nil {
		return r.indexedAt(p)
	}
	c, b := p.chain, p.block()
	is := func(got json.RawMessage, want any) bool { return string(got) == fmt.Sprintf("%q", want) }
	switch r.Method {
	case "eth_blockNumber":
		return is(r.Result, hexutil.Uint64(b.Number))
	case "eth_getBlockByNumber", "eth_getBlockByHash":
		var got struct {
			Number                      hexutil.Uint64
			Hash, ParentHash, StateRoot hash
		}
		return json.Unmarshal(r.Result, &got) == nil && uint64(got.Number) == b.Number && got.Hash == b.id && got.ParentHash == b.parentID && got.StateRoot == b.Root
	}
	root := b.Root
	key, slotKey := keccak(r.Address[:]), keccak(r.Slot[:])
	account := accountIn(c.open(root), key)
	value, _, _ := rlp.SplitString(must(c.open(account.Root).Get(slotKey[:])))
	balance, nonce, code := account.Balance.Hex(), hexutil.Uint64(account.Nonce), hexutil.Encode(c.blob(hash(account.CodeHash)))
	switch r.Method {
	case "eth_getBalance":
		return is(r.Result, balance)
	case "eth_getTransactionCount":
		return is(r.Result, nonce)
	case "eth_getCode":
		return is(r.Result, code)
	case "eth_call":
		return is(r.Result, callResult(p, account, value))
	case "eth_getStorageAt":
		return is(r.Result, common.BytesToHash(value).Hex())
	}
	var got struct {
		Balance, Nonce, Code               json.RawMessage
		CodeHash, StorageHash, StorageRoot hash
		AccountProof                       []hexutil.Bytes
		StorageProof                       [1]struct {
			Value hexutil.Big
			Proof []hexutil.Bytes
		}
	}
	if json.Unmarshal(r.Result, &got) != nil || !is(got.Balance, balance) || !is(got.Nonce, nonce) {
		return false
	}
	switch r.Method {
	case "eth_getAccountInfo":
		return is(got.Code, code)
	case "eth_getAccount":
		return got.CodeHash == hash(account.CodeHash) && got.StorageRoot == account.Root
	}
	hashes := [2]hash{hash(account.CodeHash), account.Root}
	if account.Nonce == 0 {
		hashes = [2]hash{} // absent
	}
	return hashes == [2]hash{got.CodeHash, got.StorageHash} && bytes.Equal(got.StorageProof[0].Value.ToInt().Bytes(), value) &&
		proves(root, key, got.AccountProof) && proves(account.Root, slotKey, got.StorageProof[0].Proof)
}

func (s *served) refused() bool {
	var fields []rlp.RawValue
	return rlp.DecodeBytes(s.Answer, &fields) == nil &&
		!slices.ContainsFunc(fields[1:], func(f rlp.RawValue) bool { return len(f) > 1 })
}

// existsAt tells whether the root has anything of what was asked for. An answer of nothing looks like a refusal.
func (s *served) existsAt(p place) bool {
	state := p.chain.open(p.block().Root)
	switch s.Request {
	case getSlots:
		return accountIn(state, s.Account).Root != types.EmptyRootHash
	case getNodes:
		node, _, _ := state.GetNode(s.path())
		return len(node) > 0
	}
	return p.block().Root != types.EmptyRootHash
}

// checkAt panics unless the answer is the root's.
func (s *served) checkAt(c *chain, root hash) {
	var fields []rlp.RawValue
	check(rlp.DecodeBytes(s.Answer, &fields))
	nodes := decode[[][]byte](fields[len(fields)-1])
	var keys, values [][]byte
	switch s.Request {
	case getDiffs:
		// A full branch, and under each nibble a hash.
		want := slices.Concat([]byte{0xff, 0xff, 0xaa, 0xaa, 0xaa, 0xaa}, slices.Concat(decode[[][]byte](c.blob(root))...))
		if len(nodes) != 1 || !bytes.Equal(nodes[0], want) {
			panic("another diff")
		}
		return
	case getNodes:
		want, _, _ := c.open(root).GetNode(s.path())
		if len(nodes) != 1 || !bytes.Equal(nodes[0], want) {
			panic("another node")
		}
		return
	case getAccountRange:
		for _, pair := range decode[[][2]rlp.RawValue](fields[1]) {
			keys, values = append(keys, decode[[]byte](pair[0])), append(values, must(types.FullAccountRLP(pair[1])))
		}
	case getSlots:
		root = accountIn(c.open(root), s.Account).Root
		for _, pair := range slices.Concat(decode[[][][2][]byte](fields[1])...) {
			keys, values = append(keys, pair[0]), append(values, pair[1])
		}
		if root == types.EmptyRootHash && len(keys) == 0 {
			return
		}
	case getAccounts:
		// Joiners check the packed leaves. Here it is enough that the proof is this root's.
		must(trie.VerifyProof(root, s.First[:], proofSet(nodes)))
		return
	}
	must(trie.VerifyRangeProof(root, s.First[:], keys, values, proofSet(nodes)))
}

func decode[T any](raw []byte) (value T) {
	check(rlp.DecodeBytes(raw, &value))
	return value
}
