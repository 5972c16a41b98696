package interop

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"larkspur/interop/geth"
	"larkspur/interop/larkspur"
)

// emitter logs the first word of its input, as a topic.
var emitter = common.Address{0xe1}

// pair is a node that follows geth, which is also its root source.
type pair struct {
	test
	chain *geth.Chain
	node  *larkspur.Node
}

// startPair has a log in each of blocks 1 and 2. The node holds only the second.
func (t test) startPair() pair { return t.startPairBehind((*geth.Chain).URL) }

func (t test) startEmitter() *geth.Chain {
	return t.startGethWith(geth.Options{Size: littleState, Genesis: func(genesis *core.Genesis) {
		code := program.New().Op(vm.PUSH0, vm.CALLDATALOAD, vm.PUSH0, vm.PUSH0, vm.LOG1)
		genesis.Alloc[emitter] = types.Account{Balance: common.Big0, Code: code.Bytes()}
	}})
}

func (t test) startPairBehind(source func(*geth.Chain) string) pair {
	p := pair{test: t, chain: t.startEmitter()}
	p.emit(p.chain.URL(), 1)
	head := p.emit(p.chain.URL(), 2)
	p.node = t.startNode(t.followerOf(p.chain, source(p.chain)))
	p.reach(head)
	return p
}

// emit sends a transaction to url, and mines it.
func (p pair) emit(url string, topic byte) *types.Header {
	p.Helper()
	p.check(p.dial(url).SendTransaction(p.ctx, p.chain.Sign(emitter, []byte{topic})))
	head, err := p.chain.MinePooled()
	p.check(err)
	p.equal("whether it was mined", head.GasUsed > 0, true)
	return head
}

func (p pair) reach(head *types.Header) *types.Header {
	p.Helper()
	p.await(p.node, larkspur.SyncedAt(head.Root))
	return head
}

func (p pair) webSocket() string { return strings.Replace(p.node.URL, "http", "ws", 1) }

// same puts a call to both, and returns the result.
func (p pair) same(method string, args ...any) any {
	p.Helper()
	got := p.ask(p.node.URL, method, args...)
	p.equal(method, got, p.ask(p.chain.URL(), method, args...))
	return got
}

func (p pair) refuses(code int, words, method string, args ...any) {
	p.Helper()
	if got := p.callOn(p.node.RPC, method, args...); got.Code != code || !strings.Contains(got.Message, words) {
		p.Fatalf("%s should fail with %d and %q: %v", method, code, words, got)
	}
}

func TestTransactionsGoToTheSourceAndTheirLogsAndReceiptsComeBack(tt *testing.T) {
	p := begin(tt).startPair()
	stale, err := p.chain.Sign(emitter, nil).MarshalBinary()
	p.check(err)
	head := p.reach(p.emit(p.node.URL, 3))
	p.refuses(-32000, "nonce too low", "eth_sendRawTransaction", hexutil.Bytes(stale))
	p.refuses(-32602, "at most", "eth_sendRawTransaction", make(hexutil.Bytes, 1<<20+1))

	for count, filters := range [][]fields{
		{{"address": common.Address{1}}, {"topics": []any{nil, nil}}},
		{{}, {"blockHash": head.ParentHash}, {"fromBlock": "0x1", "topics": []any{common.Hash{2}}}},
		{{"fromBlock": "0x0", "toBlock": "0x2"}, {"fromBlock": "0x1", "topics": []any{[]common.Hash{{1}, {3}}}}},
		{{"fromBlock": "finalized", "address": []any{emitter}, "topics": []any{nil}}},
	} {
		for _, filter := range filters {
			p.equal("the count of logs", len(p.same("eth_getLogs", filter).([]any)), count)
		}
	}
	p.refuses(-32001, "not held", "eth_getLogs", fields{"fromBlock": "0x1", "toBlock": "0x100"})
	p.refuses(-32001, "--trust-root-source", "eth_getLogs", fields{"blockHash": common.Hash{1}})
	for by, blocks := range map[string][]any{
		"Number": {"latest", "finalized", "0x1", "0x2", "0x100"},
		"Hash":   {head.Hash(), p.chain.Eth.BlockChain().GetCanonicalHash(1)},
	} {
		for _, block := range blocks {
			p.same("eth_getBlockReceipts", block)
			p.same("eth_getBlockTransactionCountBy"+by, block)
			p.same("eth_getTransactionByBlock"+by+"AndIndex", block, "0x0")
		}
	}
}

func TestThePendingNonceCountsTheTransactionsThatWaitAtTheSource(tt *testing.T) {
	p := begin(tt).startPair()
	client, sender := p.dial(p.node.URL), p.chain.Sender()
	sent := p.chain.Sign(emitter, nil)
	p.check(client.SendTransaction(p.ctx, sent))
	p.check(p.chain.Eth.TxPool().Sync())
	p.equal("the latest nonce", p.same("eth_getTransactionCount", sender, "latest"), hexutil.EncodeUint64(sent.Nonce()))
	for _, block := range []any{"pending", fields{"blockNumber": "pending"}} {
		p.equal("the pending nonce", p.same("eth_getTransactionCount", sender, block), hexutil.EncodeUint64(sent.Nonce()+1))
	}
}

func TestStateIsReadAtTheSourcesSafeAndFinalizedBlocks(tt *testing.T) {
	p := begin(tt).startPair()
	finalized, safe := p.chain.Head(), p.reach(p.mine(p.chain, 1))
	p.reach(p.mine(p.chain, 1))
	p.chain.Eth.BlockChain().SetFinalized(finalized)
	p.chain.Eth.BlockChain().SetSafe(safe)
	balances := map[any]bool{}
	for _, tag := range []string{"finalized", "safe", "latest"} {
		balances[p.same("eth_getBalance", p.chain.Sender(), tag)] = true
		p.same("eth_getProof", p.chain.Sender(), []any{}, tag)
		p.same("eth_call", fields{"data": hexutil.Bytes(keep(program.New().Op(vm.NUMBER)).Return(0, 32).Bytes())}, tag)
	}
	p.equal("the count of balances", len(balances), 3)
}

func TestASubscriberGetsEveryLogAcrossSkippedBlocksAndAReorganisation(tt *testing.T) {
	p := begin(tt).startPair()
	logs := make(chan types.Log, 16)
	query := ethereum.FilterQuery{Addresses: []common.Address{emitter}, Topics: [][]common.Hash{{{3}, {5}, {6}, {7}}}}
	subscription, err := p.dial(p.webSocket()).SubscribeFilterLogs(p.ctx, query, logs)
	p.check(err)
	expect := func(topic byte, isRemoved bool) {
		p.Helper()
		log := next(p.test, subscription, logs)
		p.equal("a log", []any{log.Topics[0], log.Removed}, []any{common.Hash{topic}, isRemoved})
	}
	for topic := range byte(4) {
		p.emit(p.chain.URL(), 3+topic)
	}
	expect(3, false)
	expect(5, false)
	expect(6, false)
	p.check(p.chain.Rewind(2))
	for _, topic := range []byte{7, 8, 9} {
		p.emit(p.chain.URL(), topic)
	}
	expect(5, true)
	expect(6, true)
	expect(7, false)
}

func next[T any](t test, subscription ethereum.Subscription, messages <-chan T) (message T) {
	t.Helper()
	select {
	case message = <-messages:
	case err := <-subscription.Err():
		t.Fatal("the subscription ended: ", err)
	case <-t.ctx.Done():
		t.Fatal("no message came")
	}
	return message
}
