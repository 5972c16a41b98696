package geth

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/protocols/snap"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/triedb"
	"github.com/ethereum/go-ethereum/triedb/pathdb"
)

// Joiner is go-ethereum's snap/1 or snap/2 syncer on Pebble. In geth the downloader drives it, once it has
// fetched the chain's headers and bodies; here the caller names the pivots.
type Joiner struct {
	DB     ethdb.Database
	Syncer snap.Syncer

	server  *p2p.Server
	dropped atomic.Pointer[error]
}

// StartJoiner opens a database in dir and dials the peers.
func StartJoiner(dir string, version uint, enodes []string) (*Joiner, error) {
	db, err := OpenDatabase(dir)
	if err != nil {
		return nil, err
	}
	newSyncer := snap.NewV1Syncer
	if version == snap.SNAP2 {
		newSyncer = snap.NewV2Syncer
	}
	joiner := &Joiner{DB: db, Syncer: newSyncer(db, rawdb.PathScheme)}
	if joiner.server, err = startPeer(snap.MakeProtocols(joining{joiner}, version == snap.SNAP2), enodes); err != nil {
		db.Close()
		return nil, err
	}
	return joiner, nil
}

// Sync downloads and heals until the state under root is whole. Cancelling it and calling it
// again with another root is a pivot move, which snap/2 cannot make here: it would need headers.
func (j *Joiner) Sync(ctx context.Context, root common.Hash) error {
	cancel := make(chan struct{})
	defer context.AfterFunc(ctx, func() { close(cancel) })()
	return j.Syncer.Sync(&types.Header{Number: common.Big1, Difficulty: common.Big0, Root: root}, cancel)
}

// Dropped is why a peer was first lost, if one was. geth drops a peer for any bad answer.
func (j *Joiner) Dropped() error {
	if err := j.dropped.Load(); err != nil {
		return *err
	}
	return nil
}

// Audit walks everything under root on the joiner's disk, and fails if a node or a code blob is
// missing or does not match its hash.
func (j *Joiner) Audit(root common.Hash) error {
	tries := triedb.NewDatabase(j.DB, &triedb.Config{PathDB: pathdb.ReadOnly})
	defer tries.Close()
	return audit(j.DB, tries, root)
}

func audit(db ethdb.Database, tries *triedb.Database, root common.Hash) error {
	accounts, err := allLeaves(tries, trie.StateTrieID(root))
	if err != nil {
		return err
	}
	for key, encoded := range accounts {
		var account types.StateAccount
		if err := rlp.DecodeBytes(encoded, &account); err != nil {
			return err
		}
		if _, err := allLeaves(tries, trie.StorageTrieID(root, key, account.Root)); err != nil {
			return err
		}
		if hash := common.Hash(account.CodeHash); crypto.Keccak256Hash(rawdb.ReadCode(db, hash)) != hash {
			return fmt.Errorf("the code of account %s is missing", key)
		}
	}
	return nil
}

// Close hangs up and closes the database.
func (j *Joiner) Close() error {
	j.server.Stop()
	return j.DB.Close()
}

// joining hands peers and their answers to the syncer.
type joining struct{ *Joiner }

// Chain is only needed to answer requests, and nobody asks a peer that announces no root.
func (joining) Chain() *core.BlockChain { return nil }

func (joining) PeerInfo(enode.ID) any { return nil }

func (j joining) RunPeer(peer *snap.Peer, serve snap.Handler) error {
	if err := j.Syncer.Register(peer); err != nil {
		return err
	}
	defer j.Syncer.Unregister(peer.ID())
	err := serve(peer)
	j.dropped.CompareAndSwap(nil, &err)
	return err
}

func (j joining) Handle(peer *snap.Peer, packet snap.Packet) error {
	switch reply := packet.(type) {
	case *snap.TrieNodesPacket:
		return j.Syncer.OnTrieNodes(peer, reply.ID, reply.Nodes)
	case *snap.ByteCodesPacket:
		return j.Syncer.OnByteCodes(peer, reply.ID, reply.Codes)
	case *snap.StorageRangesPacket:
		keys, values := reply.Unpack()
		return j.Syncer.OnStorage(peer, reply.ID, keys, values, reply.Proof)
	case *snap.AccountRangePacket:
		keys, values, err := reply.Unpack()
		if err != nil {
			return err
		}
		return j.Syncer.OnAccounts(peer, reply.ID, keys, values, reply.Proof)
	}
	return fmt.Errorf("nobody asked for %s", packet.Name())
}
