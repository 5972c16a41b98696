package geth

import (
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/ethereum/go-ethereum/triedb"
	"github.com/ethereum/go-ethereum/triedb/pathdb"

	"larkspur/interop/larkspur"
)

// Builder makes the database of a geth server from leaves and Larkspur blocks, which no
// transactions could produce: the first state on disk, and each block as a layer over it.
//
// Give it code, slots and accounts; Seal; Apply each block; Close.
type Builder struct {
	dir    string
	db     ethdb.Database
	batch  ethdb.Batch
	tries  *triedb.Database
	root   common.Hash
	number uint64
}

// NewBuilder starts an empty database in dir.
func NewBuilder(dir string) (*Builder, error) {
	db, err := OpenDatabase(dir)
	if err != nil {
		return nil, err
	}
	return &Builder{dir: dir, db: db, batch: db.NewBatch()}, nil
}

// Code adds a code blob.
func (b *Builder) Code(code []byte) {
	rawdb.WriteCode(b.batch, crypto.Keccak256Hash(code), code)
}

// Account adds an account and all its slots.
func (b *Builder) Account(key common.Hash, account larkspur.Account, slots []larkspur.Slot) error {
	for _, slot := range slots {
		rawdb.WriteStorageSnapshot(b.batch, key, slot.Key, slotBody(slot))
	}
	// Seal puts the storage root right.
	rawdb.WriteAccountSnapshot(b.batch, key, types.SlimAccountRLP(stateAccount(account, types.EmptyRootHash)))
	if b.batch.ValueSize() < ethdb.IdealBatchSize {
		return nil
	}
	return b.flush()
}

func (b *Builder) flush() error {
	defer b.batch.Reset()
	return b.batch.Write()
}

// Seal builds the tries, fails unless they have the given root, and makes that the genesis state.
func (b *Builder) Seal(root common.Hash) error {
	genesis := types.NewBlockWithHeader(&types.Header{Number: new(big.Int), Difficulty: big.NewInt(1), Root: root})
	rawdb.WriteBlock(b.batch, genesis)
	rawdb.WriteCanonicalHash(b.batch, genesis.Hash(), 0)
	rawdb.WriteHeadHeaderHash(b.batch, genesis.Hash())
	rawdb.WriteHeadBlockHash(b.batch, genesis.Hash())
	rawdb.WriteChainConfig(b.batch, genesis.Hash(), params.AllEthashProtocolChanges)
	// As after a snap sync: the trie database waits until it is told to adopt what is on disk.
	rawdb.WriteSnapSyncStatusFlag(b.batch, rawdb.StateSyncRunning)
	if err := b.flush(); err != nil {
		return err
	}
	if _, err := triedb.GenerateTrie(b.db, rawdb.PathScheme, root, nil); err != nil {
		return err
	}
	b.root, b.tries = root, triedb.NewDatabase(b.db, &triedb.Config{PathDB: pathdb.Defaults})
	return b.tries.AdoptSyncedState(root)
}

// layer is what one block changes, in the form that geth's trie database takes.
type layer struct {
	nodes  *trienode.MergedNodeSet
	leaves *triedb.StateSet
}

// Apply adds a block and returns its root. geth keeps 128 layers; more cannot be added this way.
func (b *Builder) Apply(block larkspur.Block) (common.Hash, error) {
	accounts, err := trie.New(trie.StateTrieID(b.root), b.tries)
	if err != nil {
		return common.Hash{}, err
	}
	changes := layer{trienode.NewMergedNodeSet(), triedb.NewStateSet()}
	for _, change := range block.Accounts {
		if err := b.changeAccount(accounts, change, changes); err != nil {
			return common.Hash{}, err
		}
	}
	for _, code := range block.Codes {
		b.Code(code)
	}
	parent := b.root
	if b.root, err = changes.commit(accounts); err != nil {
		return common.Hash{}, err
	}
	b.number++
	return b.root, b.tries.Update(b.root, parent, b.number, changes.nodes, changes.leaves)
}

func (b *Builder) changeAccount(accounts *trie.Trie, change larkspur.Change, changes layer) error {
	before := types.NewEmptyStateAccount()
	if encoded, err := accounts.Get(change.Key[:]); err != nil {
		return err
	} else if encoded != nil {
		if err := rlp.DecodeBytes(encoded, before); err != nil {
			return err
		}
	}
	storageRoot, err := b.changeStorage(trie.StorageTrieID(b.root, change.Key, before.Root), change, changes)
	if err != nil {
		return err
	}
	if change.State == nil {
		changes.leaves.Accounts[change.Key] = nil
		return accounts.Delete(change.Key[:])
	}
	after := stateAccount(*change.State, storageRoot)
	changes.leaves.Accounts[change.Key] = types.SlimAccountRLP(after)
	encoded, err := rlp.EncodeToBytes(&after)
	if err != nil {
		return err
	}
	return accounts.Update(change.Key[:], encoded)
}

func (b *Builder) changeStorage(id *trie.ID, change larkspur.Change, changes layer) (common.Hash, error) {
	bodies := map[common.Hash][]byte{}
	if change.Wipe || change.State == nil {
		old, err := allLeaves(b.tries, id)
		if err != nil {
			return common.Hash{}, err
		}
		for key := range old {
			bodies[key] = nil
		}
	}
	for _, slot := range change.Slots {
		bodies[slot.Key] = slotBody(slot)
	}
	if len(bodies) == 0 {
		return id.Root, nil
	}
	storage, err := trie.New(id, b.tries)
	if err != nil {
		return common.Hash{}, err
	}
	for key, body := range bodies {
		if err := storage.Update(key[:], body); err != nil {
			return common.Hash{}, err
		}
	}
	changes.leaves.Storages[change.Key] = bodies
	return changes.commit(storage)
}

func (l layer) commit(tree *trie.Trie) (common.Hash, error) {
	root, nodes := tree.Commit(false)
	if nodes == nil {
		return root, nil
	}
	return root, l.nodes.Merge(nodes)
}

// Close saves the layers and compacts the database, so that servers have only serving to do.
func (b *Builder) Close() error {
	if err := errors.Join(b.flush(), b.tries.Journal(b.root), b.tries.Close(), b.db.Compact(nil, nil), b.db.Close()); err != nil {
		return err
	}
	// Pebble deletes its used logs, about a gigabyte, only when it is next opened.
	reopened, err := OpenDatabase(b.dir)
	if err != nil {
		return err
	}
	return reopened.Close()
}

func stateAccount(account larkspur.Account, storageRoot common.Hash) types.StateAccount {
	return types.StateAccount{Nonce: account.Nonce, Balance: account.Balance, Root: storageRoot, CodeHash: account.CodeHash[:]}
}

// slotBody is a slot's value as geth keeps it: in RLP, or nil if it is deleted.
func slotBody(slot larkspur.Slot) []byte {
	if len(slot.Value) == 0 {
		return nil
	}
	body, _ := rlp.EncodeToBytes(slot.Value) // bytes always encode
	return body
}
