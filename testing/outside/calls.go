package main

// `eth_call` as one more read: its code returns what it finds in the state, and is judged like any other answer.

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
)

const (
	readingCode = "0x" +
		"5f35545f52" + // the slot that the input names
		"47602052" + // its own balance
		"600131604052" + // that of the first account, which most blocks change
		"43606052" + // the block's number
		"60805ff3" // are returned
	endlessCode = "0x5b5f56"

	// The limit of docs/reference/rpc.md.
	callLimitMs = 5000
)

// callParams runs code in the place of an account's own, so that it has that account's storage.
func callParams(code string, account common.Address, input hash, at any) []any {
	return []any{map[string]any{"to": account, "input": input}, at, map[common.Address]any{account: map[string]string{"code": code}}}
}

// callResult is what readingCode returns at p, for an account and the value of its slot.
func callResult(p place, account *types.StateAccount, value []byte) string {
	first := accountIn(p.chain.open(p.block().Root), keccak(address(0).Bytes()))
	return hexutil.Encode(slices.Concat(common.LeftPadBytes(value, 32), account.Balance.PaddedBytes(32),
		first.Balance.PaddedBytes(32), uint256.NewInt(p.number).PaddedBytes(32)))
}

// callWithoutEnd keeps a follower busy with an endless loop, beside its usual clients and through faults.
func callWithoutEnd() {
	c, genesis := newChain("endless.toml", time.Hour, 300, 0)
	server := founder(c, genesis, "endless-server", nil)
	n, done := founder(c, genesis, "endless", []*node{server}), make(chan struct{})
	go c.keepGrowing()
	go feed(c, server)
	n.load()
	loop := func() (hasEnded bool) {
		got := n.callWith(patient, "eth_call", callParams(endlessCode, address(100), hash{}, "latest")...)
		n.expect("calls", got.Result == nil, "an endless loop has no result: %s", got.Result)
		return got.Error != nil && got.Error.Code == -32000
	}
	go repeatUntil(done, 20, func() { loop() })
	for _, fault := range []func(){
		func() { n.terminate(); n.start() },
		func() { n.losePower(); n.start() },
		func() { n.pause(callLimitMs * time.Millisecond) },
	} {
		n.recovers(c, "a fault beside an endless loop")
		fault()
	}
	n.until("calls", "an endless loop ends in error -32000", func(status) bool { return loop() })
	close(done)
	c.halt.Lock()
	n.audit(c, n.held())
	stop(n)
	stop(server)
}
