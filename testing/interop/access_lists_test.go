package interop

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"larkspur/interop/geth"
	"larkspur/interop/larkspur"
)

// startAmsterdam starts a chain whose blocks have access lists from forkTime on.
func (t test) startAmsterdam(size geth.Size, forkTime uint64, without ...string) *geth.Chain {
	return t.startGethWith(geth.Options{Size: size, Without: without, Genesis: func(genesis *core.Genesis) {
		geth.AmsterdamAt(forkTime)(genesis)
		geth.AddStorageOnlyAccounts(genesis)
	}})
}

func (t test) mineVaried(chain *geth.Chain, blocks int) *types.Header {
	t.Helper()
	for range blocks {
		_, err := chain.MineVaried()
		t.check(err)
	}
	return chain.Head()
}

// healBytesAt waits until the node has a block's state, and returns how much it has healed since it started.
func (t test) healBytesAt(node *larkspur.Node, at *types.Header) uint64 {
	t.Helper()
	return t.await(node, larkspur.SyncedAt(at.Root)).HealBytes
}

// followsByLists has the chain make blocks, which the nodes must reach without healing.
func (t test) followsByLists(chain *geth.Chain, blocks int, nodes ...*larkspur.Node) {
	t.Helper()
	healed := map[*larkspur.Node]uint64{}
	for _, node := range nodes {
		healed[node] = t.healBytesAt(node, chain.Head())
	}
	head := t.mineVaried(chain, blocks)
	for _, node := range nodes {
		t.sameAnswers(node, chain, head)
		t.equal("the bytes healed", t.healBytesAt(node, head), healed[node])
	}
}

func TestWeFollowGethByAccessListsAndSoDoesANodeThatKnowsOnlyUs(tt *testing.T) {
	t := begin(tt)
	chain := t.startAmsterdam(littleState, 0)
	head := t.mineVaried(chain, 1)
	first := t.startNode(t.followerOf(chain, chain.URL()))
	config := t.followerOf(chain, chain.URL())
	config.Peers = []string{t.await(first, larkspur.SyncedAt(head.Root)).Enode}
	second := t.startNode(config)
	for _, blocks := range []int{1, 1, 1, 4} {
		t.followsByLists(chain, blocks, first, second)
	}
	t.equal("the number of geth's peers", chain.PeerCount(), 1)
}

func TestWeHealUntilTheForkAndFollowByAccessListsFromItsFirstBlock(tt *testing.T) {
	t := begin(tt)
	chain := t.startAmsterdam(littleState, uint64(time.Now().Add(time.Hour).Unix()))
	head := t.mineVaried(chain, 1)
	node := t.startNode(t.followerOf(chain, chain.URL()))
	if joined := t.healBytesAt(node, head); t.healBytesAt(node, t.mineVaried(chain, 1)) == joined {
		t.Fatal("the node followed without healing before the fork")
	}
	healed := t.healBytesAt(node, chain.Head())
	t.check(chain.Skip(time.Hour))
	t.equal("the bytes healed", t.healBytesAt(node, chain.Head()), healed)
	t.followsByLists(chain, 2, node)
}

func TestWeGetToEachNewBranchByItsAccessListsAlone(tt *testing.T) {
	t := begin(tt)
	chain := t.startAmsterdam(littleState, 0)
	t.mineVaried(chain, 1)
	node := t.startNode(t.followerOf(chain, chain.URL()))
	t.followsByLists(chain, 3, node)
	for _, fork := range []struct{ drop, mine int }{{2, 3}, {1, 1}, {3, 1}} {
		healed := t.healBytesAt(node, chain.Head())
		t.check(chain.Rewind(uint64(fork.drop)))
		t.sameAnswers(node, chain, t.mineVaried(chain, fork.mine))
		t.equal("the bytes healed", t.healBytesAt(node, chain.Head()), healed)
		t.followsByLists(chain, 1, node)
	}
	t.equal("the number of lies", t.await(node, larkspur.Open).Peers[0].Lies, 0)
	node.Stop()
	_, err := larkspur.Command("verify", "--datadir", node.DataDir)
	t.check(err)
}

// geth keeps every root of so short a chain, so nothing but rolling forward moves the pivot.
func TestAJoinIsRolledForwardByAccessListsThroughAReorganisation(tt *testing.T) {
	t := begin(tt)
	chain := t.startAmsterdam(geth.Size{Accounts: 500, Contracts: 100, GiantSlots: 150_000}, 0)
	t.mineVaried(chain, 1)
	config := t.followerOf(chain, chain.URL())
	slow := config
	slow.Flags = slices.Concat(config.Flags, []string{"--download-rate", "200KB"})
	node := t.startNode(slow)
	blockTime := time.Tick(time.Second)
	t.await(node, func(status larkspur.Status) bool {
		if larkspur.Open(status) {
			t.Fatal("the join ended at its first pivot")
		}
		select {
		case <-blockTime:
			t.mineVaried(chain, 1)
		default:
		}
		return status.Pivots > 1
	})
	t.check(chain.Rewind(chain.Head().Number.Uint64() - 2))
	t.mineVaried(chain, 4)
	node.Kill()
	head := t.mineVaried(chain, 2)
	node = t.startNode(config)
	t.sameAnswers(node, chain, head)
}

func TestANodeThatWasKilledCatchesUpByAccessLists(tt *testing.T) {
	t := begin(tt)
	chain := t.startAmsterdam(littleState, 0)
	t.mineVaried(chain, 1)
	config := t.followerOf(chain, chain.URL())
	node := t.startNode(config)
	t.followsByLists(chain, 1, node)
	t.mineVaried(chain, 1)
	node.Kill()
	head := t.mineVaried(chain, 5)
	node = t.startNode(config)
	t.sameAnswers(node, chain, head)
	t.equal("the bytes healed", t.healBytesAt(node, head), 0)
}

func TestAReorganisationBelowTheRootThatANodeRestartedAtNeedsNoHeal(tt *testing.T) {
	t := begin(tt)
	chain := t.startAmsterdam(littleState, 0)
	t.mineVaried(chain, 1)
	config := t.followerOf(chain, chain.URL())
	node := t.startNode(config)
	for _, isDownMeanwhile := range []bool{false, true} {
		t.followsByLists(chain, 2, node)
		node.Stop()
		if !isDownMeanwhile {
			node = t.startNode(config)
			t.await(node, larkspur.SyncedAt(chain.Head().Root))
		}
		t.check(chain.Rewind(2))
		head := t.mineVaried(chain, 3)
		if isDownMeanwhile {
			node = t.startNode(config)
		}
		t.sameAnswers(node, chain, head)
		t.equal("the bytes healed", t.healBytesAt(node, head), 0)
	}
}

// The honest peer can send no lists, so the other one must be asked.
func TestAPeerThatForgesCutsOrWithholdsListsCostsOnlyAHeal(tt *testing.T) {
	t := begin(tt)
	chain := t.startAmsterdam(littleState, 0, "snap/2", "eth/71", "eth/72")
	t.mineVaried(chain, 1)
	liarsOf := map[*larkspur.Node]int{}
	for _, bad := range []struct {
		liars  int
		tamper func([]byte) []byte
	}{
		{1, func(list []byte) []byte { list[len(list)/2] ^= 1; return list }},
		{1, func(list []byte) []byte { return list[:len(list)/2] }},
		{0, func([]byte) []byte { return rlp.EmptyString }},
	} {
		peer, err := chain.ServeTampering(bad.tamper)
		t.check(err)
		defer peer.Stop()
		config := t.followerOf(chain, chain.URL())
		config.Peers = append(config.Peers, peer.Self().URLv4())
		node := t.startNode(config)
		t.await(node, func(status larkspur.Status) bool { return status.State == "synced" && len(status.Peers) == 2 })
		liarsOf[node] = bad.liars
	}
	head := t.mineVaried(chain, 1)
	for node, liars := range liarsOf {
		t.sameAnswers(node, chain, head)
		t.await(node, func(status larkspur.Status) bool { return len(status.Liars) == liars && status.HealBytes > 0 })
	}
}
