package interop

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/eth/protocols/snap"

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
	joiner, err := geth.StartJoiner(t.TempDir(), enodes)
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
