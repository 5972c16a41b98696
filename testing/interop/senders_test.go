package interop

import (
	"encoding/json"
	"math/big"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/crypto/kzg4844"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"larkspur/interop/geth"
)

// senderKey is that of geth.Chain's Sender.
var senderKey = crypto.Keccak256([]byte("sender"))

// whileMining makes blocks until the command has ended, and returns what that printed.
func (p pair) whileMining(command *exec.Cmd) string {
	p.Helper()
	var output []byte
	ended := make(chan error)
	go func() {
		var err error
		output, err = command.CombinedOutput()
		ended <- err
	}()
	for {
		select {
		case err := <-ended:
			if err != nil {
				p.Fatalf("%v: %v\n%s", command.Args, err, output)
			}
			return string(output)
		case <-time.After(time.Second):
			_, err := p.chain.MinePooled()
			p.check(err)
		}
	}
}

func TestViemEthersAndCastSendThroughTheNodeAndWaitForTheirReceipts(tt *testing.T) {
	p := begin(tt).startPair()
	key := hexutil.Encode(senderKey)
	p.whileMining(exec.CommandContext(p.ctx, "node", "clients/send.js", p.node.URL, p.chain.URL(), key, emitter.Hex()))

	var receipt struct{ Status, TransactionHash, BlockNumber string }
	sent := p.whileMining(p.tool("cast", "send", emitter.Hex(), "0x01", "--private-key", key, "--json", "--rpc-url", p.node.URL))
	p.check(json.Unmarshal([]byte(sent), &receipt))
	p.equal("the status", receipt.Status, "0x1")
	logs := p.cast(p.node.URL, "logs", "--from-block", "1", "--address", emitter.Hex())
	p.equal("cast's logs", logs, p.cast(p.chain.URL(), "logs", "--from-block", "1", "--address", emitter.Hex()))
	p.equal("whether they have the last", strings.Contains(logs, receipt.TransactionHash), true)
}

// oneOfEachType are the sender's next transactions. The second creates a contract, and the third fails.
func (p pair) oneOfEachType() (signed []*types.Transaction) {
	key, config := crypto.ToECDSAUnsafe(senderKey), p.chain.Genesis.Config
	id, price, nonce := uint256.MustFromBig(config.ChainID), uint256.NewInt(10*params.GWei), p.chain.Nonce()
	tip, list := uint256.NewInt(params.GWei), types.AccessList{{Address: emitter, StorageKeys: []common.Hash{{1}}}}
	authorization, err := types.SignSetCode(crypto.ToECDSAUnsafe(common.Hash{9}.Bytes()), types.SetCodeAuthorization{Address: emitter})
	p.check(err)
	blobs := make([]kzg4844.Blob, 1)
	commitment, err := kzg4844.BlobToCommitment(&blobs[0])
	p.check(err)
	proofs, err := kzg4844.ComputeCellProofs(&blobs[0])
	p.check(err)
	sidecar := types.NewBlobTxSidecar(types.BlobSidecarVersion1, blobs, []kzg4844.Commitment{commitment}, proofs)
	const gas = 1_000_000
	for _, unsigned := range []types.TxData{
		&types.LegacyTx{Nonce: nonce, GasPrice: price.ToBig(), Gas: gas, To: &emitter, Value: big.NewInt(1)},
		&types.AccessListTx{ChainID: id.ToBig(), Nonce: nonce + 1, GasPrice: price.ToBig(), Gas: gas, Data: []byte{0}, AccessList: list},
		&types.DynamicFeeTx{ChainID: id.ToBig(), Nonce: nonce + 2, GasTipCap: tip.ToBig(), GasFeeCap: price.ToBig(), Gas: gas, Data: []byte{0xfe}},
		&types.SetCodeTx{ChainID: id, Nonce: nonce + 3, GasTipCap: tip, GasFeeCap: price, Gas: gas, To: emitter, AuthList: []types.SetCodeAuthorization{authorization}},
		&types.BlobTx{ChainID: id, Nonce: nonce + 4, GasTipCap: tip, GasFeeCap: price, Gas: gas, To: emitter, BlobFeeCap: price, BlobHashes: sidecar.BlobHashes(), Sidecar: sidecar},
	} {
		signed = append(signed, types.MustSignNewTx(key, types.LatestSigner(config), unsigned))
	}
	return signed
}

func TestEachTypeOfTransactionAndItsBlockReceiptAndLogsAreGethsToTheLastField(tt *testing.T) {
	t := begin(tt)
	for _, amsterdam := range []*uint64{nil, new(uint64)} {
		chain := t.startGethWith(geth.Options{Size: littleState, Genesis: func(genesis *core.Genesis) {
			code := program.New().Op(vm.PUSH0, vm.PUSH0, vm.LOG0, vm.NUMBER).Push(5).Op(vm.PUSH0, vm.LOG1)
			genesis.Alloc[emitter] = types.Account{Balance: common.Big0, Code: code.Bytes()}
			// Blob gas then costs more than the least, which is the same in every fork.
			excess := uint64(60_000_000)
			genesis.ExcessBlobGas, genesis.Config.AmsterdamTime = &excess, amsterdam
		}})
		p := pair{test: t, chain: chain}
		first := t.mine(chain, 1)
		config := t.followerOf(chain, chain.URL())
		config.Network = t.fileFromSource(chain)
		p.node = t.startNode(config)
		p.reach(first)
		signed := p.oneOfEachType()
		// The pool takes a sender's blobs only when it has none of that sender's other transactions.
		for _, batch := range [][]*types.Transaction{signed[:4], signed[4:]} {
			for _, transaction := range batch {
				p.check(p.dial(p.node.URL).SendTransaction(p.ctx, transaction))
				p.check(chain.Eth.TxPool().Sync())
				p.same("eth_getTransactionByHash", transaction.Hash())
				p.equal("the receipt of a pending transaction", p.ask(p.node.URL, "eth_getTransactionReceipt", transaction.Hash()), nil)
				p.same("eth_getTransactionCount", chain.Sender(), "pending")
			}
			head, err := chain.MinePooled()
			p.check(err)
			p.reach(head)
			p.equal("the count of receipts", len(p.same("eth_getBlockReceipts", head.Hash()).([]any)), len(batch))
		}
		head, err := chain.MineVaried()
		p.check(err)
		p.reach(head)
		for _, transaction := range signed {
			p.same("eth_getTransactionByHash", transaction.Hash())
			p.same("eth_getTransactionReceipt", transaction.Hash())
		}
		for number := range hexutil.Uint64(head.Number.Uint64() + 1) {
			p.same("eth_getBlockByNumber", number, false)
			p.same("eth_getBlockByNumber", number, true)
			p.same("eth_getBlockReceipts", number)
		}
		p.equal("whether there are logs", len(p.same("eth_getLogs", fields{"fromBlock": "0x0"}).([]any)) >= 6, true)
	}
}
