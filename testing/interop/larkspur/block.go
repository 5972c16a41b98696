// Package larkspur drives `larkspur` processes from outside, as an operator and a network's
// validators would. It encodes and signs blocks from docs/design/lark.md alone, and shares no code
// with the node.
package larkspur

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
)

// Block is what turns the state at one root into the state at the next.
type Block struct {
	Accounts []Change // by ascending key
	Codes    [][]byte
}

// Change is what happens to one account and its storage.
type Change struct {
	Key   common.Hash
	Wipe  bool     // all its storage is dropped first
	State *Account `rlp:"nil"` // nil deletes it
	Slots []Slot   // by ascending key
}

// Account is an account without its storage root.
type Account struct {
	Nonce    uint64
	Balance  *uint256.Int
	CodeHash common.Hash
}

// Slot has its value without leading zeros. An empty value deletes it.
type Slot struct {
	Key   common.Hash
	Value []byte
}

// Encode gives the bytes that `larkspur_submitBlock` takes.
func (b Block) Encode() ([]byte, error) {
	changes := make([][]any, len(b.Accounts))
	for i, change := range b.Accounts {
		var state []any
		if account := change.State; account != nil {
			state = []any{account.Nonce, account.Balance}
			if account.CodeHash != types.EmptyCodeHash {
				state = append(state, account.CodeHash)
			}
		}
		changes[i] = []any{change.Key, change.Wipe, state}
		for _, slot := range change.Slots {
			changes[i] = append(changes[i], slot.Key, slot.Value)
		}
	}
	return rlp.EncodeToBytes([]any{changes, b.Codes})
}
