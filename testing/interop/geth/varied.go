package geth

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// storageOnlyCount is few enough that each such account is soon paid twice.
const storageOnlyCount = 4

var authorityKey = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("authority")))

// Authority delegates to a contract by EIP-7702 in one varied block, and ends that in the next.
var Authority = crypto.PubkeyToAddress(authorityKey.PublicKey)

func storageOnly(i int) common.Address { return common.Address{0x50, byte(i)} }

// AddStorageOnlyAccounts adds accounts with slots and nothing else, as mainnet has from its first year.
func AddStorageOnlyAccounts(genesis *core.Genesis) {
	for i := range storageOnlyCount {
		genesis.Alloc[storageOnly(i)] = types.Account{Balance: new(big.Int), Storage: map[common.Hash]common.Hash{slot(0): slot(1 + i)}}
	}
}

// withdrawals go to accounts of which half are new. One is of nothing, which must create no account.
func (t *traffic) withdrawals() (all []*types.Withdrawal) {
	for gwei := range uint64(3) {
		payee := account(t.random.IntN(2 * t.size.Accounts))
		t.touched[payee] = nil
		all = append(all, &types.Withdrawal{Address: payee, Amount: gwei})
	}
	return all
}

// variedBlock has the transactions of block, and those whose effect an access list does not spell out.
func (t *traffic) variedBlock(config *params.ChainConfig, nonce, authorityNonce uint64) (txs []*types.Transaction) {
	next := func() uint64 { return nonce + uint64(len(txs)) }
	pay := func(to common.Address) {
		t.touched[to] = []common.Hash{slot(0)}
		txs = append(txs, t.sign(config, next(), &to, 5, nil))
	}
	// This contract is made at the address that the last varied block paid. It stores and destroys itself.
	doomed := program.New().Sstore(0, 1).Op(vm.CALLER, vm.SELFDESTRUCT)
	txs = append(txs, t.sign(config, next(), nil, 0, doomed.Bytes()))
	txs = append(txs, t.block(config, next())...)
	txs = append(txs, t.delegation(config, next(), authorityNonce))
	pay(storageOnly(t.random.IntN(storageOnlyCount)))
	pay(crypto.CreateAddress(t.sender, next()+1))
	return txs
}

// delegation sets or clears the authority's code, and calls it. Its slots outlast the code.
func (t *traffic) delegation(config *params.ChainConfig, nonce, authorityNonce uint64) *types.Transaction {
	authorization := types.SetCodeAuthorization{Nonce: authorityNonce}
	if authorityNonce%2 == 0 {
		authorization.Address = giant
	}
	authorization, _ = types.SignSetCode(authorityKey, authorization) // the key is sound
	t.touched[Authority] = []common.Hash{slot(0)}
	return types.MustSignNewTx(t.key, types.LatestSigner(config), &types.SetCodeTx{
		ChainID: uint256.MustFromBig(config.ChainID), Nonce: nonce, To: Authority,
		Data: slices.Concat(slot(0).Bytes(), t.value().Bytes()), AuthList: []types.SetCodeAuthorization{authorization},
		Gas: txGas, GasTipCap: uint256.NewInt(params.GWei), GasFeeCap: uint256.NewInt(10 * params.GWei),
	})
}
