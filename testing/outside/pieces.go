package main

// Trials with submitted blocks that are too large for one write: with a wrong root, on a disk that fills, and cut
// short by a crash.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"

	"github.com/ethereum/go-ethereum/trie"

	"larkspur/outside/rand"
)

// A crowd is many contracts that are alike, and have one page each. Together they are more than a third of `--memory`.
type crowd struct {
	contracts, slots, valueBytes int
	// large makes a block that changes so much of them that it is applied in pieces.
	large func(crowd, *chain)
	// If it is set, the contracts are small, and so many share the first four nibbles of their keys and so a page.
	perPage int
}

func (w crowd) key(i int) hash {
	key := keccak(address(firstInCrowd + i).Bytes())
	if w.perPage > 0 {
		binary.BigEndian.PutUint16(key[:], uint16(i/w.perPage))
	}
	return key
}

// The first accounts are those of the genesis.
const firstInCrowd = 300

func piecewise() []story {
	return slices.Concat(
		bothWays("pieces-rewritten", slowInterval, crowd{3800, 400, 32, crowd.rewriteAll, 0}.try),
		bothWays("pieces-cleared", slowInterval, crowd{29_500, 105, 1, crowd.clearMost, 0}.try),
	)
}

// flatBytes is at least the flat size of the crowd, with a few more slots each, and of the genesis.
func (w crowd) flatBytes() int64 {
	return int64(w.contracts*(110+(w.slots+4)*(32+w.valueBytes))) + 1<<20
}

// change makes a block that does the same to each contract that is chosen.
func (w crowd) change(c *chain, isChosen func(int) bool, wipe bool, slots map[hash][]byte) {
	c.make(func(d *draft) {
		d.write(keccak(address(0).Bytes()), nil, nil) // which clients read most
		var change []any
		var account []byte
		for i := range w.contracts {
			if !isChosen(i) {
				continue
			}
			key := w.key(i)
			if change == nil {
				change = c.write(d.state, key, wipe, nil, slots)
				account = must(d.state.Get(key[:]))
			}
			check(d.state.Update(key[:], account))
			d.changes[key] = append([]any{key}, change[1:]...)
		}
	})
}

// slotsUnder makes slots whose keys begin with a nibble from `first` to `last`.
func (w crowd) slotsUnder(first, last byte, count int) map[hash][]byte {
	keys := make([]hash, count)
	for i := range keys {
		keys[i] = hash(noise(32))
		keys[i][0] = (first+rand.N(last-first+1))<<4 | keys[i][0]&15
	}
	return withValues(keys, w.valueBytes)
}

// rewriteAll adds a slot under a nibble that has none, and deletes a twelfth of the others, which has each page written again.
func (w crowd) rewriteAll(c *chain) {
	nibble := 12 + byte(c.head().Number%4)
	slots := w.slotsUnder(nibble, nibble, 1)
	storage := c.open(accountIn(c.open(c.head().Root), w.key(0)).Root)
	for old := trie.NewIterator(must(storage.NodeIterator(nil))); len(slots) <= w.slots/12 && old.Next(); {
		slots[hash(old.Key)] = nil
	}
	w.change(c, func(int) bool { return true }, false, slots)
}

// clearMost writes little, but has very much undo data.
func (w crowd) clearMost(c *chain) { w.change(c, func(i int) bool { return i%9 > 0 }, true, nil) }

func changeOne(c *chain) { c.make(func(d *draft) { d.write(keccak(address(0).Bytes()), nil, nil) }) }

// fill gives every contract its slots, in blocks of nearly the largest size, and hands those to a node.
func (w crowd) fill(c *chain, n *node) { w.fillWith(c, n, w.slotsUnder(0, 11, w.slots)) }

func (w crowd) fillWith(c *chain, n *node, slots map[hash][]byte) {
	inBlock := mostBlockBytes * 7 / 8 / (w.slots * (34 + w.valueBytes))
	for first := 0; first < w.contracts; first += inBlock {
		w.change(c, func(i int) bool { return first <= i && i < first+inBlock }, false, slots)
		n.hand(c, c.head().Number)
	}
}

// gather leaves the node one block ahead of its peer, and with that block only on its disk.
func (w crowd) gather(t *trial) {
	c := t.chain
	t.expectLargeBlocks()
	t.behind.expectLargeBlocks()
	w.fill(c, t.node)
	if t.relay != nil {
		t.behind.hand(c, 1)
	}
	changeOne(c)
	t.hand(c, c.head().Number)
	t.restart()
}

func (w crowd) try(t *trial) {
	c, large := t.chain, func(c *chain) { w.large(w, c) }
	w.gather(t)
	defer t.watchFolder(w.flatBytes())()
	wrong := c.withWrongRoot(large)
	t.fault("a large block with a wrong root")
	t.refuses(wrong, "a large block with a wrong root")
	t.isWhole("a large block with a wrong root")
	t.expect("refused", t.hasAppliedInPieces(wrong.head().Number), "that block was applied in pieces")
	t.restart()
	t.refuses(wrong, "after a restart, a large block with a wrong root")

	if t.disk.own {
		t.onFullDisk(func() {
			t.disk.leaveRoom(90 << 20)
			t.interrupt(large, func(answered chan struct{}) { <-answered; sleep(1000); t.disk.makeRoom() })
		})
	}
	t.interrupt(large, t.crashOnceItWrites)

	c = t.current.Load()
	large(c)
	t.hand(c, c.head().Number)
	t.kill()
	t.askCommandsAndStart("commands", c.head(), "just after a large block was confirmed")
}

// askCommandsAndStart demands that the commands find a whole state on a node that has stopped at `last`. If it has a
// peer, `block` must wait until it has started and heard from that.
func (t *trial) askCommandsAndStart(claim string, last block, when string) {
	if t.relay == nil {
		t.expect(claim, t.askCommands(), "the commands find a whole state %s", when)
		t.start()
		return
	}
	t.expect("votes", t.refusesToSignAfter(last), "`block` finds block %d, and refuses a stopped node that has a peer", last.Number)
	t.expect(claim, t.askForState(), "the other commands find a whole state %s", when)
	t.start()
	t.until(claim, "once it has heard its peer, `block` finds a whole state "+when, func(status) bool { return t.askBlock() })
}

func (n *node) hasAppliedInPieces(number uint64) bool {
	return bytes.Contains(must(os.ReadFile(n.logPath())), fmt.Appendf(nil, "block %d changes so much that it is applied in pieces", number))
}

// interrupt offers a large block while `fault` runs. If the block is not on the disk then, the node gets another for that number.
func (t *trial) interrupt(grow func(*chain), fault func(answered chan struct{})) {
	c := t.current.Load()
	large, small := c.fork(c.head().Number), c.fork(c.head().Number)
	grow(large)
	changeOne(small)
	t.mayFollow(large)
	answered := make(chan struct{})
	var got reply
	together(func() { got = t.offerWith(patient, large, large.head()); close(answered) }, func() { fault(answered) })
	if t.process.Load() != nil {
		t.watch()
		t.terminate()
	}
	next, last := small, c.head()
	if t.verifiesAt(large.head()) {
		next, last = large, large.head()
		t.expect("refused", !got.isRefusal(), "a large block that is on the disk was not refused: %v", got.Error)
	}
	t.askCommandsAndStart("refused", last, "after a large block was interrupted")
	t.mayFollow(next)
	t.hand(next, next.head().Number)
	t.mustFollow(next, 0)
	t.expect("confirmed", t.verifiesAt(next.head()), "the block that it confirmed after that is on its disk")
}

func (t *trial) crashOnceItWrites(answered chan struct{}) {
	for before := t.folderBytes(); t.folderBytes() < before+1000 && !isClosed(answered); {
		sleep(1)
	}
	sleep(rand.N(1 << rand.N(9)))
	t.crashAtRandom()
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
