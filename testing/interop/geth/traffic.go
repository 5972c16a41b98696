package geth

import (
	"crypto/ecdsa"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
)

// Size is how much a Chain's genesis holds.
type Size struct {
	Accounts   int // with a balance only
	Contracts  int // with up to smallSlots slots each
	GiantSlots int // of one more contract
}

const (
	// smallSlots is few enough that one transaction can empty a contract.
	smallSlots = 8
	// txGas stays under the cap that Osaka puts on one transaction.
	txGas = 16_000_000
	// blockGas has room for all of a block's transactions at their full allowance.
	blockGas = 64 * txGas
)

// Sample is an account and some of its slots. Any of them may be absent from the state.
type Sample struct {
	Address common.Address `json:"address"`
	Slots   []common.Hash  `json:"slots"`
}

// traffic invents the genesis and the transactions. Every contract stores whatever pairs of key
// and value it is called with, and its slots are numbered from zero.
type traffic struct {
	size    Size
	random  *rand.Rand
	key     *ecdsa.PrivateKey
	sender  common.Address
	touched map[common.Address][]common.Hash
}

func newTraffic(size Size) *traffic {
	key := crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("sender")))
	return &traffic{
		size:    size,
		random:  rand.New(rand.NewPCG(1, 1)),
		key:     key,
		sender:  crypto.PubkeyToAddress(key.PublicKey),
		touched: map[common.Address][]common.Hash{},
	}
}

var giant = common.Address{0x61}

func account(i int) common.Address { return common.Address{0xac, byte(i >> 16), byte(i >> 8), byte(i)} }
func contract(i int) common.Address {
	return common.Address{0xc0, byte(i >> 16), byte(i >> 8), byte(i)}
}
func slot(i int) common.Hash { return common.BigToHash(big.NewInt(int64(i))) }

// storingCode stores each 64 bytes of its input as a key and a value. The tag is dead code that
// makes the blob distinct.
func storingCode(tag int) []byte {
	code, loop := program.New().Push0().Jumpdest()
	code.Op(vm.DUP1).Push(32).Op(vm.ADD, vm.CALLDATALOAD, vm.DUP2, vm.CALLDATALOAD, vm.SSTORE)
	code.Push(64).Op(vm.ADD, vm.DUP1, vm.CALLDATASIZE, vm.GT).Push(loop).Op(vm.JUMPI, vm.STOP)
	return code.Push(tag).Bytes()
}

// value has 1 to 32 significant bytes, so that every length of RLP string comes up.
func (t *traffic) value() (value common.Hash) {
	for i := t.random.IntN(len(value)); i < len(value); i++ {
		value[i] = byte(1 + t.random.IntN(255))
	}
	return value
}

func (t *traffic) genesis() *core.Genesis {
	genesis := core.DeveloperGenesisBlock(blockGas, &t.sender)
	genesis.Config.AmsterdamTime, genesis.Config.BogotaTime = nil, nil
	stored := func(tag, slots int) types.Account {
		storage := map[common.Hash]common.Hash{}
		for i := range slots {
			storage[slot(i)] = t.value()
		}
		return types.Account{Nonce: 1, Balance: new(big.Int), Code: storingCode(tag), Storage: storage}
	}
	for i := range t.size.Accounts {
		genesis.Alloc[account(i)] = types.Account{Nonce: uint64(i % 300), Balance: big.NewInt(1 + t.random.Int64N(1e18))}
	}
	for i := range t.size.Contracts {
		genesis.Alloc[contract(i)] = stored(i%50, 1+i%smallSlots)
	}
	genesis.Alloc[giant] = stored(0, t.size.GiantSlots)
	return genesis
}

func (t *traffic) sign(config *params.ChainConfig, nonce uint64, to *common.Address, wei int64, data []byte) *types.Transaction {
	return types.MustSignNewTx(t.key, types.LatestSigner(config), &types.DynamicFeeTx{
		ChainID: config.ChainID, Nonce: nonce, To: to, Value: big.NewInt(wei), Data: data,
		Gas: txGas, GasTipCap: big.NewInt(params.GWei), GasFeeCap: big.NewInt(10 * params.GWei),
	})
}

// block is one block's transactions, numbered from the sender's nonce.
func (t *traffic) block(config *params.ChainConfig, nonce uint64) (txs []*types.Transaction) {
	send := func(to *common.Address, wei int64, data []byte) {
		txs = append(txs, t.sign(config, nonce+uint64(len(txs)), to, wei, data))
	}
	store := func(to common.Address, slots int, pair func(i int) (key, value common.Hash)) {
		var input []byte
		for i := range slots {
			key, value := pair(i)
			input = slices.Concat(input, key[:], value[:])
			t.touched[to] = append(t.touched[to], key)
		}
		send(&to, 0, input)
	}
	// Half of the keys and payees drawn are new.
	giantSlot := func() common.Hash { return slot(t.random.IntN(2 * t.size.GiantSlots)) }
	anyContract := func() common.Address { return contract(t.random.IntN(t.size.Contracts)) }

	created := crypto.CreateAddress(t.sender, nonce)
	t.touched[created] = []common.Hash{slot(0), slot(1), slot(2)}
	creation := program.New().Sstore(0, t.value().Big()).Sstore(1, t.value().Big())
	send(nil, 1, creation.ReturnViaCodeCopy(storingCode(t.random.Int())).Bytes())

	store(giant, 30, func(int) (_, _ common.Hash) { return giantSlot(), t.value() })
	store(giant, 20, func(int) (_, _ common.Hash) { return giantSlot(), common.Hash{} })
	store(anyContract(), 3, func(i int) (_, _ common.Hash) { return slot(3 * i), t.value() })
	store(anyContract(), smallSlots, func(i int) (_, _ common.Hash) { return slot(i), common.Hash{} })
	for range 5 {
		payee := account(t.random.IntN(2 * t.size.Accounts))
		t.touched[payee] = nil
		send(&payee, 1+t.random.Int64N(1e9), nil)
	}
	return txs
}

func (t *traffic) busyBlock(config *params.ChainConfig, nonce uint64, payments, writes int) (txs []*types.Transaction) {
	const pairBytes, pairsPerTransaction = 64, 100
	var pairs []byte
	for range writes {
		pairs = slices.Concat(pairs, slot(t.random.IntN(t.size.GiantSlots)).Bytes(), t.value().Bytes())
	}
	for input := range slices.Chunk(pairs, pairBytes*pairsPerTransaction) {
		txs = append(txs, t.sign(config, nonce+uint64(len(txs)), &giant, 0, input))
	}
	for range payments {
		payee := account(t.random.IntN(t.size.Accounts))
		txs = append(txs, t.sign(config, nonce+uint64(len(txs)), &payee, 1, nil))
	}
	return txs
}

func (t *traffic) samples() []Sample {
	samples := []Sample{
		{t.sender, []common.Hash{slot(0)}},
		{common.Address{0xde, 0xad}, []common.Hash{slot(0)}},
	}
	for i := range smallSlots {
		samples = append(samples, Sample{account(i), nil}, Sample{contract(i), []common.Hash{slot(0), slot(4), slot(99)}})
	}
	for address, slots := range t.touched {
		// geth takes 1,024 keys at most in one eth_getProof.
		for some := range slices.Chunk(slots, 256) {
			samples = append(samples, Sample{address, some})
		}
		if len(slots) == 0 {
			samples = append(samples, Sample{address, nil})
		}
	}
	return samples
}
