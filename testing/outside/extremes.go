package main

// Valid blocks at the limits of docs/design/lark.md, in networks of their own. One of them grows a state
// large enough for a join to write past the page cache, and for one block to rewrite more than fits in memory.

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/trie"
	"golang.org/x/sys/unix"

	"larkspur/outside/rand"
)

const (
	mostBlockBytes = 8 << 20
	mostCodes      = 1 << 17
	// So many groups of slots share their first five nibbles. Each fills a page of 128 KiB, and together
	// they are more than a third of `--memory`.
	groups, groupSlots = 900, 1900
)

// A draft is a block that is being made.
type draft struct {
	chain   *chain
	state   *trie.Trie
	changes map[hash][]any
	codes   [][]byte
}

func (d *draft) write(key hash, code []byte, slots map[hash][]byte) {
	d.changes[key] = d.chain.write(d.state, key, false, code, slots)
	if code != nil {
		d.codes = append(d.codes, code)
	}
}

func (d *draft) delete(key hash) {
	check(d.state.Delete(key[:]))
	d.changes[key] = []any{key, false, []any{}}
}

// make adds the block that `fill` drafts, between the chain's ordinary ones, and returns its number.
func (c *chain) make(fill func(*draft)) uint64 {
	c.halt.Lock()
	defer c.halt.Unlock()
	d := &draft{c, c.open(c.head().Root), map[hash][]any{}, [][]byte{}}
	fill(d)
	c.add(d.state, d.changes, d.codes)
	return c.head().Number
}

// comb has a full branch at each of the 64 nibbles of one path, so its proofs are the longest there are.
func comb(path hash) (keys []hash) {
	for depth := range 64 {
		for nibble := range byte(16) {
			key := path
			key[depth/2] ^= nibble << (4 * (1 - depth%2))
			keys = append(keys, key)
		}
	}
	return keys
}

func withValues(keys []hash, length int) map[hash][]byte {
	slots := map[hash][]byte{}
	for _, key := range keys {
		slots[key] = noise(length)
	}
	return slots
}

// applyExtremes has one node follow by blocks and one by healing. Two more join afterwards.
func applyExtremes() {
	c, genesis := newChain("extremes.toml", time.Hour, 300, 0)
	maker := founder(c, genesis, "maker", nil)
	follower := founder(c, genesis, "follower", []*node{maker})
	l := newJoiner(c, "healer")
	l.hidesBlocks = true
	l.relay(maker, 0)
	l.joiner.start()
	nodes := []*node{maker, follower, l.joiner}
	for _, n := range nodes {
		n.load()
	}
	go c.keepGrowing()
	go feed(c, maker)

	paths := []hash{hash(noise(32)), hash(noise(32))}
	combs := append(comb(paths[0]), comb(paths[1])...)
	for _, extreme := range []struct {
		what string
		fill func(*draft)
	}{
		{"the deepest trees", func(d *draft) {
			for _, key := range combs[16:] {
				if d.changes[key] == nil && key != paths[0] {
					d.write(key, nil, withValues(combs[:3], 1))
				}
			}
			d.write(paths[0], nil, withValues(combs, 1))
		}},
		{"changes to their deepest leaves", func(d *draft) {
			d.write(paths[0], nil, withValues(paths, 32))
			d.delete(paths[1])
		}},
		{"the largest code", func(d *draft) {
			code := make([]byte, mostBlockBytes-200)
			rand.NewChaCha8(hash(noise(32))).Read(code)
			d.write(paths[1], code, nil)
		}},
		{"the most codes, which no account names", func(d *draft) {
			d.write(paths[0], nil, nil) // the judge takes each root to be of one block
			for i := range uint32(mostCodes) {
				d.codes = append(d.codes, binary.BigEndian.AppendUint32(nil, i))
			}
		}},
	} {
		maker.fault("a block with " + extreme.what)
		c.make(extreme.fill)
		allGoOn(c, nodes, "applies", extreme.what)
	}
	for _, flag := range []string{"--roll-forward=never", "--plain-snap"} {
		n := newNode(c, "joiner"+flag, flag, "--peer", follower.enode())
		n.start()
		n.load()
		nodes = append(nodes, n)
	}
	allGoOn(c, nodes, "applies", "extreme blocks")
	for _, n := range nodes {
		n.audit(c, n.held())
	}
	for _, n := range nodes[2:] {
		stop(n)
	}

	maker.expectLargeBlocks()
	follower.expectLargeBlocks()
	someOfEach := fillPages(c, paths[0])
	allGoOn(c, nodes[:2], "applies", "the largest blocks")
	l = newJoiner(c, "bulk", "--peer", maker.enode(), "--peer", follower.enode())
	l.relay(maker, 5)
	joinInBulk(l.joiner)
	rewritePages(c, paths[0], someOfEach, maker, follower)
	stop(follower)
	stop(maker)
}

// expectLargeBlocks allows for writes that take seconds, and for `syncing` while one is under way.
func (n *node) expectLargeBlocks() {
	n.begin("large block")
	n.begin("disk_stalled")
}

// inGroup is a key of a group, with the given sixth nibble.
func inGroup(group int, nibble byte) hash {
	key := hash(noise(32))
	binary.BigEndian.PutUint32(key[:], uint32(group)<<12|uint32(nibble)<<8|uint32(key[3]))
	return key
}

// fillPages makes blocks of nearly the largest size. No key has 15 as its sixth nibble. It returns a
// fifteenth of each group's keys.
func fillPages(c *chain, account hash) (someOfEach []hash) {
	const groupsInBlock = 60
	for first := 0; first < groups; first += groupsInBlock {
		var keys []hash
		for i := range groupsInBlock * groupSlots {
			keys = append(keys, inGroup(first+i/groupSlots, byte(i%15)))
			if i%groupSlots < groupSlots/15 {
				someOfEach = append(someOfEach, keys[i])
			}
		}
		c.make(func(d *draft) { d.write(account, nil, withValues(keys, 32)) })
		sleep(intervalMs)
	}
	return someOfEach
}

// rewritePages makes blocks that each have every page written again, as they delete `someOfEach` or put that back.
// The follower loses power meanwhile.
func rewritePages(c *chain, account hash, someOfEach []hash, maker, follower *node) {
	var keys []hash
	for group := range groups {
		keys = append(keys, inGroup(group, 15))
	}
	slots := withValues(keys, 32)
	for _, key := range someOfEach {
		slots[key] = nil
	}
	for range 4 {
		claimed, before := number(follower.recovers(c, "large blocks")), follower.folderBytes()
		maker.fault("a block that rewrites every page")
		made := c.make(func(d *draft) { d.write(account, nil, slots) })
		follower.until("applies", "it writes", func(s status) bool { return follower.folderBytes() > before+10<<20 || number(s) >= made })
		follower.losePower()
		follower.verify("held", claimed)
		follower.start()
		allGoOn(c, []*node{maker, follower}, "applies", "a block that rewrites every page")
		maker.expect("applies", maker.hasAppliedInPieces(made), "block %d was applied in pieces", made)
		// The next block deletes those slots, or puts them back.
		for key, value := range slots {
			if slots[key] = nil; value == nil {
				slots[key] = noise(32)
			}
		}
	}
	follower.verify("stored", number(follower.recovers(c, "large blocks")))
}

// joinInBulk cuts the power of a fast joiner while it writes past the page cache. A disk that stalls for a
// moment makes replies gather into such writes.
func joinInBulk(n *node) {
	c, direct := n.chain, 0
	n.begin("disk_stalled")
	n.start()
	n.load()
	for round := range 8 {
		if round > 0 && round%2 == 0 {
			n.kill()
			n.harm("wipe")
			check(os.RemoveAll(filepath.Join(n.folder(), "state")))
			n.launch()
		}
		for end := now() + 3000; now() < end; {
			n.disk.stall()
			sleep(100)
			n.disk.thaw()
			if n.writesDirectly(100 * time.Millisecond) {
				direct++
				break
			}
		}
		n.losePower()
		n.start()
		if round%2 == 1 {
			claimed := number(n.recovers(c, "power cuts in a fast join"))
			n.losePower()
			n.verify("stored", claimed)
			n.start()
		}
	}
	n.measure("power cuts in a write past the page cache", int64(direct))
	stop(n)
}

// writesDirectly returns as soon as the process has a file open with O_DIRECT, or when the time is up.
func (n *node) writesDirectly(within time.Duration) bool {
	for end := time.Now().Add(within); time.Now().Before(end) && n.process.Load() != nil; time.Sleep(time.Millisecond) {
		for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", n.process.Load().Pid))) {
			text, _ := os.ReadFile(path)
			if fields := strings.Fields(string(text)); len(fields) > 3 {
				if flags, _ := strconv.ParseInt(fields[3], 8, 64); flags&unix.O_DIRECT != 0 {
					return true
				}
			}
		}
	}
	return false
}

// deleteEverything leaves a network with no account at all, for a follower and for a joiner.
func deleteEverything() {
	c, genesis := newChain("empty.toml", time.Hour, 300, 0)
	maker := founder(c, genesis, "emptied", nil)
	nodes := []*node{maker, founder(c, genesis, "emptied-follower", []*node{maker})}
	beginFor(nodes, "no accounts")
	go feed(c, maker)
	maker.fault("a block that deletes every account")
	c.make(func(d *draft) {
		for i := range 300 {
			d.delete(keccak(address(i).Bytes()))
		}
	})
	go repeat(intervalMs, func() { c.make(func(*draft) {}) })
	nodes = append(nodes, newNode(c, "empty-joiner", "--peer", maker.enode()))
	nodes[2].start()
	allGoOn(c, nodes, "applies", "the deletion of every account")
	c.make(func(d *draft) { d.write(hash{}, noise(9), withValues([]hash{{}}, 1)) })
	claimed := c.head().Number
	allGoOn(c, nodes, "applies", "the first account of an empty state")
	for _, n := range nodes {
		n.audit(c, claimed)
		stop(n)
	}
}
