package interop

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"larkspur/interop/larkspur"
)

// ask makes a call that must succeed, and returns its result as plain JSON values.
func (t test) ask(url, method string, args ...any) (result any) {
	t.Helper()
	t.check(t.dial(url).Client().CallContext(t.ctx, &result, method, args...))
	return result
}

func TestUnderARootSourceTransactionsReceiptsAndOldBlocksAreGeths(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	old, head := t.mine(chain, 1), t.mine(chain, 2)
	node := t.startNode(t.followerOf(chain, chain.URL()))
	t.await(node, larkspur.SyncedAt(head.Root))
	config := t.followerOf(chain, chain.URL())
	config.Flags = append(config.Flags, "--trust-root-source")
	trusting := t.startNode(config)
	t.await(trusting, larkspur.SyncedAt(head.Root))
	for !chain.Eth.BlockChain().TxIndexDone() {
		t.check(t.ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}

	mined, unknown := chain.Eth.BlockChain().GetBlockByHash(old.Hash()).Transactions()[0].Hash(), common.Hash{1}
	same := func(exists bool, method string, args ...any) {
		t.Helper()
		got := t.ask(node.URL, method, args...)
		t.equal(method, []any{got != nil, got}, []any{exists, t.ask(chain.URL(), method, args...)})
	}
	// Nothing proves that the chain lacks an unknown hash.
	unproved := func(method string, args ...any) {
		t.Helper()
		pair{t, chain, node}.refuses(-32001, "--trust-root-source", method, args...)
		t.equal(method, t.ask(trusting.URL, method, args...), nil)
	}
	unproved("eth_getBlockReceipts", unknown)
	unproved("eth_getBlockTransactionCountByHash", unknown)
	unproved("eth_getTransactionByBlockHashAndIndex", unknown, "0x0")
	pair{t, chain, trusting}.refuses(-32000, "unknown block", "eth_getLogs", fields{"blockHash": unknown})
	for _, method := range []string{"eth_getTransactionByHash", "eth_getTransactionReceipt"} {
		same(true, method, mined)
		unproved(method, unknown)
	}
	for _, full := range []bool{false, true} {
		same(true, "eth_getBlockByHash", old.Hash(), full)
		unproved("eth_getBlockByHash", unknown, full)
		same(false, "eth_getBlockByNumber", "0x1000", full)
		for _, block := range []string{"earliest", "0x1", "safe", "finalized"} {
			same(true, "eth_getBlockByNumber", block, full)
		}
	}

	// State is never taken from the source, and a source that is down has not said "not mined".
	fails := func(words, method string, args ...any) {
		t.Helper()
		if err := node.RPC.CallContext(t.ctx, new(any), method, args...); err == nil || !strings.Contains(err.Error(), words) {
			t.Fatalf("%s should fail with %q: %v", method, words, err)
		}
	}
	fails("not held", "eth_getBalance", chain.Sender(), "0x1")
	fails("not held", "eth_getBalance", chain.Sender(), "finalized")
	fails("block 0 (0x", "eth_getBalance", chain.Sender(), "finalized")
	fails("not held", "eth_feeHistory", "0x1", "0x1", []int{50})
	t.check(chain.Close())
	fails("root source", "eth_getTransactionReceipt", unknown)
}

func TestABlockFilterGivesEveryNewHead(tt *testing.T) {
	t := begin(tt)
	chain, network, _ := t.tokenNetwork()
	var filter string
	t.check(json.Unmarshal([]byte(t.cast(network.first.URL, "rpc", "eth_newBlockFilter")), &filter))
	var want []common.Hash
	for range 3 {
		network.follow(chain.Eth.BlockChain(), t.mine(chain, 1))
		want = append(want, network.head.Hash())
	}
	t.equal("the new heads", t.ask(network.first.URL, "eth_getFilterChanges", filter), want)
}

// anvil passes the call on, with alloy, for a block from before its fork.
func TestAlloyReadsAccountsAsTheTrieHasThem(tt *testing.T) {
	t := begin(tt)
	chain, network, token := t.tokenNetwork()
	state, err := chain.Eth.BlockChain().State()
	t.check(err)
	network.follow(chain.Eth.BlockChain(), t.mine(chain, 1))
	anvil := t.fork("anvil", "--fork-url", network.first.URL)

	account := func(balance string, nonce uint64, code, storage common.Hash) any {
		return map[string]any{"balance": balance, "nonce": hexutil.Uint64(nonce), "codeHash": code, "storageRoot": storage}
	}
	for _, address := range []common.Address{token, chain.Sender()} {
		t.equal("an account", t.ask(anvil, "eth_getAccount", address, "0x1"),
			account(state.GetBalance(address).Hex(), state.GetNonce(address), state.GetCodeHash(address), state.GetStorageRoot(address)))
	}
	t.equal("an absent account", t.ask(anvil, "eth_getAccount", common.Address(bytes.Repeat([]byte{0xab}, 20)), "0x1"),
		account("0x0", 0, types.EmptyCodeHash, types.EmptyRootHash))
}
