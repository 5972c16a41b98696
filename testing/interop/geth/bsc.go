package geth

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/forkid"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/protocols/eth"
	"github.com/ethereum/go-ethereum/eth/protocols/snap"
	"github.com/ethereum/go-ethereum/p2p"
)

// bscStatus is Ethereum's with a total difficulty.
type bscStatus struct {
	Version          uint32
	Network          uint64
	Difficulty       *big.Int
	Genesis          common.Hash
	Fork             forkid.ID
	Earliest, Latest uint64
	LatestHash       common.Hash
}

const (
	bscNewBlockMsg      = 0x07
	bscUpgradeStatusMsg = 0x0b
)

// ServeLikeBSC starts a second peer with the chain's state. It has geth's snap/1 handlers, and our imitation
// of BNB Smart Chain's eth/70 handshake. It then pushes a large block, and asks for headers as Besu does.
// How all that ends is sent on greeted.
func (c *Chain) ServeLikeBSC(greeted chan<- error) (*p2p.Server, error) {
	chain := c.Eth.BlockChain()
	genesis := chain.Genesis().Hash()
	ours := bscStatus{70, c.Genesis.Config.ChainID.Uint64(), big.NewInt(1 << 30), genesis, forkid.NewIDWithChain(chain), 0, 0, genesis}
	runEth := func(_ *p2p.Peer, rw p2p.MsgReadWriter) error {
		err := bscHandshake(rw, ours)
		if err == nil {
			err = pushAndAsk(rw, genesis, chain.CurrentBlock().Hash())
		}
		greeted <- err
		if err == nil {
			_, err = rw.ReadMsg()
		}
		return err
	}
	protocols := snap.MakeProtocols(serving{chain}, false)
	return startPeer(append(protocols, p2p.Protocol{Name: "eth", Version: 70, Length: 18, Run: runEth}), nil)
}

func bscHandshake(rw p2p.MsgReadWriter, ours bscStatus) error {
	theirs, upgrade, noTransactions := ours, [][]bool{{false}}, [][]bool{{true}}
	theirs.Difficulty = common.Big0
	if err := errors.Join(p2p.Send(rw, eth.StatusMsg, ours), p2p.ExpectMsg(rw, eth.StatusMsg, theirs)); err != nil {
		return err
	}
	return errors.Join(p2p.Send(rw, bscUpgradeStatusMsg, upgrade), p2p.ExpectMsg(rw, bscUpgradeStatusMsg, noTransactions))
}

func pushAndAsk(rw p2p.MsgReadWriter, hashes ...common.Hash) error {
	if err := p2p.Send(rw, bscNewBlockMsg, [][]byte{make([]byte, 4_000_000)}); err != nil {
		return err
	}
	for id, hash := range hashes {
		if err := p2p.Send(rw, eth.GetBlockHeadersMsg, []any{uint(id), []any{hash, uint(1), uint(0), false}}); err != nil {
			return err
		}
		var answer struct {
			ID      uint
			Headers []*types.Header
		}
		message, err := rw.ReadMsg()
		if err != nil {
			return err
		}
		if err := message.Decode(&answer); err != nil {
			return err
		}
		if len(answer.Headers) != 1 || answer.Headers[0].Hash() != hash {
			return fmt.Errorf("asked for the header %v, and got %v", hash, answer.Headers)
		}
	}
	return nil
}
