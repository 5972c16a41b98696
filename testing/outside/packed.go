package main

// The leaves of lark/1's ranges, unpacked as "Packed ranges" in docs/design/lark.md says. Only the
// answers of honest servers are read here, so one that is malformed causes a panic.

import (
	"encoding/binary"
	"math/big"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/klauspost/compress/zstd"
)

type leaf struct {
	key   hash
	value []byte
}

type unpacker struct {
	bytes, bits, values []byte
	bitsRead            int
	leaves              []leaf
	runStart            int // where in leaves the run that is being read starts
	width               int // of the low part of its gaps
}

// unpack returns the leaves of an Accounts or a Storage message to an asker that has never sent Compress.
func unpack(message []byte, ofAccounts bool) []leaf {
	return unpackBy(func(values rlp.RawValue) []byte { return decode[[]byte](values) }, message, ofAccounts)
}

func unpackBy(readValues func(rlp.RawValue) []byte, message []byte, ofAccounts bool) []leaf {
	answer := decode[struct {
		ID, Size    uint64
		Counts      []uint32
		Bytes, Bits []byte
		Values      rlp.RawValue
		Proof       [][]byte
	}](message)
	u, size := unpacker{bytes: answer.Bytes, bits: answer.Bits, values: readValues(answer.Values)}, 0
	u.accounts(u.number())
	for i, count := range answer.Counts {
		if ofAccounts && i%2 == 0 {
			size += 33 // for a storage root; this number is a skip
		} else {
			u.slots(int(count))
		}
	}
	for _, leaf := range u.leaves {
		size += len(leaf.key) + len(leaf.value)
	}
	if len(u.bytes)+len(u.values) > 0 || (u.bitsRead+7)/8 != len(u.bits) || uint64(size) != answer.Size {
		panic("the packed leaves do not add up")
	}
	return u.leaves
}

var decompressor, _ = zstd.NewReader(nil) // only an option can make it fail

func hasCompressedValues(message []byte) bool {
	kind, _, _, _ := rlp.Split(fieldsOf(message)[5])
	return kind == rlp.List
}

// plainValues reads a string, or lark/3's list of one shorter string that has it compressed.
func plainValues(field rlp.RawValue) []byte {
	if kind, _, _, _ := rlp.Split(field); kind != rlp.List {
		return decode[[]byte](field)
	}
	compressed := decode[[1][]byte](field)[0]
	values, err := decompressor.DecodeAll(compressed, nil)
	check(err)
	if len(compressed) >= len(values) {
		panic("the compressed values are not shorter")
	}
	return values
}

func (u *unpacker) accounts(count int) {
	u.beginRun(count)
	var codes [][]byte
	for range count {
		key, nonce, balance := u.key(), u.item(), u.item()
		hasStorage, hasCode := u.field(1) == 1, u.field(1) == 1
		var root, code []byte
		if hasStorage {
			root = u.take(32)
		}
		if hasCode && u.field(1) == 1 {
			code = codes[u.field(bits.Len(uint(len(codes)-1)))]
		} else if hasCode {
			code = u.take(32)
			codes = append(codes, code)
		}
		u.leaves = append(u.leaves, leaf{key, encode(nonce, balance, root, code)})
	}
}

func (u *unpacker) slots(count int) {
	u.beginRun(count)
	add := func(key hash) {
		length := u.field(5) + 1
		u.leaves, u.values = append(u.leaves, leaf{key, u.values[:length]}), u.values[length:]
		count--
	}
	for count > 0 {
		for range u.number() {
			add(u.key())
		}
		if count > 0 {
			add(keccak(common.BigToHash(big.NewInt(int64(u.number()))).Bytes()))
		}
	}
}

func (u *unpacker) beginRun(count int) {
	u.runStart = len(u.leaves)
	if count > 1 {
		u.width = 39 - u.number()
	}
}

func (u *unpacker) key() (key hash) {
	if len(u.leaves) == u.runStart {
		return hash(u.take(32))
	}
	previous := binary.BigEndian.Uint64(u.leaves[len(u.leaves)-1].key[:])
	gap := u.unary()<<u.width + u.field(u.width)
	binary.BigEndian.PutUint64(key[:], previous+uint64(gap)<<24)
	copy(key[5:], u.take(27))
	return key
}

func (u *unpacker) take(count int) (taken []byte) {
	taken, u.bytes = u.bytes[:count], u.bytes[count:]
	return taken
}

func (u *unpacker) item() rlp.RawValue {
	_, rest, err := rlp.SplitString(u.bytes)
	check(err)
	return u.take(len(u.bytes) - len(rest))
}

func (u *unpacker) field(width int) (value int) {
	for i := range width {
		value |= int(u.bits[u.bitsRead/8]>>(u.bitsRead%8)&1) << i
		u.bitsRead++
	}
	return value
}

func (u *unpacker) unary() (zeros int) {
	for u.field(1) == 0 {
		zeros++
	}
	return zeros
}

func (u *unpacker) number() int {
	width := u.unary()
	return 1<<width + u.field(width) - 1
}
