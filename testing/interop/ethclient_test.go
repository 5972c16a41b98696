package interop

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"

	"larkspur/interop/larkspur"
)

// subscribe returns a function that waits for the node's next head, sent over a WebSocket.
func (t test) subscribe(node *larkspur.Node) func() *types.Header {
	t.Helper()
	heads := make(chan *types.Header)
	subscription, err := t.dial(strings.Replace(node.URL, "http", "ws", 1)).SubscribeNewHead(t.ctx, heads)
	t.check(err)
	return func() (head *types.Header) {
		t.Helper()
		select {
		case head = <-heads:
		case err := <-subscription.Err():
			t.Fatalf("the subscription ended: %v", err)
		case <-t.ctx.Done():
			t.Fatal("no head came")
		}
		return head
	}
}

func TestEthclientReadsBlocksAndGetsEveryNewHeadOfOurOwnNetwork(tt *testing.T) {
	t := begin(tt)
	chain, network, token := t.tokenNetwork()
	node := network.join()
	for _, url := range []string{node.URL, strings.Replace(node.URL, "http", "ws", 1)} {
		client := t.dial(url)
		block, err := client.BlockByNumber(t.ctx, nil)
		t.check(err)
		t.equal("the block", []any{block.Number(), block.Root()}, []any{1, network.head.Root})
		code, err := client.CodeAt(t.ctx, token, block.Number())
		t.check(err)
		want, err := t.dial(chain.URL()).CodeAt(t.ctx, token, nil)
		t.check(err)
		t.equal("the token's code", code, want)
	}

	nextHead := t.subscribe(node)
	var want, got []any
	for range 5 {
		network.follow(chain.Eth.BlockChain(), t.mine(chain, 1))
		want = append(want, network.head.Number, network.head.Root)
	}
	for range 5 {
		head := nextHead()
		got = append(got, head.Number, head.Root)
	}
	t.equal("the heads", got, want)
}

func TestUnderARootSourceEthclientGetsTheChainsRealHeaders(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	head := t.mine(chain, 3)
	config := t.followerOf(chain, chain.URL())
	node := t.startNode(config)
	t.await(node, larkspur.SyncedAt(head.Root))

	// ethclient hashes the header's fields itself, so equal hashes mean that all of them are right.
	block, err := t.dial(node.URL).BlockByNumber(t.ctx, nil)
	t.check(err)
	want := chain.Eth.BlockChain().GetBlockByHash(head.Hash())
	t.equal("the block", []any{block.Hash(), block.Transactions()}, []any{want.Hash(), want.Transactions()})
	price, err := t.dial(node.URL).SuggestGasPrice(t.ctx)
	t.check(err)
	wantPrice, err := t.dial(chain.URL()).SuggestGasPrice(t.ctx)
	t.check(err)
	t.equal("the gas price", price, wantPrice)

	nextHead := t.subscribe(node)
	head = t.mine(chain, 1)
	t.equal("the next head", nextHead().Hash(), head.Hash())
	fees := func(url string) any {
		history, err := t.dial(url).FeeHistory(t.ctx, 2, nil, []float64{50})
		t.check(err)
		return []any{history.OldestBlock, history.BaseFee, history.GasUsedRatio, history.Reward}
	}
	t.equal("the fees of two blocks", fees(node.URL), fees(chain.URL()))
	t.check(chain.Rewind(2))
	parent := chain.Head()
	head = t.mine(chain, 1)
	got := nextHead()
	if got.Hash() == parent.Hash() {
		got = nextHead() // The node saw the chain between the rewind and the new block.
	}
	t.equal("the head of a shorter branch", got.Hash(), head.Hash())

	node.Stop()
	node = t.startNode(config)
	t.await(node, larkspur.SyncedAt(head.Root))
	var ours, theirs map[string]json.RawMessage
	t.check(node.RPC.CallContext(t.ctx, &ours, "eth_getBlockByHash", head.Hash(), false))
	t.check(t.dial(chain.URL()).Client().CallContext(t.ctx, &theirs, "eth_getBlockByHash", head.Hash(), false))
	t.equal("the block after a restart", ours, theirs)
}

func TestGethsTypesReadWhatMonitoringToolsAsk(tt *testing.T) {
	t := begin(tt)
	_, network, _ := t.tokenNetwork()
	node := network.join()
	var first p2p.NodeInfo
	t.check(network.first.RPC.CallContext(t.ctx, &first, "admin_nodeInfo"))
	for _, text := range []string{first.Enode, first.ENR} {
		parsed, err := enode.Parse(enode.ValidSchemes, text)
		t.check(err)
		t.equal(text, []any{parsed.ID(), parsed.IP(), parsed.TCP()}, []any{first.ID, first.IP, first.Ports.Listener})
	}

	count, err := t.dial(node.URL).PeerCount(t.ctx)
	t.check(err)
	var peers []p2p.PeerInfo
	t.check(node.RPC.CallContext(t.ctx, &peers, "admin_peers"))
	t.equal("the numbers of peers", []any{count, len(peers)}, []int{1, 1})
	peer := peers[0]
	t.equal("the peer",
		[]any{peer.ID, peer.Enode, peer.Name, peer.Caps, peer.Network.RemoteAddress, peer.Network.Inbound},
		[]any{first.ID, first.Enode, first.Name, []string{"lark/4", "snap/1"}, first.ListenAddr, false})
}
