package main

// The load: clients that ask every node for its status, for reads and for ranges from start to end,
// whatever is being done to it. They judge nothing.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/gorilla/websocket"
	"github.com/holiman/uint256"
)

const latest, invented = -1, -1

var lastKey = common.MaxHash

type read struct {
	Method  string
	Address common.Address
	Slot    hash
	Block   int // a number, or latest
	reply
}

type head struct {
	Number          hexutil.Uint64
	Hash, StateRoot hash
}

type served struct {
	Request        byte
	Block          int // whose root was named, or invented
	Account, First hash
	Answer         []byte
}

func (n *node) load(c *chain) {
	go repeat(50, func() { n.status() })
	go repeat(200, func() {
		sent := now()
		code, _ := n.fetch("/ready", nil)
		record(event{Node: n.name, Kind: "ready", Sent: sent, Value: int64(code)})
	})
	go repeat(10, func() { n.readOnce(c) })
	go repeat(200, n.hearHeads)
	ip := newIP()
	go repeat(200, func() {
		if p := n.dial(ip); p != nil {
			defer p.Close()
			for n.askOnce(c, p) {
				sleep(20)
			}
			ip = newIP() // a node that is syncing bans an address that keeps asking
		}
	})
}

// hearHeads records the heads that one subscription gets, until its connection ends.
func (n *node) hearHeads() {
	socket, _, err := websocket.DefaultDialer.Dial(strings.Replace(n.url(), "http", "ws", 1), nil)
	if err != nil {
		return
	}
	defer socket.Close()
	sent := now()
	socket.WriteMessage(websocket.TextMessage, request("eth_subscribe", "newHeads"))
	for {
		var message struct{ Params struct{ Result *head } }
		if socket.ReadJSON(&message) != nil {
			return
		}
		if message.Params.Result != nil {
			record(event{Node: n.name, Kind: "head", Sent: sent, Head: message.Params.Result})
		}
	}
}

// pin serves a backup that was made at block `claimed` or later, and reads from it.
func (n *node) pin(backup string, claimed uint64) {
	c, pinned := n.chain, &node{name: n.name, ip: newIP()}
	command := func(root hash) *exec.Cmd {
		cmd := exec.Command(*program, "pin", backup, "--root", root.Hex(), "--http", pinned.ip+":8511")
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		return cmd
	}
	said, _ := n.commandOn(backup, "verify").CombinedOutput()
	at := slices.IndexFunc(c.all(), func(b block) bool { return bytes.Contains(said, []byte(b.Root.Hex())) })
	if n.expect("pinned", at >= int(claimed), "the backup is of block %d or later: %s", claimed, said); at < 1 {
		return
	}
	wrong := command(c.all()[at-1].Root)
	check(wrong.Start())
	defer time.AfterFunc(20*time.Second, func() { wrong.Process.Kill() }).Stop()
	wrong.Wait()
	n.expect("pinned", wrong.ProcessState.ExitCode() == 1, "it is not pinned at another root")

	right := command(c.all()[at].Root)
	check(right.Start())
	defer right.Wait()
	defer right.Process.Kill()
	n.until("pinned", "the pinned backup answers", func(status) bool { return pinned.call("eth_blockNumber").Result != nil })
	for range 200 {
		i := skewed(2 * accounts)
		r := read{Method: "eth_getProof", Address: address(i), Slot: slot(i, skewed(2*slotsOf(i)))}
		r.reply = pinned.call(r.Method, r.Address, []hash{r.Slot}, "latest")
		n.expect("pinned", r.trueAt(c, c.all()[at].Root), "it reads account %d as of block %d", i, at)
	}
	code, _ := pinned.fetch("/ready", nil)
	n.expect("pinned", code == 503, "it is never ready: %d", code)
}

func (n *node) readOnce(c *chain) {
	i, blocks := skewed(2*accounts), c.all()
	r := read{Address: address(i), Slot: slot(i, skewed(2*slotsOf(i))), Block: latest,
		Method: pick("eth_getBalance", "eth_getTransactionCount", "eth_getCode", "eth_getStorageAt", "eth_getProof")}
	var at any = "latest"
	if rand.N(2) == 0 {
		r.Block = max(0, len(blocks)-1-rand.N(2*retained))
		at = pick[any](hexutil.Uint64(r.Block), blocks[r.Block].hash(), map[string]hash{"blockHash": blocks[r.Block].hash()})
	}
	params, sent := []any{r.Address, at}, now()
	switch r.Method {
	case "eth_getStorageAt":
		params = []any{r.Address, r.Slot, at}
	case "eth_getProof":
		params = []any{r.Address, []hash{r.Slot}, at}
	}
	if r.reply = n.call(r.Method, params...); r.Result != nil || r.Error != nil {
		record(event{Node: n.name, Kind: "read", Sent: sent, Read: &r})
	}
}

func (n *node) askOnce(c *chain, p *peer) bool {
	blocks := c.all()
	s := served{Request: pick[byte](getAccountRange, getSlots, getNodes, getAccounts, getDiffs), First: hash(noise(32)),
		Account: keccak(address(skewed(contracts)).Bytes()), Block: max(invented, len(blocks)-1-rand.N(2*retained))}
	root := hash(noise(32))
	if rand.N(10) == 0 {
		s.Block = invented
	} else if s.Block != invented {
		root = blocks[s.Block].Root
	}
	id, size, sent := uint(1), uint(2000), now()
	message := encode(id, root, s.First, lastKey, size)
	switch s.Request {
	case getSlots:
		message = encode(id, root, []hash{s.Account}, s.First, lastKey, size)
	case getDiffs:
		message = encode(id, root, uint(0), [][][]byte{{{}, {0}}}, size) // the top node, of which we have nothing
	case getNodes:
		message = encode(id, root, [][][]byte{{s.path()}}, size)
	}
	var err error
	if s.Answer, err = p.ask(s.Request, message); err == nil {
		record(event{Node: n.name, Kind: "served", Sent: sent, Served: &s})
	}
	return err == nil
}

// path is two nibbles, in compact form.
func (s *served) path() []byte { return []byte{0, s.First[0]} }

// audit rebuilds the root of all that the node exports, and has it verify its disk. The node may be
// up or down, and has claimed block `claimed`.
func (n *node) audit(c *chain, claimed uint64) { n.auditFolder("stored", n.folder(), c, claimed) }

// verify is the quick half of an audit, for a large state: the node's own rehash names a root of the chain.
func (n *node) verify(claim string, claimed uint64) {
	said, err := n.command("verify").CombinedOutput()
	isNamed := func(b block) bool { return bytes.Contains(said, []byte(b.Root.Hex())) }
	n.expect(claim, err == nil && slices.ContainsFunc(n.chain.all()[claimed:], isNamed), "verify passes at block %d or later: %s", claimed, bytes.TrimSpace(said))
}

func (n *node) auditFolder(claim, folder string, c *chain, claimed uint64) {
	said, err := n.commandOn(folder, "verify").CombinedOutput()
	n.expect(claim, err == nil, "verify passes: %s", bytes.TrimSpace(said))
	dump, _ := n.commandOn(folder, "export").Output()
	root, err := rootOf(dump)
	found := false
	for _, b := range c.all()[claimed:] {
		found = found || b.Root == root
	}
	n.expect(claim, found, "its export is all of block %d or a later one: root %x, %v", claimed, root, err)
}

func rootOf(dump []byte) (root hash, err error) {
	defer caught(&err)
	state, codes := trie.NewEmpty(nil), map[hash]bool{types.EmptyCodeHash: true}
	for _, text := range bytes.Split(bytes.TrimSpace(dump), []byte("\n"))[1:] {
		line := struct {
			Key, CodeHash hash
			Nonce         uint64
			Balance       string
			Code          hexutil.Bytes
			HashedStorage map[hash]string
		}{CodeHash: types.EmptyCodeHash}
		check(json.Unmarshal(text, &line))
		if codes[keccak(line.Code)] = true; !codes[line.CodeHash] {
			return root, fmt.Errorf("code %x is missing", line.CodeHash)
		}
		storage := trie.NewEmpty(nil)
		for key, value := range line.HashedStorage {
			check(storage.Update(key[:], must(rlp.EncodeToBytes(common.FromHex(value)))))
		}
		check(state.Update(line.Key[:], encode(line.Nonce, must(uint256.FromDecimal(line.Balance)), storage.Hash(), line.CodeHash)))
	}
	return state.Hash(), nil
}
