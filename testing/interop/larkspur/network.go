package larkspur

import (
	"crypto/ecdsa"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
)

// Network is a network file.
type Network struct {
	ID           uint64
	RootInterval time.Duration
	Validators   Validators
	Tables       string // more TOML, such as the [eth] table
}

// Write saves the network file at path.
func (n Network) Write(path string) error {
	var addresses []string
	for _, key := range n.Validators {
		addresses = append(addresses, fmt.Sprintf("%q", crypto.PubkeyToAddress(key.PublicKey).Hex()))
	}
	text := fmt.Sprintf("id = %d\nroot_interval = %q\nretained_roots = 128\nvalidators = [%s]\n%s",
		n.ID, n.RootInterval, strings.Join(addresses, ", "), n.Tables)
	return os.WriteFile(path, []byte(text), 0o644)
}

// Header is one step of a Larkspur chain.
type Header struct {
	Network     uint64
	Number      uint64
	Parent      common.Hash
	TimestampMs uint64
	Root        common.Hash
	BlockHash   common.Hash
	BlockBytes  uint64
	Genesis     common.Hash
	// The rest is zero until the validators hand over, which these never do.
	Epoch          uint64
	Handover       common.Hash
	NextValidators common.Hash
}

// SignedHeader is a header with its validators' signatures.
type SignedHeader struct {
	Header
	Signatures [][]byte
	Next       []common.Address
}

// Hash is what the header's child names as its parent.
func (h Header) Hash() common.Hash {
	encoded, _ := rlp.EncodeToBytes(h) // numbers and hashes always encode
	return crypto.Keccak256Hash(encoded)
}

// Proposal is a signed block, ready for any node.
type Proposal struct {
	Header       Header
	Signed, Body hexutil.Bytes
}

// Validators are the keys that sign a network's headers.
type Validators []*ecdsa.PrivateKey

// NewValidators makes the same keys each time.
func NewValidators(count int) (keys Validators) {
	for i := range count {
		keys = append(keys, crypto.ToECDSAUnsafe(crypto.Keccak256(fmt.Append(nil, "validator", i))))
	}
	return keys
}

// Propose signs the child of parent, which block takes to root, as of now.
func (v Validators) Propose(parent Header, block Block, root common.Hash) (Proposal, error) {
	body, err := block.Encode()
	if err != nil {
		return Proposal{}, err
	}
	signed := SignedHeader{Header: Header{
		Network:     parent.Network,
		Number:      parent.Number + 1,
		Parent:      parent.Hash(),
		TimestampMs: max(uint64(time.Now().UnixMilli()), parent.TimestampMs+1),
		Root:        root,
		BlockHash:   crypto.Keccak256Hash(body),
		BlockBytes:  uint64(len(body)),
		Genesis:     parent.Genesis,
	}}
	digest := crypto.Keccak256([]byte("lark/1 header"), signed.Hash().Bytes())
	for _, key := range v {
		signature, err := crypto.Sign(digest, key)
		if err != nil {
			return Proposal{}, err
		}
		signed.Signatures = append(signed.Signatures, signature)
	}
	encoded, err := rlp.EncodeToBytes(signed)
	return Proposal{signed.Header, encoded, body}, err
}
