package interop

import (
	"io"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core"

	"larkspur/interop/geth"
	"larkspur/interop/larkspur"
)

// onlySnap2 leaves a peer no way to send trie nodes, and only snap/2 for access lists.
var onlySnap2 = []string{"snap/1", "eth/71", "eth/72"}

// speaks waits for the node's first peer, with which it must have this protocol.
func (t test) speaks(node *larkspur.Node, protocol string) {
	t.Helper()
	status := t.await(node, func(status larkspur.Status) bool { return len(status.Peers) > 0 })
	if spoken := status.Peers[0].Protocols; !slices.Contains(spoken, protocol) {
		t.Fatalf("%s is not among %v", protocol, spoken)
	}
}

// gate is another way to a node, over which it sends only so many bytes until the gate is opened.
type gate struct {
	enode     string
	isReached atomic.Bool
	opened    chan struct{}
}

func (t test) gateTo(enode string, bytes int64) *gate {
	address, err := url.Parse(enode)
	t.check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	t.check(err)
	t.Cleanup(func() { listener.Close() })
	g := &gate{enode: "enode://" + address.User.String() + "@" + listener.Addr().String(), opened: make(chan struct{})}
	relay := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", address.Host)
		if err != nil {
			return
		}
		go func() {
			io.Copy(server, client)
			server.Close()
		}()
		if _, err := io.CopyN(client, server, bytes); err != nil {
			return
		}
		g.isReached.Store(true)
		select {
		case <-g.opened:
			io.Copy(client, server)
		case <-t.ctx.Done():
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client)
		}
	}()
	return g
}

// The geth that makes the blocks has only snap/1, so the new one takes nothing from it but headers, bodies and receipts.
func TestAStockGethGetsItsWholeStateFromUsAndRollsItForwardByOurLists(tt *testing.T) {
	t := begin(tt)
	chain := t.startAmsterdam(someState, 0, "snap/2")
	head := t.mineVaried(chain, 1)
	node := t.startNode(t.followerOf(chain, chain.URL()))
	enode := t.await(node, larkspur.SyncedAt(head.Root)).Enode
	t.followsByLists(chain, 1, node)
	// geth's pivot starts 64 blocks behind the head, and moves when it is 120 behind.
	t.mineVaried(chain, 10)
	for range 55 {
		_, err := chain.MineBusy(1, 5)
		t.check(err)
	}
	t.await(node, larkspur.SyncedAt(chain.Head().Root))
	gate := t.gateTo(enode, 2<<20)
	newcomer, err := geth.StartNewcomer(t.TempDir(), chain.Genesis, chain.Enode(), gate.enode)
	t.check(err)
	defer newcomer.Close()
	tellUntil := func(done func(hasHead bool) bool) {
		t.Helper()
		for {
			hasHead, err := newcomer.Tell(t.ctx, chain)
			t.check(err)
			if done(hasHead) {
				return
			}
			t.check(t.ctx.Err())
			time.Sleep(100 * time.Millisecond)
		}
	}
	tellUntil(func(bool) bool { return gate.isReached.Load() })
	firstPivot := newcomer.Pivot()
	// By the time that it can ask, the first lists that it needs are older than any root that we hold.
	for range 70 {
		head, err = chain.MineBusy(1, 5)
		t.check(err)
		_, err = newcomer.Tell(t.ctx, chain)
		t.check(err)
	}
	t.await(node, larkspur.SyncedAt(head.Root))
	tellUntil(func(bool) bool { return newcomer.Pivot() > firstPivot })
	close(gate.opened)
	tellUntil(func(hasHead bool) bool { return hasHead })

	t.check(newcomer.Audit(head.Root))
	t.equal("the number of lists that geth applied", newcomer.Eth.Downloader().Progress().SyncedAccessLists, newcomer.Pivot()-firstPivot)
}

func TestAJoinFromPeersWithOnlySnap2OutlastsTheReorganisationOfItsPivot(tt *testing.T) {
	t := begin(tt)
	chain := t.startAmsterdam(someState, 0, onlySnap2...)
	t.mineVaried(chain, 4)
	config := t.followerOf(chain, chain.URL())
	const gateBytes = 3 << 20
	gate := t.gateTo(chain.Enode(), gateBytes)
	config.Peers = []string{gate.enode}
	node := t.startNode(config)
	t.speaks(node, "snap/2")
	t.await(node, func(larkspur.Status) bool { return gate.isReached.Load() })
	t.check(chain.Rewind(4))
	head := t.mineVaried(chain, 5)
	t.await(node, func(status larkspur.Status) bool { return status.Head == head.Number.Uint64() })
	close(gate.opened)
	t.sameAnswers(node, chain, head)

	undisturbed := t.await(t.startNode(t.followerOf(chain, chain.URL())), larkspur.SyncedAt(head.Root)).VerifiedBytes
	if status := t.await(node, larkspur.Open); status.HealBytes == 0 || status.VerifiedBytes > undisturbed+gateBytes/2 {
		t.Fatalf("it received %d bytes and healed %d, where a join takes %d", status.VerifiedBytes, status.HealBytes, undisturbed)
	}
	t.followsByLists(chain, 2, node)
}

func TestADamagedPageIsRepairedFromPeersWithOnlySnap2(tt *testing.T) {
	t := begin(tt)
	chain := t.startAmsterdam(geth.Size{Accounts: 2_000, Contracts: 100, GiantSlots: 20_000}, 0, onlySnap2...)
	head := t.mineVaried(chain, 1)
	config := t.followerOf(chain, chain.URL())
	node := t.startNode(config)
	t.await(node, larkspur.SyncedAt(head.Root))
	node.Kill()

	logs, err := filepath.Glob(filepath.Join(config.DataDir, "state", "*.log"))
	t.check(err)
	contents, err := os.ReadFile(logs[0])
	t.check(err)
	for _, tenths := range []int{3, 5, 7} {
		contents[len(contents)*tenths/10] ^= 0x10
	}
	t.check(os.WriteFile(logs[0], contents, 0o644))
	// Otherwise the node would mend the pages by itself.
	parity, err := filepath.Glob(logs[0] + ".parity*")
	t.check(err)
	for _, path := range parity {
		t.check(os.Remove(path))
	}

	node = t.startNode(config)
	t.sameAnswers(node, chain, head)
	if status := t.await(node, larkspur.Open); status.HealBytes+status.VerifiedBytes == 0 {
		t.Fatal("nothing was damaged")
	}
	node.Stop()
	_, err = larkspur.Command("verify", "--datadir", config.DataDir)
	t.check(err)
}

func TestAGethThatHasBothVersionsOfSnapKeepsTheFirstWhereWeAreLikelyToHeal(tt *testing.T) {
	t := begin(tt)
	for chain, inbound := range map[*geth.Chain]string{t.startGeth(littleState): "snap/1", t.startAmsterdam(littleState, 0): "snap/2"} {
		head := t.mine(chain, 1)
		dialler := t.startNode(t.followerOf(chain, chain.URL()))
		t.speaks(dialler, "snap/1")
		second, err := geth.StartChain(t.TempDir(), geth.Options{Genesis: func(genesis *core.Genesis) { *genesis = *chain.Genesis }})
		t.check(err)
		defer second.Close()
		t.check(second.Dial(t.await(dialler, larkspur.SyncedAt(head.Root)).Enode))
		for _, peer := range t.await(dialler, func(status larkspur.Status) bool { return len(status.Peers) == 2 }).Peers {
			if peer.Inbound && !slices.Contains(peer.Protocols, inbound) {
				t.Fatalf("%s is not among %v", inbound, peer.Protocols)
			}
		}
	}
}
