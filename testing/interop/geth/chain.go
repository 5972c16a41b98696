// Package geth puts go-ethereum's own parts to work beside Larkspur: a full node that makes
// blocks, the snap/1 syncer, and the snap/1 server. It only wires them up; every rule that they
// apply to Larkspur is go-ethereum's.
package geth

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth"
	"github.com/ethereum/go-ethereum/eth/catalyst"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/eth/filters"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"
	"github.com/ethereum/go-ethereum/rpc"
)

// Chain is a full go-ethereum node on loopback, with p2p and JSON-RPC on, whose blocks are made
// by a simulated beacon. `geth --dev` is the same node with p2p off.
type Chain struct {
	Genesis *core.Genesis
	Eth     *eth.Ethereum

	stack   *node.Node
	beacon  *catalyst.SimulatedBeacon
	traffic *traffic
}

// Options say what chain a node makes.
type Options struct {
	Size Size
	// Genesis changes the accounts or the forks. Without it the chain stays at Osaka.
	Genesis func(*core.Genesis)
	// Peers replaces the default, which only listens on loopback.
	Peers *p2p.Config
	// DefaultCaches gives it the memory that geth takes by default. Without it, many fit on one machine.
	DefaultCaches bool
	// Without names versions of protocols that the node does not offer, such as "snap/1".
	Without []string
}

// AmsterdamAt is for Options.Genesis. Blocks from that Unix time on have access lists.
func AmsterdamAt(time uint64) func(*core.Genesis) {
	return func(genesis *core.Genesis) { genesis.Config.AmsterdamTime = &time }
}

// StartChain starts a node in dir.
func StartChain(dir string, options Options) (*Chain, error) {
	stack, err := node.New(&node.Config{
		DataDir:     dir,
		HTTPHost:    "127.0.0.1",
		HTTPModules: []string{"eth", "net", "web3", "debug"},
		P2P:         *cmp.Or(options.Peers, &p2p.Config{ListenAddr: "127.0.0.1:0", NoDiscovery: true, MaxPeers: 50}),
	})
	if err != nil {
		return nil, err
	}
	chain := &Chain{stack: stack, traffic: newTraffic(options.Size)}
	chain.Genesis = chain.traffic.genesis()
	if options.Genesis != nil {
		options.Genesis(chain.Genesis)
	}
	if err := chain.start(options); err != nil {
		stack.Close()
		return nil, err
	}
	return chain, nil
}

func (c *Chain) start(options Options) (err error) {
	config := ethconfig.Defaults
	config.Genesis = c.Genesis
	config.SyncMode = ethconfig.FullSync
	config.EthDiscoveryURLs, config.SnapDiscoveryURLs = nil, nil // no lookups in the DNS
	config.Preimages = true                                      // without them a state dump leaves storage out
	if !options.DefaultCaches {
		config.DatabaseCache, config.TrieCleanCache, config.SnapshotCache = 64, 32, 32
	}
	config.Miner.GasCeil = c.Genesis.GasLimit
	if c.Eth, err = eth.New(c.stack, &config); err != nil {
		return err
	}
	logs := filters.NewFilterAPI(filters.NewFilterSystem(c.Eth.APIBackend, filters.Config{}))
	c.stack.RegisterAPIs([]rpc.API{{Namespace: "eth", Service: logs}})
	c.stack.RegisterAPIs(tracers.APIs(c.Eth.APIBackend))
	// The beacon is never started. Without a period, its API would make a block for each transaction.
	if c.beacon, err = catalyst.NewSimulatedBeacon(1, common.Address{0xfe}, c.Eth); err != nil {
		return err
	}
	catalyst.RegisterSimulatedBeaconAPIs(c.stack, c.beacon)
	server := c.stack.Server()
	server.Protocols = slices.DeleteFunc(server.Protocols, func(protocol p2p.Protocol) bool {
		return slices.Contains(options.Without, fmt.Sprint(protocol.Name, "/", protocol.Version))
	})
	return c.stack.Start()
}

// Close stops the node.
func (c *Chain) Close() error { return c.stack.Close() }

// URL is the node's JSON-RPC endpoint.
func (c *Chain) URL() string { return c.stack.HTTPEndpoint() }

// Enode is where the node listens for peers.
func (c *Chain) Enode() string { return c.stack.Server().Self().URLv4() }

// PeerCount is the number of peers that the node has kept.
func (c *Chain) PeerCount() int { return c.stack.Server().PeerCount() }

// Head is the newest header of the canonical chain.
func (c *Chain) Head() *types.Header { return c.Eth.BlockChain().CurrentBlock() }

// Samples names accounts and slots worth reading: all that transactions have touched, some that
// they have not, and some that never existed.
func (c *Chain) Samples() []Sample { return c.traffic.samples() }

// Sender is the account that sends every transaction.
func (c *Chain) Sender() common.Address { return c.traffic.sender }

// Nonce is the sender's, at the head.
func (c *Chain) Nonce() uint64 { return c.Eth.TxPool().Nonce(c.Sender()) }

// Mine makes a block whose transactions write, clear and create storage, and fails unless every
// one of them is in it and succeeded.
func (c *Chain) Mine() (*types.Header, error) {
	return c.mine(c.traffic.block(c.Genesis.Config, c.Nonce()))
}

// MineVaried is Mine, with the rarer things that can happen to an account, and with withdrawals.
func (c *Chain) MineVaried() (*types.Header, error) {
	client := c.stack.Attach()
	defer client.Close()
	for _, withdrawal := range c.traffic.withdrawals() {
		if err := client.Call(nil, "dev_addWithdrawal", withdrawal); err != nil {
			return nil, err
		}
	}
	authorityNonce := c.Eth.TxPool().Nonce(Authority)
	return c.mine(c.traffic.variedBlock(c.Genesis.Config, c.Nonce(), authorityNonce))
}

// MineBusy makes a block that pays so many accounts and writes so many slots, all of which exist.
func (c *Chain) MineBusy(payments, writes int) (*types.Header, error) {
	return c.mine(c.traffic.busyBlock(c.Genesis.Config, c.Nonce(), payments, writes))
}

// Skip makes an empty block that is dated so much later than the head.
func (c *Chain) Skip(by time.Duration) error { return c.beacon.AdjustTime(by) }

// Deploy makes a block that creates a contract, and returns the contract's address.
func (c *Chain) Deploy(initCode []byte) (common.Address, error) {
	nonce := c.Nonce()
	_, err := c.mine([]*types.Transaction{c.traffic.sign(c.Genesis.Config, nonce, nil, 0, initCode)})
	return crypto.CreateAddress(c.Sender(), nonce), err
}

// Sign makes the sender's next transaction, and does not send it.
func (c *Chain) Sign(to common.Address, data []byte) *types.Transaction {
	return c.traffic.sign(c.Genesis.Config, c.Nonce(), &to, 0, data)
}

// MinePooled makes a block of whatever the pool has.
func (c *Chain) MinePooled() (*types.Header, error) {
	c.beacon.Commit()
	return c.Head(), c.Eth.TxPool().Sync()
}

func (c *Chain) mine(txs []*types.Transaction) (*types.Header, error) {
	for _, err := range c.Eth.TxPool().Add(txs, true) {
		if err != nil {
			return nil, fmt.Errorf("pooling a transaction: %w", err)
		}
	}
	receipts := c.Eth.BlockChain().GetReceiptsByHash(c.beacon.Commit())
	if len(receipts) != len(txs) {
		return nil, fmt.Errorf("the block took %d of %d transactions", len(receipts), len(txs))
	}
	for i, receipt := range receipts {
		if receipt.Status != types.ReceiptStatusSuccessful {
			return nil, fmt.Errorf("transaction %d failed", i)
		}
	}
	return c.Head(), c.Eth.TxPool().Sync()
}

// Dial has the node connect to a peer.
func (c *Chain) Dial(url string) error {
	peer, err := enode.ParseV4(url)
	if err == nil {
		c.stack.Server().AddPeer(peer)
	}
	return err
}

// Pool adds so many payments to the pool of transactions, which the node gossips to its peers.
func (c *Chain) Pool(count int) error {
	txs, first := make([]*types.Transaction, count), c.Eth.TxPool().PoolNonce(c.Sender())
	for i := range txs {
		txs[i] = c.traffic.sign(c.Genesis.Config, first+uint64(i), &giant, 1, nil)
	}
	return errors.Join(c.Eth.TxPool().Add(txs, true)...)
}

// Rewind drops the newest blocks, so that the next one mined starts another branch.
func (c *Chain) Rewind(blocks uint64) error {
	parent := c.Eth.BlockChain().GetCanonicalHash(c.Head().Number.Uint64() - blocks)
	if err := c.beacon.Fork(parent); err != nil {
		return err
	}
	// The dropped blocks' transactions return to the pool, and would make the same state again.
	if err := c.Eth.TxPool().Sync(); err != nil {
		return err
	}
	c.beacon.Rollback()
	return c.Eth.TxPool().Sync()
}
