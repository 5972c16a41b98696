package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"larkspur/interop/geth"
	"larkspur/interop/larkspur"
)

// state is a scenario's first state and blocks, kept in the cache as geth's database and as a
// dump for `larkspur init`. Nothing in the cache depends on Larkspur's disk format.
type state struct {
	dir string

	Leaves int
	Roots  []common.Hash    // by number, as geth computed them
	Blocks []larkspur.Block // Blocks[n] leads from Roots[n]
}

func (s *state) gethDir() string  { return filepath.Join(s.dir, "geth") }
func (s *state) dumpFile() string { return filepath.Join(s.dir, "state.jsonl") }

// cachedState makes the state unless an earlier run has.
func cachedState(ctx context.Context) (*state, error) {
	text, err := os.ReadFile(*scenario)
	if err != nil {
		return nil, err
	}
	s := &state{dir: filepath.Join(*cacheDir, fmt.Sprintf("%x-%g", crypto.Keccak256(text)[:4], *scale))}
	// Written last, so that it marks the folder as whole.
	index := filepath.Join(s.dir, "index.json")
	if saved, err := os.ReadFile(index); err == nil {
		return s, json.Unmarshal(saved, s)
	}
	log.Printf("making the state in %s", s.dir)
	if err := errors.Join(os.RemoveAll(s.dir), os.MkdirAll(s.dir, 0o755)); err != nil {
		return nil, err
	}
	dump := exec.CommandContext(ctx, *lab, "dump", *scenario, "--scale", fmt.Sprint(*scale), "--blocks", fmt.Sprint(healRoots))
	dump.Stderr = os.Stderr
	records, err := dump.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := dump.Start(); err != nil {
		return nil, err
	}
	if err := s.load(records); err != nil {
		return nil, err
	}
	saved, err := json.Marshal(s)
	if err := errors.Join(err, dump.Wait()); err != nil {
		return nil, err
	}
	return s, os.WriteFile(index, saved, 0o644)
}

// The kinds of record that `larkspur-lab dump` writes, each an RLP list that starts with its tag.
const (
	codeRecord = iota
	slotsRecord
	accountRecord
	rootRecord
	blockRecord
)

// loader turns the lab's records into both forms of the state.
type loader struct {
	*state
	geth  *geth.Builder
	dump  *bufio.Writer
	codes map[common.Hash][]byte // those that no account has used yet
	slots []larkspur.Slot        // of the next account
}

func (s *state) load(records io.Reader) error {
	file, err := os.Create(s.dumpFile())
	if err != nil {
		return err
	}
	defer file.Close()
	l := loader{state: s, dump: bufio.NewWriter(file), codes: map[common.Hash][]byte{}}
	if l.geth, err = geth.NewBuilder(s.gethDir()); err != nil {
		return err
	}
	for stream := rlp.NewStream(records, 0); ; {
		if _, err := stream.List(); err == io.EOF {
			break
		}
		if err := errors.Join(l.record(stream), stream.ListEnd()); err != nil {
			return err
		}
	}
	if len(s.Blocks) != healRoots {
		return errors.New("the lab's dump ended early")
	}
	return errors.Join(l.dump.Flush(), l.geth.Close())
}

func (l *loader) record(stream *rlp.Stream) error {
	tag, err := stream.Uint64()
	if err != nil {
		return err
	}
	switch tag {
	case codeRecord:
		code, err := stream.Bytes()
		l.codes[crypto.Keccak256Hash(code)] = code
		l.geth.Code(code)
		return err
	case slotsRecord:
		var slots []larkspur.Slot
		err := stream.Decode(&slots)
		l.slots = append(l.slots, slots...)
		return err
	case accountRecord:
		var key common.Hash
		var account larkspur.Account
		if err := decode(stream, &key, &account.Nonce, &account.Balance, &account.CodeHash); err != nil {
			return err
		}
		return l.account(key, account)
	case rootRecord:
		l.Roots = make([]common.Hash, 1)
		if err := stream.Decode(&l.Roots[0]); err != nil {
			return err
		}
		return l.geth.Seal(l.Roots[0])
	case blockRecord:
		var block larkspur.Block
		if err := decode(stream, new(uint64), &block.Codes, &block.Accounts); err != nil {
			return err
		}
		return l.block(block)
	}
	return fmt.Errorf("the lab's dump has a record of kind %d", tag)
}

func decode(stream *rlp.Stream, fields ...any) error {
	for _, field := range fields {
		if err := stream.Decode(field); err != nil {
			return err
		}
	}
	return nil
}

func (l *loader) account(key common.Hash, account larkspur.Account) error {
	fmt.Fprintf(l.dump, `{"key":"%s","nonce":%d,"balance":"%s","codeHash":"%s"`, key, account.Nonce, account.Balance.Dec(), account.CodeHash)
	if code, unused := l.codes[account.CodeHash]; unused {
		fmt.Fprintf(l.dump, `,"code":"0x%x"`, code)
		delete(l.codes, account.CodeHash)
	}
	l.dump.WriteString(`,"hashedStorage":{`)
	for i, slot := range l.slots {
		if i > 0 {
			l.dump.WriteByte(',')
		}
		fmt.Fprintf(l.dump, `"%s":"%x"`, slot.Key, slot.Value)
	}
	l.dump.WriteString("}}\n")

	slots := l.slots
	l.slots = nil
	l.Leaves += 1 + len(slots)
	return l.geth.Account(key, account, slots)
}

func (l *loader) block(block larkspur.Block) error {
	root, err := l.geth.Apply(block)
	l.Roots, l.Blocks = append(l.Roots, root), append(l.Blocks, block)
	return err
}

// cloneDatabase copies a closed Pebble or Larkspur folder. The large files never change, so clones
// share them, on disk and in the page cache.
func cloneDatabase(from, to string) error {
	files, err := os.ReadDir(from)
	if err := errors.Join(err, os.MkdirAll(to, 0o755)); err != nil {
		return err
	}
	// A closed Larkspur store never writes to a file again: it replaces it, or starts the next.
	_, err = os.Stat(filepath.Join(from, "mark.a"))
	isLarkspur := err == nil
	for _, file := range files {
		source, target := filepath.Join(from, file.Name()), filepath.Join(to, file.Name())
		if kind := filepath.Ext(source); kind == ".sst" || kind == ".blob" || isLarkspur {
			err = os.Link(source, target)
		} else {
			err = exec.Command("cp", "--recursive", source, target).Run()
		}
		if err != nil {
			return fmt.Errorf("cloning %s: %w", source, err)
		}
	}
	return nil
}
