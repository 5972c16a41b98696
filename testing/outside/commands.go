package main

// The commands that read a data folder, whether or not its node runs.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/holiman/uint256"
)

var namedRoot = regexp.MustCompile(`root (0x[0-9a-f]{64})`)

// goesBy runs a command, and records the root that it names if it succeeds. The record counts from `sent`.
func (n *node) goesBy(sent int64, what string, cmd *exec.Cmd) bool {
	said, err := cmd.CombinedOutput()
	found := namedRoot.FindSubmatch(said)
	if err != nil || found == nil {
		record(event{Node: n.name, Kind: "command refused", What: fmt.Sprintf("%s: %.300s", what, said), Sent: sent})
		return false
	}
	root := common.HexToHash(string(found[1]))
	record(event{Node: n.name, Kind: "command", What: what, Sent: sent, Root: &root})
	return true
}

// askBlock has `block` make an empty block, whose root is that of its parent.
// A peer that never gets the node's blocks cannot vouch for them, so a node that has only such a peer is given its operator's word.
func (n *node) askBlock() bool {
	if n.goesBy(now(), "block", n.emptyBlock()) {
		return true
	}
	s, _ := n.status()
	return s.Voting == "no_witness" && n.hearsDeafPeer() && n.takesWord(number(s)) && n.goesBy(now(), "block", n.emptyBlock())
}

func (n *node) emptyBlock() *exec.Cmd {
	cmd := n.command("block", "-")
	cmd.Stdin = strings.NewReader("[]")
	return cmd
}

// askBackup makes a backup and verifies it.
func (n *node) askBackup(sent int64, in string) (isMade, verifies bool) {
	to := filepath.Join(in, fmt.Sprint(n.name, "-backup-", now()))
	defer os.RemoveAll(to)
	isMade = n.goesBy(sent, "backup", n.command("backup", "--to", to))
	return isMade, isMade && n.goesBy(sent, "verify of a backup", n.commandOn(to, "verify"))
}

// askCommands runs each command that goes by the node's newest block, and tells whether all of them found one.
func (n *node) askCommands() bool {
	sleep(1) // so that the record shows what came before
	made := n.askBlock()
	return n.askForState() && made
}

// askForState runs those of them that sign nothing.
func (n *node) askForState() bool {
	restarted := n.goesBy(now(), "network restart", n.command("network", "restart", "--validator", address(0).Hex()))
	_, verifies := n.askBackup(now(), n.disk.path)
	return restarted && verifies
}

// refusesToSignAfter tells whether `block` finds `last` whole on a stopped node, and refuses only because that has peers.
func (n *node) refusesToSignAfter(last block) bool {
	said, err := n.emptyBlock().CombinedOutput()
	record(event{Node: n.name, Kind: "command refused", What: fmt.Sprintf("block: %.300s", said)})
	return err != nil && bytes.Contains(said, fmt.Appendf(nil, "is not running, and its peers may have gone past block %d.", last.Number))
}

// backUpIfSynced demands a backup only of a node that says that it is synced.
func (n *node) backUpIfSynced() {
	sent := now()
	if s, _ := n.status(); s.State == "synced" {
		isMade, verifies := n.askBackup(sent, n.disk.path)
		after, _ := n.status()
		n.expect("backup", verifies || !isMade && after.State != "synced", "the backup of block %d is made and verifies", number(s))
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
		n.expect("pinned", r.trueAt(place{c, uint64(at)}), "it reads account %d as of block %d", i, at)
	}
	code, _ := pinned.fetch("/ready", nil)
	n.expect("pinned", code == 503, "it is never ready: %d", code)
}

// audit rebuilds the root of all that the node exports, and has it verify its disk. The node may be
// up or down, and has claimed block `claimed`.
func (n *node) audit(c *chain, claimed uint64) { n.auditFolder("stored", n.folder(), c, claimed) }

// verify is the quick half of an audit, for a large state: the node's own rehash names a root of the chain.
func (n *node) verify(claim string, claimed uint64) {
	said, err := n.command("verify").CombinedOutput()
	isNamed := func(b block) bool { return bytes.Contains(said, []byte(b.Root.Hex())) }
	n.expect(claim, err == nil && slices.ContainsFunc(n.current.Load().all()[claimed:], isNamed), "verify passes at block %d or later: %s", claimed, bytes.TrimSpace(said))
}

func (n *node) verifiesAt(b block) bool {
	said, err := n.command("verify").CombinedOutput()
	return err == nil && bytes.Contains(said, []byte(b.Root.Hex()))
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
