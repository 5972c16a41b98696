package main

// A chain's blocks as real Ethereum blocks, whose hashes and roots a node can check. Each has one transaction with one log.

import (
	"encoding/json"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
)

// ethHeader has its fields in the order in which they are hashed.
type ethHeader struct {
	Parent       hash             `json:"parentHash"`
	Uncles       hash             `json:"sha3Uncles"`
	Miner        common.Address   `json:"miner"`
	Root         hash             `json:"stateRoot"`
	Transactions hash             `json:"transactionsRoot"`
	Receipts     hash             `json:"receiptsRoot"`
	Bloom        types.Bloom      `json:"logsBloom"`
	Difficulty   hexutil.Uint64   `json:"difficulty"`
	Number       hexutil.Uint64   `json:"number"`
	GasLimit     hexutil.Uint64   `json:"gasLimit"`
	GasUsed      hexutil.Uint64   `json:"gasUsed"`
	Time         hexutil.Uint64   `json:"timestamp"`
	Extra        hexutil.Bytes    `json:"extraData"`
	Mix          hash             `json:"mixHash"`
	Nonce        types.BlockNonce `json:"nonce"`
	BaseFee      hexutil.Uint64   `json:"baseFeePerGas"`
	Withdrawals  hash             `json:"withdrawalsRoot"`
	BlobGas      hexutil.Uint64   `json:"blobGasUsed"`
	ExcessGas    hexutil.Uint64   `json:"excessBlobGas"`
	BeaconRoot   hash             `json:"parentBeaconBlockRoot"`
	Requests     hash             `json:"requestsHash"`
	AccessList   *hash            `json:"blockAccessListHash,omitempty" rlp:"optional"`
}

type ethBlock struct {
	header      ethHeader
	transaction *types.Transaction
	receipt     *types.Receipt
}

var sendersKey = newKey()

// useRealHashes must come before a chain's block 1. Only a node with a root source then knows its blocks by their ids.
func (c *chain) useRealHashes() {
	c.hasRealHashes = true
	c.identify(&c.blocks[0], nil)
}

// identify gives a block its id, and that of its parent among the `earlier` blocks.
func (c *chain) identify(b *block, earlier []block) {
	if b.id, b.parentID = b.hash(), b.Parent; !c.hasRealHashes {
		return
	}
	if b.Number > 0 {
		b.parentID = earlier[b.Number-1].id
	}
	transaction := types.MustSignNewTx(sendersKey, types.LatestSignerForChainID(big.NewInt(networkID)),
		&types.DynamicFeeTx{ChainID: big.NewInt(networkID), Nonce: b.Number, Gas: 50_000, GasFeeCap: big.NewInt(9), Data: b.Block[:]})
	receipt := &types.Receipt{Type: transaction.Type(), Status: 1, CumulativeGasUsed: 30_000, Logs: []*types.Log{{Address: address(0), Topics: []hash{}}}}
	receipt.Bloom = types.CreateBloom(receipt)
	header := ethHeader{Parent: b.parentID, Uncles: types.EmptyUncleHash, Miner: address(int(b.Number)), Root: b.Root, Bloom: receipt.Bloom,
		Transactions: types.DeriveSha(types.Transactions{transaction}, trie.NewStackTrie(nil)),
		Receipts:     types.DeriveSha(types.Receipts{receipt}, trie.NewStackTrie(nil)),
		Number:       hexutil.Uint64(b.Number), GasLimit: 30_000_000, GasUsed: 30_000, Time: hexutil.Uint64(b.TimeMs / 1000),
		Mix: b.hash(), BaseFee: 7, Withdrawals: types.EmptyWithdrawalsHash, AccessList: c.accessListHash(*b)}
	b.eth, b.id = &ethBlock{header, transaction, receipt}, keccak(must(rlp.EncodeToBytes(header)))
}

// accessListHash is what a source's header of this block names, if it names any list.
func (c *chain) accessListHash(b block) *hash {
	if list := b.accessList(); list != nil {
		named := keccak(list)
		return &named
	}
	if c.namesAccessLists {
		return &b.Block
	}
	return nil
}

// proved is all that a node may give of the block, with its transaction's hash.
func (b block) proved() (fields map[string]any) {
	check(json.Unmarshal(must(json.Marshal(b.eth.header)), &fields))
	none := []any{}
	fields["hash"], fields["transactions"], fields["uncles"], fields["withdrawals"] = b.id, []hash{b.eth.transaction.Hash()}, none, none
	fields["size"] = hexutil.Uint64(len(encode(b.eth.header, types.Transactions{b.eth.transaction}, none, none)))
	return fields
}

// body answers a call for the whole block or for its receipts, on any branch, as go-ethereum does by hash.
func (s *source) body(method string, id any) any {
	for _, c := range s.node.chains() {
		for _, b := range c.all() {
			if id != b.id.Hex() {
				continue
			}
			if method == "eth_getBlockReceipts" {
				return []any{b.eth.receipt}
			}
			fields := c.asEthereums(b)
			fields["transactions"] = []any{b.eth.transaction}
			return fields
		}
	}
	return nil
}
