package main

// The headers, blocks, handovers and code that a node passes on to a peer, and whether they are the chain's.

import (
	"bytes"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"larkspur/outside/rand"
)

type signedHeader struct {
	Header     header
	Signatures [][]byte
	Next       []common.Address
}

// passed is one item of an answer, or one header of gossip. Large items are recorded by their hashes.
type passed struct {
	Message byte
	Header  *signedHeader `json:",omitempty"`
	Place   uint64        // the number of the block, or the epoch of the handover, that had to come there
	Item    *hash         `json:",omitempty"` // of the block, the code or the access list
	Asked   *hash         `json:",omitempty"`
}

func (n *node) notePassed(sent int64, p passed) {
	record(event{Node: n.name, Kind: "passed on", Sent: sent, Passed: &p})
}

func (n *node) noteHeaders(message []byte) {
	var all []*signedHeader
	n.expect("passes on", rlp.DecodeBytes(message, &all) == nil, "its gossip is well formed")
	for _, signed := range all {
		n.notePassed(0, passed{Message: headers, Header: signed})
	}
}

// askForChain asks for blocks, handovers or code, and tells whether an answer came.
func (n *node) askForChain(p *peer) bool {
	c := n.someChain()
	head := c.head()
	code := hash(accountIn(c.open(head.Root), keccak(address(skewed(contracts)).Bytes())).CodeHash)
	first := head.Number - min(head.Number, rand.N[uint64](retained+2))
	id, message := byte(getBlocks), encode(uint(1), first, uint(2), uint(2000))
	switch rand.N(3) {
	case 0:
		first = head.Epoch - min(head.Epoch, rand.N[uint64](3))
		id, message = getHandovers, encode(uint(1), first, uint(2000))
	case 1:
		id, message = getCode, encode(uint(1), []hash{hash(noise(32)), code}, uint(2000))
	}
	return n.askForItems(p, id, message, first, code)
}

func (n *node) askForItems(p *peer, id byte, message []byte, first uint64, code hash) bool {
	sent := now()
	answer, err := p.ask(id, message)
	if err != nil {
		return false
	}
	var items []passed
	err = attempt(func() {
		for i, raw := range decode[[]rlp.RawValue](decode[[2]rlp.RawValue](answer)[1]) {
			items = append(items, itemOf(id, raw))
			items[i].Place, items[i].Asked = first+uint64(i), &code
		}
	})
	n.expect("passes on", err == nil, "its answer is well formed: %v", err)
	for _, item := range items {
		n.notePassed(sent, item)
	}
	return true
}

func itemOf(request byte, raw []byte) passed {
	item := passed{Message: request}
	switch request {
	case getHandovers:
		item.Header = decode[*signedHeader](raw)
	case getCode:
		sum := keccak(decode[[]byte](raw))
		item.Item = &sum
	case getBlocks:
		pair := decode[[2]rlp.RawValue](raw)
		item.Header = decode[*signedHeader](pair[0])
		if body := decode[[]byte](pair[1]); len(body) > 0 || item.Header.Header.Size <= 64<<10 {
			sum := keccak(body)
			item.Item = &sum
		}
	}
	return item
}

func (h *history) passedOn(e event) {
	p := e.Passed
	if p.Message == getCode || p.Message == ethGetLists {
		h.hold("passes on", e, *p.Item == *p.Asked)
		h.holdIfJoining(e, false)
		return
	}
	got := p.Header.Header
	isMet := slices.ContainsFunc(h.chains, p.Header.isSignedFor)
	if p.Message != headers { // gossip also shows the headers of an equivocation
		_, isChains := h.find(e, func(b block) bool { return b.header == got })
		isMet = isMet && (isChains || p.Message == getHandovers && h.during(e, "equivocation"))
	}
	switch p.Message {
	case getBlocks:
		isMet = isMet && got.Number == p.Place && (p.Item == nil || *p.Item == got.Block)
	case getHandovers:
		isMet = isMet && got.Epoch == p.Place && got.Next != hash{}
	}
	h.hold("passes on", e, isMet)
}

// signers are kept by signature, since the same few come again and again.
var signers sync.Map

// isSignedFor goes by the rules under "Headers" in docs/design/lark.md, but for the trust period.
func (s *signedHeader) isSignedFor(c *chain) bool {
	digest, left := keccak([]byte("lark/1 header"), s.Header.hash().Bytes()), c.addresses(s.Header.Epoch)
	for _, signature := range s.Signatures {
		known := string(digest[:]) + string(signature)
		signer, ok := signers.Load(known)
		if !ok {
			key, err := crypto.SigToPub(digest[:], signature)
			if err != nil {
				return false
			}
			signer = crypto.PubkeyToAddress(*key)
			signers.Store(known, signer)
		}
		at := slices.Index(left, signer.(common.Address))
		if at < 0 {
			return false
		}
		left = slices.Delete(left, at, at+1)
	}
	var joined bytes.Buffer
	for _, address := range s.Next {
		joined.Write(address[:])
	}
	namesNext := s.Header.Next == hash{} && len(s.Next) == 0 || s.Header.Next == keccak(joined.Bytes())
	return len(left) <= 1 && namesNext && s.Header.Network == networkID && s.Header.Genesis == c.all()[0].Genesis
}
