// Package interop tests running Larkspur nodes against software that nobody here wrote.
package interop

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"larkspur/interop/geth"
	"larkspur/interop/larkspur"
)

// patience is how long a whole test may wait for things that must happen.
const patience = 4 * time.Minute

// alwaysFresh is for nodes whose chain moves only when the test says so.
var alwaysFresh = []string{"--fresh-intervals", "100000"}

// someState has a tree that takes geth several replies to send, and hundreds that share one.
var someState = geth.Size{Accounts: 20_000, Contracts: 1_000, GiantSlots: 80_000}

// littleState is for tests that do not depend on size.
var littleState = geth.Size{Accounts: 500, Contracts: 100, GiantSlots: 1_000}

// test adds to testing.T what every test here needs. All its methods end the test on failure.
type test struct {
	*testing.T
	ctx context.Context
}

func begin(t *testing.T) test {
	t.Parallel()
	return beginAlone(t)
}

// beginAlone is for go-ethereum's suites, which wait as little as 300 ms for an answer.
func beginAlone(t *testing.T) test {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	t.Cleanup(cancel)
	return test{t, ctx}
}

func (t test) check(err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (t test) newPath(name string) string { return filepath.Join(t.TempDir(), name) }

func (t test) jsonFile(value any) string {
	text, err := json.Marshal(value)
	t.check(err)
	path := t.newPath("file.json")
	t.check(os.WriteFile(path, text, 0o644))
	return path
}

func (t test) networkFile(network larkspur.Network) string {
	network.RootInterval = time.Second
	path := t.newPath("network.toml")
	t.check(network.Write(path))
	return path
}

func (t test) startGeth(size geth.Size) *geth.Chain {
	t.Helper()
	return t.startGethWith(geth.Options{Size: size})
}

func (t test) startGethWith(options geth.Options) *geth.Chain {
	t.Helper()
	chain, err := geth.StartChain(t.TempDir(), options)
	t.check(err)
	t.Cleanup(func() { chain.Close() })
	return chain
}

func (t test) mine(chain *geth.Chain, blocks int) (head *types.Header) {
	t.Helper()
	for range blocks {
		var err error
		head, err = chain.Mine()
		t.check(err)
	}
	return head
}

// startNode runs a node until the test ends, and shows its log if the test fails.
func (t test) startNode(config larkspur.Config) *larkspur.Node {
	t.Helper()
	if config.DataDir == "" {
		config.DataDir = t.newPath("node")
	}
	node, err := larkspur.Start(config)
	t.check(err)
	t.Cleanup(func() {
		node.Stop()
		if log, _ := os.ReadFile(config.DataDir + ".log"); t.Failed() {
			t.Logf("the log of %s ends:\n%s", node.URL, log[max(0, len(log)-4096):])
		}
	})
	return node
}

func (t test) await(node *larkspur.Node, wanted func(larkspur.Status) bool) larkspur.Status {
	t.Helper()
	status, err := node.Await(t.ctx, wanted)
	t.check(err)
	return status
}

// mirror is a Larkspur network that goes through the states of an Ethereum chain: it starts from
// that chain's genesis file, and its validators sign what each block changed.
type mirror struct {
	test
	network    string
	validators larkspur.Validators
	head       larkspur.Header
	first      *larkspur.Node // the node that the validators hand their blocks to
}

func (t test) startMirror(genesis *core.Genesis, tables string) *mirror {
	t.Helper()
	m := &mirror{test: t, validators: larkspur.NewValidators(4)}
	m.network = t.networkFile(larkspur.Network{ID: genesis.Config.ChainID.Uint64(), Validators: m.validators, Tables: tables})
	datadir := t.newPath("first")
	var err error
	m.head, err = larkspur.Init(m.network, datadir, t.jsonFile(genesis))
	t.check(err)
	m.first = t.startNode(larkspur.Config{Network: m.network, DataDir: datadir, Flags: alwaysFresh})
	t.await(m.first, larkspur.Open)
	return m
}

// follow takes the network to the state of the chain's block.
func (m *mirror) follow(chain *core.BlockChain, to *types.Header) {
	m.Helper()
	block, err := geth.Diff(chain, m.head.Root, to.Root)
	m.check(err)
	proposal, err := m.validators.Propose(m.head, block, to.Root)
	m.check(err)
	m.check(m.first.Submit(m.ctx, proposal))
	m.head = proposal.Header
}

// join adds an empty node, and waits until it has the state.
func (m *mirror) join() *larkspur.Node {
	m.Helper()
	peer := m.await(m.first, larkspur.Open).Enode
	node := m.startNode(larkspur.Config{Network: m.network, Peers: []string{peer}, Flags: alwaysFresh})
	m.await(node, larkspur.SyncedAt(m.head.Root))
	return node
}
