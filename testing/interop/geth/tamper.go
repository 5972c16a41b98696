package geth

import (
	"slices"

	"github.com/ethereum/go-ethereum/eth/protocols/snap"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/rlp"
)

// ServeTampering starts a second peer with the chain's state. It has only geth's snap/2 handlers,
// and passes each access list that they send through tamper.
func (c *Chain) ServeTampering(tamper func(list []byte) []byte) (*p2p.Server, error) {
	protocols := slices.DeleteFunc(snap.MakeProtocols(serving{c.Eth.BlockChain()}, true), func(protocol p2p.Protocol) bool {
		return protocol.Version != snap.SNAP2
	})
	serve := protocols[0].Run
	protocols[0].Run = func(peer *p2p.Peer, rw p2p.MsgReadWriter) error { return serve(peer, tampering{rw, tamper}) }
	return startPeer(protocols, nil)
}

type tampering struct {
	p2p.MsgReadWriter
	tamper func(list []byte) []byte
}

func (t tampering) WriteMsg(message p2p.Msg) error {
	if message.Code != snap.AccessListsMsg {
		return t.MsgReadWriter.WriteMsg(message)
	}
	var answer struct {
		ID    uint64
		Lists []rlp.RawValue
	}
	if err := message.Decode(&answer); err != nil {
		return err
	}
	for i, list := range answer.Lists {
		answer.Lists[i] = t.tamper(list)
	}
	return p2p.Send(t.MsgReadWriter, message.Code, answer)
}
