package geth

import (
	"fmt"

	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/eth/protocols/snap"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/ethdb/pebble"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"
)

// fileHandles is more than the files of any database used here, as geth's allowance would be.
const fileHandles = 2048

// OpenDatabase opens Pebble in dir as geth does by default.
func OpenDatabase(dir string) (ethdb.Database, error) {
	store, err := pebble.New(dir, ethconfig.Defaults.DatabaseCache, fileHandles, "", false)
	if err != nil {
		return nil, err
	}
	return rawdb.NewDatabase(store), nil
}

// Serve answers both versions of snap from the database that a Builder left in dir, with geth's handlers and
// default caches, until the process ends. It returns its enode.
func Serve(dir string) (string, error) {
	db, err := OpenDatabase(dir)
	if err != nil {
		return "", err
	}
	config := core.DefaultConfig().WithStateScheme(rawdb.PathScheme)
	config.TrieCleanLimit = ethconfig.Defaults.TrieCleanCache
	config.TrieDirtyLimit = ethconfig.Defaults.TrieDirtyCache
	config.SnapshotLimit = ethconfig.Defaults.SnapshotCache
	chain, err := core.NewBlockChain(db, nil, ethash.NewFaker(), config)
	if err != nil {
		return "", err
	}
	server, err := startPeer(snap.MakeProtocols(serving{chain}, true), nil)
	if err != nil {
		return "", err
	}
	return server.Self().URLv4(), nil
}

// serving answers requests and makes none.
type serving struct{ chain *core.BlockChain }

func (s serving) Chain() *core.BlockChain                         { return s.chain }
func (serving) PeerInfo(enode.ID) any                             { return nil }
func (serving) RunPeer(peer *snap.Peer, serve snap.Handler) error { return serve(peer) }

func (serving) Handle(_ *snap.Peer, packet snap.Packet) error {
	return fmt.Errorf("nobody asked for %s", packet.Name())
}

// startPeer listens on loopback, and keeps dialling the given peers.
func startPeer(protocols []p2p.Protocol, enodes []string) (*p2p.Server, error) {
	key, err := crypto.GenerateKey()
	if err != nil {
		return nil, err
	}
	config := p2p.Config{
		PrivateKey:  key,
		ListenAddr:  "127.0.0.1:0",
		NoDiscovery: true,
		MaxPeers:    200, // only a third of them may be dialled
		Protocols:   protocols,
	}
	if config.StaticNodes, err = parseEnodes(enodes); err != nil {
		return nil, err
	}
	server := &p2p.Server{Config: config}
	return server, server.Start()
}

func parseEnodes(urls []string) (peers []*enode.Node, err error) {
	for _, url := range urls {
		peer, err := enode.ParseV4(url)
		if err != nil {
			return nil, err
		}
		peers = append(peers, peer)
	}
	return peers, nil
}
