package interop

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/protocols/snap"
	"github.com/ethereum/go-ethereum/params"

	"larkspur/interop/geth"
	"larkspur/interop/larkspur"
)

func TestGethJoinsFromUsWhileTheRootMoves(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(someState)
	network := t.startMirror(chain.Genesis, "")
	network.follow(chain.Eth.BlockChain(), t.mine(chain, 1))
	// geth asks only nodes that have joined themselves.
	servers := []*larkspur.Node{network.join(), network.join()}
	var enodes []string
	for _, server := range servers {
		enodes = append(enodes, t.await(server, larkspur.Open).Enode)
	}
	joiner, err := geth.StartJoiner(t.TempDir(), snap.SNAP1, enodes)
	t.check(err)
	defer joiner.Close()

	moveRoot := func() {
		for range 3 {
			network.follow(chain.Eth.BlockChain(), t.mine(chain, 1))
		}
		for _, server := range servers {
			t.await(server, larkspur.SyncedAt(network.head.Root))
		}
	}
	// The pivot moves twice in the download, and once more when geth has finished.
	for range 2 {
		t.syncALittle(joiner, network.head.Root)
		moveRoot()
	}
	t.check(joiner.Sync(t.ctx, network.head.Root))
	moveRoot()
	t.check(joiner.Sync(t.ctx, network.head.Root))

	t.check(joiner.Dropped())
	t.check(joiner.Audit(network.head.Root))
	if progress := joiner.Syncer.Progress(); progress.TrienodeHealSynced == 0 || progress.BytecodeHealSynced == 0 {
		t.Fatalf("geth should have healed nodes and code: %+v", progress)
	}
}

// geth asks for 512 KiB at most, and takes whatever it is sent.
func TestGethFetchesCodesThatAreLargerThanItAsksFor(tt *testing.T) {
	t := begin(tt)
	genesis := &core.Genesis{Config: params.AllDevChainProtocolChanges, Alloc: types.GenesisAlloc{}}
	for i, size := range []int{100, 100 << 10, 600 << 10, 601 << 10, 8 << 20} {
		genesis.Alloc[common.Address{byte(i + 1)}] = types.Account{Balance: common.Big1, Code: bytes.Repeat([]byte{1}, size)}
	}
	network := t.startMirror(genesis, "")
	proposal, err := network.validators.Propose(network.head, larkspur.Block{}, network.head.Root)
	t.check(err)
	t.check(network.first.Submit(t.ctx, proposal))

	enode := t.await(network.first, larkspur.SyncedAt(network.head.Root)).Enode
	joiner, err := geth.StartJoiner(t.TempDir(), snap.SNAP1, []string{enode})
	t.check(err)
	defer joiner.Close()
	t.check(joiner.Sync(t.ctx, network.head.Root))
	t.check(joiner.Dropped())
	t.check(joiner.Audit(network.head.Root))
}

// syncALittle stops geth as soon as it has stored something more.
func (t test) syncALittle(joiner *geth.Joiner, root common.Hash) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	stored := func() uint64 {
		progress := joiner.Syncer.Progress()
		return progress.AccountSynced + progress.StorageSynced
	}
	before := stored()
	go func() {
		defer cancel()
		for ctx.Err() == nil && stored() == before {
			time.Sleep(time.Millisecond)
		}
	}()
	if err := joiner.Sync(ctx, root); !errors.Is(err, snap.ErrCancelled) {
		t.check(err)
	}
	t.check(t.ctx.Err())
}
