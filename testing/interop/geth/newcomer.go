package geth

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/eth"
	"github.com/ethereum/go-ethereum/eth/catalyst"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/p2p"
)

// Newcomer is a whole go-ethereum node that starts empty, with the default settings but for discovery.
// The caller plays its consensus client.
type Newcomer struct {
	Eth *eth.Ethereum

	stack  *node.Node
	engine *catalyst.ConsensusAPI
}

// StartNewcomer starts one in dir, which keeps dialling the given peers.
func StartNewcomer(dir string, genesis *core.Genesis, enodes ...string) (*Newcomer, error) {
	peers, err := parseEnodes(enodes)
	if err != nil {
		return nil, err
	}
	stack, err := node.New(&node.Config{
		DataDir: dir,
		P2P:     p2p.Config{ListenAddr: "127.0.0.1:0", NoDiscovery: true, MaxPeers: 50, StaticNodes: peers},
	})
	if err != nil {
		return nil, err
	}
	config := ethconfig.Defaults
	config.Genesis = genesis
	config.EthDiscoveryURLs, config.SnapDiscoveryURLs = nil, nil // no lookups in the DNS
	backend, err := eth.New(stack, &config)
	if err != nil {
		return nil, errors.Join(err, stack.Close())
	}
	return &Newcomer{backend, stack, catalyst.NewConsensusAPI(backend)}, stack.Start()
}

// Tell hands it the chain's head by the Engine API, and returns whether the node has that block and its state.
func (n *Newcomer) Tell(ctx context.Context, chain *Chain) (bool, error) {
	head := chain.Eth.BlockChain().GetBlockByHash(chain.Head().Hash())
	payload := engine.BlockToExecutableData(head, nil, nil, nil).ExecutionPayload
	status, err := n.engine.NewPayloadV5(ctx, *payload, []common.Hash{}, head.BeaconRoot(), []hexutil.Bytes{})
	if err != nil {
		return false, err
	}
	if status.ValidationError != nil {
		return false, errors.New(*status.ValidationError)
	}
	answer, err := n.engine.ForkchoiceUpdatedV4(ctx, engine.ForkchoiceStateV1{HeadBlockHash: head.Hash()}, nil, nil)
	return answer.PayloadStatus.Status == engine.VALID, err
}

// Pivot is the number of the block whose state it downloads, or zero.
func (n *Newcomer) Pivot() uint64 {
	if number := rawdb.ReadLastPivotNumber(n.Eth.ChainDb()); number != nil {
		return *number
	}
	return 0
}

// Audit is Joiner.Audit.
func (n *Newcomer) Audit(root common.Hash) error {
	return audit(n.Eth.ChainDb(), n.Eth.BlockChain().TrieDB(), root)
}

// Close stops the node.
func (n *Newcomer) Close() error { return n.stack.Close() }
