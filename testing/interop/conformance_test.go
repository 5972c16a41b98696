package interop

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/consensus/beacon"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/forkid"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"larkspur/interop/larkspur"
)

func TestEveryCaseOfGethsTwoSnapSuitesPasses(tt *testing.T) {
	t := beginAlone(tt)
	module, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/ethereum/go-ethereum").Output()
	t.check(err)
	dir := filepath.Join(strings.TrimSpace(string(module)), "cmd/devp2p/internal/ethtest/testdata")
	genesis, chain := t.executeTestChain(dir)

	head, fork := chain.CurrentBlock(), forkid.NewIDWithChain(chain)
	network := t.startMirror(genesis, fmt.Sprintf("[eth]\ngenesis = %q\nfork_hash = '%#x'\nfork_next = %d\nlatest = [%d, %q]\n",
		chain.Genesis().Hash().Hex(), fork.Hash, fork.Next, head.Number, head.Hash().Hex()))
	for number := range head.Number.Uint64() {
		network.follow(chain, chain.GetHeaderByNumber(number+1))
	}
	status := t.await(network.first, larkspur.SyncedAt(head.Root))

	// The suite insists on being told of an Engine API, and its snap cases never call it.
	flags := []string{"--chain", dir, "--node", status.Enode, "--engineapi", "http://127.0.0.1:1", "--jwtsecret", "0x00"}
	output := t.devp2p(5, "rlpx", "snap-test", flags...)
	// 17 for accounts, 5 for storage, 9 for code and 8 for nodes.
	if cases := strings.Count(output, "-- Test "); cases != 39 {
		t.Fatalf("the suite ran %d requests", cases)
	}
	output = t.devp2p(3, "rlpx", "snap2-test", flags...)
	t.equal("the number of requests for access lists", strings.Count(output, "-- Test "), 10)
}

func TestEveryCaseOfGethsDiscoverySuitePasses(tt *testing.T) {
	t := beginAlone(tt)
	node := t.startNode(larkspur.Config{Network: t.networkFile(larkspur.Network{ID: 1337})})
	status := t.await(node, func(status larkspur.Status) bool { return status.ENR != "" })
	t.devp2p(10, "discv5", "test", "--listen1", "127.0.0.1", "--listen2", "127.0.0.2", status.ENR)
}

// devp2p runs one of go-ethereum's suites, all of whose tests must be there and pass.
func (t test) devp2p(tests int, command, suite string, args ...string) string {
	t.Helper()
	run := exec.CommandContext(t.ctx, "go", append([]string{"tool", "devp2p", command, suite, "--tap"}, args...)...)
	output, err := run.CombinedOutput()
	passed := regexp.MustCompile(`(?m)^ok \d+ .*`).FindAllString(string(output), -1)
	if err != nil || len(passed) != tests {
		t.Fatalf("%d of %d passed (%v):\n%s", len(passed), tests, err, output)
	}
	t.Log("\n" + strings.Join(passed, "\n"))
	return string(output)
}

// executeTestChain has geth run the suite's blocks, and keep the state after each.
func (t test) executeTestChain(dir string) (*core.Genesis, *core.BlockChain) {
	text, err := os.ReadFile(filepath.Join(dir, "genesis.json"))
	t.check(err)
	genesis := new(core.Genesis)
	t.check(json.Unmarshal(text, genesis))
	chain, err := core.NewBlockChain(rawdb.NewMemoryDatabase(), genesis, beacon.New(ethash.NewFaker()), core.DefaultConfig().WithArchive(true))
	t.check(err)
	t.Cleanup(chain.Stop)

	file, err := os.Open(filepath.Join(dir, "chain.rlp"))
	t.check(err)
	defer file.Close()
	var blocks types.Blocks
	for stream := rlp.NewStream(file, 0); ; {
		block := new(types.Block)
		if err = stream.Decode(block); err == io.EOF {
			break
		}
		t.check(err)
		blocks = append(blocks, block)
	}
	_, err = chain.InsertChain(blocks)
	t.check(err)
	return genesis, chain
}
