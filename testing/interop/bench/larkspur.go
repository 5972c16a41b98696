package main

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"larkspur/interop/larkspur"
)

// rootInterval sets how often a joiner asks its root source. It is short, because the wait for
// the news of a root counts toward the heal.
const rootInterval = 200 * time.Millisecond

// alwaysFresh keeps nodes synced although the chain stands still.
var alwaysFresh = []string{"--fresh-intervals", "1000000"}

type larkspurClient struct{ *state }

func (c larkspurClient) serve(ctx context.Context, dir string, on cpus) ([]server, error) {
	network := larkspur.Network{ID: chainID, RootInterval: rootInterval, Validators: larkspur.NewValidators(1)}
	file, base := filepath.Join(dir, "network.toml"), filepath.Join(dir, "base")
	if err := errors.Join(os.MkdirAll(dir, 0o755), network.Write(file)); err != nil {
		return nil, err
	}
	head, err := larkspur.Init(file, base, c.dumpFile())
	if err != nil {
		return nil, err
	}
	if head.Root != c.Roots[0] {
		return nil, fmt.Errorf("larkspur init gave the root %s, and geth %s", head.Root, c.Roots[0])
	}
	blocks := make([]larkspur.Proposal, len(c.Blocks))
	for i, block := range c.Blocks {
		if blocks[i], err = network.Validators.Propose(head, block, c.Roots[i+1]); err != nil {
			return nil, err
		}
		head = blocks[i].Header
	}
	return startServers(dir, func(datadir string) (server, error) {
		config := larkspur.Config{Network: file, DataDir: datadir, Flags: alwaysFresh, Prefix: on.taskset()}
		return startLarkspurServer(ctx, base, config, blocks)
	})
}

func startLarkspurServer(ctx context.Context, base string, config larkspur.Config, blocks []larkspur.Proposal) (server, error) {
	if err := cloneDatabase(filepath.Join(base, "state"), filepath.Join(config.DataDir, "state")); err != nil {
		return server{}, err
	}
	node, err := larkspur.Start(config)
	if err != nil {
		return server{}, err
	}
	status, err := node.Await(ctx, larkspur.Open)
	for i := 0; err == nil && i < len(blocks); i++ {
		err = node.Submit(ctx, blocks[i])
	}
	return server{node.Process.Pid, status.Enode, node.Stop}, err
}

// join starts a node whose network has no validators, so that it can trust no block.
func (c larkspurClient) join(dir string, on cpus, enodes []string) (joiner, error) {
	file := dir + ".toml"
	j := &larkspurJoiner{dir: dir, source: &rootSource{roots: c.Roots, first: time.Now().Add(5 * time.Second)}}
	calls := rpc.NewServer()
	err := errors.Join(calls.RegisterName("eth", j.source), larkspur.Network{ID: chainID, RootInterval: rootInterval}.Write(file))
	if err != nil {
		return nil, err
	}
	j.endpoint = httptest.NewServer(calls)
	flags := slices.Concat(alwaysFresh, []string{"--root-source", j.endpoint.URL, "--trust-root-source"})
	j.node, err = larkspur.Start(larkspur.Config{Network: file, DataDir: dir, Peers: enodes, Flags: flags, Prefix: on.taskset()})
	return j, err
}

type larkspurJoiner struct {
	dir      string
	node     *larkspur.Node
	source   *rootSource
	endpoint *httptest.Server
}

func (j *larkspurJoiner) pid() int { return j.node.Process.Pid }

func (j *larkspurJoiner) reach(ctx context.Context, number int) error {
	j.source.head.Store(int64(number))
	_, err := j.node.Await(ctx, larkspur.SyncedAt(j.source.roots[number]))
	return err
}

func (j *larkspurJoiner) finish() error {
	j.stop()
	_, err := larkspur.Command("verify", "--datadir", j.dir)
	return err
}

func (j *larkspurJoiner) stop() {
	j.node.Stop()
	j.endpoint.Close()
}

// rootSource is the little of Ethereum's JSON-RPC that `--root-source` needs.
type rootSource struct {
	roots []common.Hash
	head  atomic.Int64
	// first is the time of root 0. A node whose first root is late listens 2 s for a newer one, which would hide a shorter join.
	first time.Time
}

func (*rootSource) ChainId() hexutil.Uint64 { return chainID }

func (s *rootSource) GetBlockByNumber(tag rpc.BlockNumber, _ bool) map[string]any {
	number := tag.Int64()
	if number < 0 {
		number = s.head.Load()
	}
	hash := func(number int64) common.Hash { return crypto.Keccak256Hash(fmt.Append(nil, number)) }
	return map[string]any{
		"number":     hexutil.Uint64(number),
		"hash":       hash(number),
		"parentHash": hash(number - 1),
		"stateRoot":  s.roots[number],
		"timestamp":  hexutil.Uint64(s.first.Unix() + number),
	}
}
