package interop

import (
	"bytes"
	"encoding/json"
	"math/big"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/ethclient"

	"larkspur/interop/geth"
	"larkspur/interop/larkspur"
)

// The ERC-20 token of these tests has this supply, and all of it belongs to the holder.
var (
	supply = big.NewInt(123_456_789)
	holder = common.Address{0x40, 0x1d}
)

type artifact struct {
	ABI      abi.ABI
	Bytecode hexutil.Bytes
}

// tokenArtifact is one of OpenZeppelin's ERC-20 tokens, compiled.
func (t test) tokenArtifact() (token artifact) {
	t.Helper()
	text, err := os.ReadFile("clients/node_modules/@openzeppelin/contracts/build/contracts/ERC20PresetFixedSupply.json")
	t.check(err)
	t.check(json.Unmarshal(text, &token))
	return token
}

// deployToken creates the token on the chain, in a block of its own.
func (t test) deployToken(chain *geth.Chain) common.Address {
	t.Helper()
	artifact := t.tokenArtifact()
	arguments, err := artifact.ABI.Pack("", "Lark", "LARK", supply, holder)
	t.check(err)
	token, err := chain.Deploy(append(artifact.Bytecode, arguments...))
	t.check(err)
	return token
}

// tool prepares a program that npm has installed. It gets a home of its own, so that no cache of
// an earlier run answers in the node's place.
func (t test) tool(name string, args ...string) *exec.Cmd {
	t.Helper()
	path := filepath.Join("clients/node_modules/.bin", name)
	// Foundry's scripts there hide the exit status, so its own binaries are run.
	if native, _ := filepath.Glob("clients/node_modules/@foundry-rs/*/bin/" + name); native != nil {
		path = native[0]
	}
	path, err := filepath.Abs(path)
	t.check(err)
	command := exec.CommandContext(t.ctx, path, args...)
	command.Dir = "clients"
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "CI=true"}
	return command
}

// cast runs Foundry's cast against url, and returns what it printed.
func (t test) cast(url string, args ...string) string {
	t.Helper()
	output, err := t.tool("cast", append(args, "--rpc-url", url)...).CombinedOutput()
	if err != nil {
		t.Fatalf("cast %v: %v\n%s", args, err, output)
	}
	return strings.TrimSpace(string(output))
}

// fork runs anvil or Hardhat with these arguments until the test ends, and returns its URL.
func (t test) fork(name string, args ...string) string {
	t.Helper()
	return t.serve(name, func(address string) *exec.Cmd {
		_, port, _ := net.SplitHostPort(address)
		return t.tool(name, append(args, "--port", port)...)
	})
}

// serve runs a JSON-RPC server until the test ends, and returns its URL once it answers.
func (t test) serve(name string, at func(address string) *exec.Cmd) string {
	t.Helper()
	addresses, err := larkspur.FreeAddresses(1)
	t.check(err)
	var output bytes.Buffer
	command := at(addresses[0])
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Stdout, command.Stderr = &output, &output
	t.check(command.Start())
	exited := make(chan struct{})
	go func() {
		command.Wait()
		close(exited)
	}()
	t.Cleanup(func() {
		command.Process.Kill()
		<-exited
		if t.Failed() {
			t.Logf("%s printed:\n%s", name, &output)
		}
	})
	url := "http://" + addresses[0]
	client := t.dial(url)
	for {
		if _, err := client.BlockNumber(t.ctx); err == nil {
			return url
		}
		select {
		case <-exited:
			t.Fatalf("%s did not start", name)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (t test) dial(url string) *ethclient.Client {
	t.Helper()
	client, err := ethclient.DialContext(t.ctx, url)
	t.check(err)
	t.Cleanup(client.Close)
	return client
}

func (t test) equal(what string, got, want any) {
	t.Helper()
	gotJSON, _ := json.Marshal(got)
	wantJSON, _ := json.Marshal(want)
	if !bytes.Equal(gotJSON, wantJSON) {
		t.Fatalf("%s:\n got %s\nwant %s", what, gotJSON, wantJSON)
	}
}

// forksExecute forks the state behind url with anvil and with Hardhat, as the README says to. In
// each fork it calls the token, sends a transfer, and calls the token again.
func (t test) forksExecute(url string, token common.Address) {
	t.Helper()
	anvil := t.fork("anvil", "--fork-url", url)
	hardhat := t.fork("hardhat", "node", "--hostname", "127.0.0.1",
		"--fork", url, "--fork-block-number", t.cast(url, "block-number"))
	answer := t.cast(anvil, "call", token.Hex(), "balanceOf(address)(uint256)", holder.Hex())
	t.equal("cast's balance", strings.Fields(answer)[0], supply.String())

	// Hardhat refuses the calls of cast, which has both `input` and `data` in them.
	erc20, payee := t.tokenArtifact().ABI, common.Address{0x9a}
	message := func(method string, args ...any) map[string]any {
		data, err := erc20.Pack(method, args...)
		t.check(err)
		return map[string]any{"from": holder, "to": token, "data": hexutil.Bytes(data)}
	}
	for _, fork := range []string{anvil, hardhat} {
		client := t.dial(fork)
		call := func(method string, args ...any) (result common.Hash) {
			t.check(client.Client().CallContext(t.ctx, &result, method, args...))
			return result
		}
		t.cast(fork, "rpc", "hardhat_impersonateAccount", holder.Hex())
		t.cast(fork, "rpc", "hardhat_setBalance", holder.Hex(), "0xde0b6b3a7640000")
		_, err := client.FeeHistory(t.ctx, 10, nil, []float64{50})
		t.check(err)
		_, err = bind.WaitMined(t.ctx, client, call("eth_sendTransaction", message("transfer", payee, big.NewInt(89))))
		t.check(err)
		for owner, want := range map[common.Address]int{holder: 123_456_700, payee: 89} {
			t.equal("a balance at "+fork, call("eth_call", message("balanceOf", owner), "latest").Big(), want)
		}
	}
}

// tokenNetwork is a Larkspur network whose block 1 has the token.
func (t test) tokenNetwork() (*geth.Chain, *mirror, common.Address) {
	t.Helper()
	chain := t.startGeth(littleState)
	network := t.startMirror(chain.Genesis, "")
	token := t.deployToken(chain)
	network.follow(chain.Eth.BlockChain(), chain.Head())
	return chain, network, token
}

// tokenFollower is a node that follows a geth chain, whose head has the token and transactions.
func (t test) tokenFollower() (*geth.Chain, *larkspur.Node, common.Address) {
	t.Helper()
	chain := t.startGeth(littleState)
	token := t.deployToken(chain)
	head := t.mine(chain, 1)
	node := t.startNode(t.followerOf(chain, chain.URL()))
	t.await(node, larkspur.SyncedAt(head.Root))
	return chain, node, token
}

func TestFoundryAndHardhatWorkWithANodeOfOurOwnNetwork(tt *testing.T) {
	t := begin(tt)
	_, network, token := t.tokenNetwork()
	node := network.join()
	for _, full := range [][]string{nil, {"--full"}} {
		block := t.cast(node.URL, append([]string{"block"}, full...)...)
		if !strings.Contains(block, network.head.Root.Hex()) || !strings.Contains(block, network.head.Hash().Hex()) {
			t.Fatalf("cast shows another block:\n%s", block)
		}
	}
	t.equal("the gas price", t.cast(node.URL, "gas-price"), "0")
	complaint, err := t.tool("cast", "publish", "0x00", "--rpc-url", node.URL).CombinedOutput()
	if err == nil || !bytes.Contains(complaint, []byte("anvil --fork-url")) {
		t.Fatalf("a transaction should be sent to anvil, and got: %s", complaint)
	}
	t.forksExecute(node.URL, token)
}

func TestFoundryAndHardhatWorkWithANodeThatFollowsGeth(tt *testing.T) {
	t := begin(tt)
	chain, node, token := t.tokenFollower()
	t.equal("cast's block", t.cast(node.URL, "block", "--full"), t.cast(chain.URL(), "block", "--full"))
	t.forksExecute(node.URL, token)
}

func TestFoundryAndHardhatForkAPinnedBackupAfterItsNodeAndItsSourceHaveGone(tt *testing.T) {
	t := begin(tt)
	chain, node, token := t.tokenFollower()
	head, backup := chain.Head(), t.newPath("backup")
	_, err := larkspur.Command("backup", "--datadir", node.DataDir, "--to", backup)
	t.check(err)
	feesAt := func(url string) (fees map[string]any) {
		t.check(t.dial(url).Client().CallContext(t.ctx, &fees, "eth_feeHistory", "0x1", "latest", []int{0, 20, 100}))
		return fees
	}
	fees := feesAt(chain.URL())
	node.Stop()
	t.check(chain.Close())

	url := t.serve("larkspur pin", func(address string) *exec.Cmd {
		return exec.Command(larkspur.Binary, "pin", backup, "--root", head.Root.Hex(), "--http", address)
	})
	header, err := t.dial(url).HeaderByNumber(t.ctx, nil)
	t.check(err)
	t.equal("the pinned header", header.Hash(), head.Hash())
	t.forksExecute(url, token)
	t.equal("the pinned fees", feesAt(url), fees)
}

// cast asks for its receipt at once, and anvil passes that call on if it has not mined the transaction yet.
// Only anvil has seen that transaction, so no proof shows the backup that its chain lacks it.
func TestCastSendsThroughAForkOfAPinnedBackupThatHasARootSource(tt *testing.T) {
	t := begin(tt)
	chain, node, token := t.tokenFollower()
	head, backup := chain.Head(), t.newPath("backup")
	_, err := larkspur.Command("backup", "--datadir", node.DataDir, "--to", backup)
	t.check(err)
	node.Stop()
	t.mine(chain, 2)

	url := t.serve("larkspur pin", func(address string) *exec.Cmd {
		return exec.Command(larkspur.Binary, "pin", backup, "--root", head.Root.Hex(), "--http", address, "--root-source", chain.URL(), "--trust-root-source")
	})
	anvil := t.fork("anvil", "--fork-url", url, "--auto-impersonate", "--block-time", "1")
	t.cast(anvil, "rpc", "anvil_setBalance", holder.Hex(), "0xde0b6b3a7640000")
	payee := common.Address{0x9a}.Hex()
	t.cast(anvil, "send", "--unlocked", "--from", holder.Hex(), token.Hex(), "transfer(address,uint256)", payee, "89")
	t.equal("the payee's balance", t.cast(anvil, "call", token.Hex(), "balanceOf(address)(uint256)", payee), "89")

	earlier := chain.Eth.BlockChain().GetBlockByHash(head.ParentHash).Transactions()[0].Hash().Hex()
	t.equal("an earlier receipt", t.cast(anvil, "receipt", earlier, "blockHash"), head.ParentHash)
}
