package main

// A small network of one node, whose store is aged in seconds by blocks that each replace a large code.

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larkspur/outside/rand"
)

const (
	fillerBytes = 1 << 20
	// The bound of docs/design/store.md. Besides the filler, this state has less than another MiB.
	mostFolderBytes = 128<<20 + 3*(fillerBytes+1<<20)/2
)

func age() {
	c, genesis := newChain("ageing.toml", time.Hour, 300, 0)
	n := founder(c, genesis, "aged", nil)
	n.load()
	if n.deleteAfterCleaning() {
		n.followThroughBackups()
	}
	stop(n)
}

// apply makes a block that changes one account, and hands it in. Clients name no account from 2*accounts on.
func (n *node) apply(account int, code []byte, slots map[hash][]byte) (taken bool) {
	c, key := n.chain, keccak(address(2*accounts+account).Bytes())
	state, codes := c.open(c.head().Root), [][]byte{}
	if code != nil {
		codes = append(codes, code)
	}
	sleep(1) // no two blocks have one time
	c.add(state, map[hash][]any{key: c.write(state, key, false, code, slots)}, codes)
	n.until("applies", "it takes a valid block", func(status) bool {
		taken = n.offer(c, c.head())
		return taken
	})
	c.forgetBody()
	return taken
}

// forgetBody keeps hundreds of fillers out of our memory.
func (c *chain) forgetBody() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blocks = slices.Clone(c.blocks)
	c.blocks[len(c.blocks)-1].body = nil
}

func (n *node) applyFiller() bool {
	seed := hash(noise(32))
	filler := func() []byte {
		code := make([]byte, fillerBytes)
		rand.NewChaCha8(seed).Read(code)
		return code
	}
	code := filler()
	// A range of accounts may have this code, so the judge must be able to make it again.
	defer n.chain.blobs.Store(keccak(code), filler)
	return n.apply(0, code, nil)
}

// deleteAfterCleaning fills sixteen pages under one branch, and deletes most of their slots. When the cleaner has
// rewritten what is left, it deletes that branch's only sibling. It does so in several trees, which keep different
// numbers of slots: in some, only the deltas that cleaning folds in have kept those pages from being merged.
func (n *node) deleteAfterCleaning() bool {
	ofEachPage := func(from, to int, value []byte) map[hash][]byte {
		slots := map[hash][]byte{}
		for page := range 16 {
			for i := from; i < to; i++ {
				key := keccak([]byte{byte(page), byte(i)})
				key[0] = byte(page)
				slots[key] = value
			}
		}
		return slots
	}
	sibling, all := hash{0x80}, ofEachPage(0, 33, noise(32))
	all[sibling] = noise(32)
	going := n.apply(1, nil, all) && n.apply(1, nil, ofEachPage(8, 33, nil)) && n.apply(1, nil, ofEachPage(1, 8, nil))
	trees := []int{1}
	for kept := 8; kept < 18; kept++ {
		tree, last := 500+kept, ofEachPage(kept, 33, nil)
		others := maps.Clone(last)
		maps.DeleteFunc(last, func(key hash, _ []byte) bool { return key[0] != 15 })
		maps.DeleteFunc(others, func(key hash, _ []byte) bool { return key[0] == 15 })
		// One page stays large until the others have their deltas.
		for _, slots := range []map[hash][]byte{all, others, ofEachPage(0, 1, noise(32)), last} {
			going = going && n.apply(tree, nil, slots)
		}
		trees = append(trees, tree)
	}
	written := slices.Max(n.files("*.log"))
	isCleaned := func() bool { return !slices.Contains(n.files("*.log"), written) }
	for blocks := 0; going && !isCleaned() && blocks < 200; blocks++ {
		// A small code that stays keeps each file from simply being removed, so garbage adds up until it is cleaned.
		going = n.applyFiller() && n.apply(1000+blocks, noise(100), nil)
	}
	n.expect("applies", isCleaned(), "the file with those pages is cleaned")
	for _, tree := range trees {
		if !going || !n.apply(tree, nil, map[hash][]byte{sibling: nil}) {
			return false
		}
	}
	n.audit(n.chain, n.chain.head().Number)
	return true
}

// followThroughBackups writes twice the bound, all of it in files that a backup shares. Each backup is
// made while blocks are applied and files are cleaned.
func (n *node) followThroughBackups() {
	c, previous, going := n.chain, "", true
	for round := 0; going && round < 2*mostFolderBytes/fillerBytes/3; round++ {
		claimed, copied := c.head().Number, ""
		together(func() { copied = n.backUp(fmt.Sprint("backup-", round)) }, func() {
			// A small code that stays leaves no file all garbage, so that none can simply be removed.
			going = n.apply(2+round, noise(100), nil)
			for range 3 {
				going = going && n.applyFiller()
				record(event{Node: n.name, Kind: "weighed", Value: n.folderBytes(), Limit: mostFolderBytes})
			}
		})
		if round%20 == 19 {
			n.crashAtRandom()
			n.start()
		}
		n.auditFolder("backup", copied, c, claimed)
		check(os.RemoveAll(previous))
		n.disk.syncFolder()
		previous = copied
	}
	n.losePower()
	n.audit(c, c.head().Number)
	n.start()
}

// watchFolder holds the folder against its limit for a state of that size, until the function that it returns is called.
// It may have twice that, for two states, only while the node says that a heal keeps a root, and for a moment after that.
func (n *node) watchFolder(flatBytes int64) (end func()) {
	done := make(chan struct{})
	go func() {
		var excusedUntil int64
		for ; !isClosed(done); sleep(100) {
			// A walk can count both a file that goes and one that comes after it, but the next does not count those again.
			size, limit := min(n.folderBytes(), n.folderBytes()), folderLimit(flatBytes)
			if size > limit {
				if s, _ := n.status(); s.KeptRoot != nil {
					excusedUntil = now() + noticeMs
				}
				if now() < excusedUntil {
					limit *= 2
				}
			}
			record(event{Node: n.name, Kind: "weighed", Value: size, Limit: limit})
		}
	}()
	return func() { close(done) }
}

func folderLimit(flatBytes int64) int64 { return 128<<20 + 3*flatBytes/2 }

func (n *node) folderBytes() (sum int64) {
	filepath.Walk(n.folder(), func(_ string, info os.FileInfo, err error) error {
		if err == nil {
			sum += info.Size()
		}
		return nil
	})
	return sum
}
