package interop

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"

	"larkspur/interop/geth"
)

// This geth keeps preimages, which a node that has joined never has. They are taken out of its answers.
func TestRangesAndStorageValuesAreGeths(tt *testing.T) {
	p := begin(tt).startPair()
	p.reach(p.mine(p.chain, 1))
	head := p.reach(p.emit(p.chain.URL(), 3)).Hash()

	pages := 0
	for start := any("0x"); start != nil; pages++ {
		args := []any{head, start, 100 * (pages % 2), pages%3 == 2, true, true}
		want, accounts := p.ask(p.chain.URL(), "debug_accountRange", args...).(fields), fields{}
		for _, account := range want["accounts"].(fields) {
			delete(account.(fields), "address")
			accounts[fmt.Sprintf("pre(%s)", account.(fields)["key"])] = account
		}
		want["accounts"], start = accounts, want["next"]
		p.equal("a page of accounts", p.ask(p.node.URL, "debug_accountRange", args...), want)
	}
	p.equal("whether there were several pages", pages > 2, true)

	wanted := map[common.Address][]common.Hash{}
	for _, sample := range p.chain.Samples() {
		wanted[sample.Address] = sample.Slots
		for start := any("0x01"); start != nil; {
			args := []any{head, 0, sample.Address, start, 300}
			want := p.ask(p.chain.URL(), "debug_storageRangeAt", args...).(fields)
			slots, _ := want["storage"].(fields)
			for _, slot := range slots {
				slot.(fields)["key"] = nil
			}
			p.equal("a page of slots", p.ask(p.node.URL, "debug_storageRangeAt", args...), want)
			start = want["nextKey"]
		}
	}
	p.same("eth_getStorageValues", wanted, "latest")
	p.same("eth_getStorageValues", wanted, "0x2")
	p.refuses(-32602, "must be null", "debug_storageRangeAt", head, 0, params.BeaconRootsAddress, "0x", 1)
}

type changes struct {
	From, To struct{ Hash, StateRoot common.Hash }
	Gap      bool
	Accounts []struct {
		Key     common.Hash
		Account *struct {
			Balance  hexutil.Big
			Nonce    hexutil.Uint64
			CodeHash common.Hash
		}
		Storage map[common.Hash]common.Hash
	}
}

func (p pair) areGeths(got changes) {
	p.Helper()
	want, err := geth.Diff(p.chain.Eth.BlockChain(), got.From.StateRoot, got.To.StateRoot)
	p.check(err)
	p.equal("the count of accounts", len(got.Accounts), len(want.Accounts))
	for i, want := range want.Accounts {
		got, slots := got.Accounts[i], map[common.Hash]common.Hash{}
		p.equal("an account", []any{got.Key, got.Account == nil}, []any{want.Key, want.State == nil})
		if want.State == nil {
			continue
		}
		for _, slot := range want.Slots {
			slots[slot.Key] = common.BytesToHash(slot.Value)
		}
		p.equal("its fields", []any{got.Account.Balance.ToInt(), uint64(got.Account.Nonce), got.Account.CodeHash, got.Storage},
			[]any{want.State.Balance.ToBig(), want.State.Nonce, want.State.CodeHash, slots})
	}
}

func TestChangesAreWhatDiffersInGethsTriesAndAReorganisationIsAnnounced(tt *testing.T) {
	p := begin(tt).startPair()
	messages := make(chan changes, 16)
	subscription, err := p.dial(p.webSocket()).Client().EthSubscribe(p.ctx, messages, "stateChanges")
	p.check(err)
	last := p.chain.Head().Hash()
	// The blocks are made at once, so the node may heal past some.
	gapsAfter := func(blocks int) (gaps int) {
		for head := p.mine(p.chain, blocks).Hash(); last != head; {
			got := next(p.test, subscription, messages)
			p.equal("where the changes start", got.From.Hash, last)
			if last = got.To.Hash; got.Gap {
				gaps++
			} else {
				p.areGeths(got)
			}
		}
		return gaps
	}
	p.equal("the gaps on one branch", gapsAfter(5)+gapsAfter(1), 0)
	var called changes
	p.check(p.node.RPC.CallContext(p.ctx, &called, "larkspur_getChanges", "latest"))
	p.equal("where a block's changes start", called.From.Hash, p.chain.Head().ParentHash)
	p.areGeths(called)
	p.check(p.chain.Rewind(1))
	p.equal("the gaps at a reorganisation", gapsAfter(2), 1)
}
