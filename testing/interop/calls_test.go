package interop

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"larkspur/interop/geth"
	"larkspur/interop/larkspur"
)

type fields = map[string]any

// scratch is where a call's own code is put, by an override.
var scratch = common.Address{0x5c}

// callAnswer is what a client acts on.
type callAnswer struct {
	Result, Data any
	Code         int
	Message      string
}

// Clients look for these words in a message. The numbers around them are each node's own.
var complaints = []string{
	"insufficient funds", "intrinsic gas too low", "floor data gas", "less than block base fee", "higher than max fee",
	"chainId does not match", "invalid opcode", "stack underflow", "max code size exceeded", "max initcode size exceeded",
}

func gist(message string) string {
	for _, complaint := range complaints {
		if strings.Contains(message, complaint) {
			return complaint
		}
	}
	return message
}

func (t test) callOn(client *rpc.Client, method string, args ...any) (answer callAnswer) {
	t.Helper()
	err := client.CallContext(t.ctx, &answer.Result, method, args...)
	if list, ok := answer.Result.(fields); ok && list["error"] != nil {
		list["error"] = gist(list["error"].(string))
	}
	var refusal rpc.Error
	if !errors.As(err, &refusal) {
		t.check(err)
		return answer
	}
	return callAnswer{Data: err.(rpc.DataError).ErrorData(), Code: refusal.ErrorCode(), Message: gist(err.Error())}
}

// callers puts each call to a node and to geth, at one block.
type callers struct {
	test
	ours, theirs *rpc.Client
	block        common.Hash
}

func (c callers) agree(what string, call, state, block fields) {
	c.Helper()
	for _, method := range []string{"eth_call", "eth_estimateGas", "eth_createAccessList"} {
		args := []any{call, c.block, state, block}
		if method == "eth_createAccessList" {
			args = args[:3]
		}
		if got, want := c.callOn(c.ours, method, args...), c.callOn(c.theirs, method, args...); !reflect.DeepEqual(got, want) {
			c.Errorf("%s of %s:\n got %.300v\nwant %.300v", method, what, fmt.Sprint(got), fmt.Sprint(want))
		}
	}
}

// agreeOn runs code, and returns its memory.
func (c callers) agreeOn(what string, code *program.Program, call, block fields) {
	c.Helper()
	call["to"] = scratch
	bytes := hexutil.Bytes(code.Op(vm.MSIZE, vm.PUSH0, vm.RETURN).Bytes())
	c.agree(cmp.Or(what, bytes.String()), call, fields{scratch.Hex(): fields{"code": bytes, "balance": "0x9"}}, block)
}

// keep appends the top of the stack to the memory.
func keep(code *program.Program) *program.Program { return code.Op(vm.MSIZE, vm.MSTORE) }

func TestCallsEstimatesAndAccessListsAreGeths(tt *testing.T) {
	tt.Parallel()
	for fork, genesis := range map[string]func(*core.Genesis){
		"prague":    func(genesis *core.Genesis) { genesis.Config.OsakaTime = nil },
		"osaka":     nil,
		"amsterdam": geth.AmsterdamAt(0),
	} {
		tt.Run(fork, func(tt *testing.T) {
			t := begin(tt)
			chain := t.startGethWith(geth.Options{Size: littleState, Genesis: genesis})
			token := t.deployToken(chain)
			earlier := t.mine(chain, 3)
			config := t.followerOf(chain, chain.URL())
			if fork == "prague" { // its headers could be Osaka's
				config.Network = t.fileFromSource(chain)
			}
			node := t.startNode(config)
			t.await(node, larkspur.SyncedAt(earlier.Root))
			t.await(node, larkspur.SyncedAt(t.mine(chain, 1).Root))
			c := callers{t, node.RPC, t.dial(chain.URL()).Client(), earlier.Hash()}
			c.agreeOnToken(token)
			c.agreeOnTransactions(chain.Sender(), token)
			c.agreeOnEnvironment(chain.Sender())
			c.agreeOnFailures()
			random := rand.New(rand.NewPCG(1, 2))
			for range 200 {
				c.agreeOn("", randomProgram(random, token, chain.Sender()), fields{"gas": "0x200000"}, nil)
			}
		})
	}
}

func (c callers) agreeOnToken(token common.Address) {
	artifact := c.tokenArtifact()
	input := func(method string, args ...any) hexutil.Bytes {
		packed, err := artifact.ABI.Pack(method, args...)
		c.check(err)
		return packed
	}
	supplySlot := fields{common.Hash{31: 2}.Hex(): common.Hash{31: 77}}
	for _, data := range []hexutil.Bytes{
		input("name"), input("totalSupply"), input("balanceOf", holder), input("burn", supply), {1, 2, 3},
		input("transfer", scratch, big.NewInt(5)), input("transfer", scratch, big.NewInt(1<<40)),
	} {
		for _, override := range []fields{{}, {"stateDiff": supplySlot}, {"state": supplySlot}, {"code": "0x"}, {"state": supplySlot, "stateDiff": supplySlot}} {
			c.agree(fmt.Sprint(data, override), fields{"from": holder, "to": token, "input": data}, fields{token.Hex(): override}, nil)
		}
	}
	c.agree("a deployment", fields{"data": append(artifact.Bytecode, input("", "A", "B", supply, holder)...)}, nil, nil)
}

func (c callers) agreeOnTransactions(rich, token common.Address) {
	delegation, err := types.SignSetCode(crypto.ToECDSAUnsafe(common.Hash{7}.Bytes()), types.SetCodeAuthorization{Address: token})
	c.check(err)
	authority, err := delegation.Authority()
	c.check(err)
	const gwei = "0x3b9aca00"
	for _, call := range []fields{
		{},
		{"from": rich, "to": scratch, "value": "0x1"},
		{"from": rich, "to": rich, "value": "0x1"},
		{"from": token, "to": rich, "nonce": "0x63"},
		// Its first transaction made the token.
		{"from": rich, "data": "0x305f5260205ff3"},
		{"from": scratch, "to": rich, "value": "0x1"},
		{"from": scratch, "to": rich, "gasPrice": gwei},
		{"from": rich, "to": scratch, "gasPrice": "0x1"},
		{"from": rich, "to": scratch, "gasPrice": gwei, "maxFeePerGas": gwei},
		{"to": scratch, "gas": "0x10"},
		{"to": scratch, "maxFeePerBlobGas": "0x1"},
		{"to": scratch, "chainId": "0x5"},
		{"to": scratch, "data": "0x" + strings.Repeat("ff", 5000)},
		{"to": token, "data": "0x18160ddd", "accessList": []fields{{"address": rich, "storageKeys": []common.Hash{{1}}}}},
		{"from": rich, "to": authority, "data": "0x313ce567", "authorizationList": []any{delegation}},
	} {
		c.agree(fmt.Sprintf("%.200s", fmt.Sprint(call)), call, nil, nil)
	}
	sha256 := common.Address{19: 2}
	for _, to := range []common.Address{sha256, scratch} {
		// geth's other two methods do not move it.
		args := []any{fields{"to": to, "data": "0x01"}, c.block, fields{sha256.Hex(): fields{"movePrecompileToAddress": scratch}}}
		c.equal("a moved precompile", c.callOn(c.ours, "eth_call", args...), c.callOn(c.theirs, "eth_call", args...))
	}
}

func (c callers) agreeOnEnvironment(rich common.Address) {
	const tenGwei = "0x2540be400"
	for _, call := range []fields{
		{},
		{"from": rich, "gasPrice": tenGwei},
		{"from": rich, "maxFeePerGas": tenGwei, "maxPriorityFeePerGas": "0x3"},
		{"from": rich, "blobVersionedHashes": []common.Hash{{1, 2}}},
		{"from": rich, "blobVersionedHashes": []common.Hash{{1, 2}}, "maxFeePerBlobGas": "0x9", "maxFeePerGas": tenGwei},
	} {
		for _, block := range []fields{nil, {"number": "0x9"}, {
			"time": "0xffffffff", "gasLimit": "0x900000", "feeRecipient": holder, "prevRandao": common.Hash{9},
			"baseFeePerGas": "0x5", "blobBaseFee": "0x6",
		}} {
			code := program.New()
			for _, op := range []vm.OpCode{
				vm.ORIGIN, vm.GASPRICE, vm.COINBASE, vm.TIMESTAMP, vm.NUMBER, vm.PREVRANDAO, vm.GASLIMIT, vm.CHAINID,
				vm.BASEFEE, vm.BLOBBASEFEE, vm.GAS,
			} {
				keep(code.Op(op))
			}
			keep(code.Op(vm.ORIGIN, vm.BALANCE))
			keep(code.Op(vm.PUSH0, vm.BLOBHASH))
			for number := range 7 {
				keep(code.Push(number).Op(vm.BLOCKHASH))
			}
			c.agreeOn(fmt.Sprint("the environment", call, block), code, call, block)
		}
	}
	c.agreeOn("Osaka's opcode", keep(program.New().Push(1).Op(vm.CLZ)), fields{}, nil)
	c.agreeOn("Amsterdam's opcode", keep(program.New().Op(vm.SLOTNUM)), fields{}, nil)
}

func (c callers) agreeOnFailures() {
	for _, code := range []string{"0x5b5f56", "0x5f56", "0xfe", "0x01", "0x60015f5f3e", "0x60ef5f5360015ff3", "0x620100015ff3", "0x5f5ffd"} {
		c.agree(code, fields{"data": code, "gas": "0xf00000"}, nil, nil)
	}
	// Memory that costs more than a transaction may have, and more than a call may.
	for _, code := range []string{"0x5f6230000052", "0x5f630400000052"} {
		state := fields{scratch.Hex(): fields{"code": code}}
		c.agree(code, fields{"to": scratch}, state, nil)
		caller := program.New().Push(0).Op(vm.DUP1, vm.DUP1, vm.DUP1).Push(scratch).Push(60_000).Op(vm.STATICCALL)
		// It returns the gas that is left. Otherwise our estimate would leave out what the inner call burns.
		keep(keep(caller).Op(vm.GAS)).Op(vm.MSIZE, vm.PUSH0, vm.RETURN)
		c.agree("a call to "+code, fields{"data": hexutil.Bytes(caller.Bytes())}, state, nil)
	}
	for _, panic := range []byte{0x00, 0x01, 0x11, 0x12, 0x21, 0x22, 0x31, 0x32, 0x41, 0x51, 0x99} {
		data := append(crypto.Keccak256([]byte("Panic(uint256)"))[:4], common.Hash{31: panic}.Bytes()...)
		c.agreeOn("a panic", program.New().Mstore(data, 0).Push(len(data)).Op(vm.PUSH0, vm.REVERT), fields{}, nil)
	}
}

// randomProgram touches accounts and slots in the ways whose price depends on what the state has.
func randomProgram(random *rand.Rand, known ...common.Address) *program.Program {
	addresses := append(known, scratch, holder, common.Address{}, common.Address{19: 3}, common.Address{18: 1})
	code := program.New()
	for range 1 + random.IntN(8) {
		address, small := addresses[random.IntN(len(addresses))], random.IntN(3)
		switch random.IntN(6) {
		case 0:
			code.Sstore(random.IntN(2), small).Push(0).Op(vm.SLOAD)
		case 1:
			code.Push(address).Op([]vm.OpCode{vm.BALANCE, vm.EXTCODESIZE, vm.EXTCODEHASH}[small])
		case 2:
			code.Push(32).Push(0).Push(4).Push(0).Push(small).Push(address).Push(30_000).Op(vm.CALL)
		case 3:
			code.Push(64).Push(0).Push(64 * small).Push(0).Push(1 + random.IntN(17)).Push(90_000).Op(vm.STATICCALL)
		case 4:
			code.Create2(program.New().Selfdestruct(address).Bytes(), random.Uint64())
		case 5:
			code.Create2(program.New().ReturnData([]byte{0, 1}).Bytes(), random.Uint64())
		}
		keep(keep(code).Op(vm.GAS))
	}
	return code
}

func TestCastCallsATokenOnOurOwnNetworkAndOnItsBackup(tt *testing.T) {
	t := begin(tt)
	_, network, token := t.tokenNetwork()
	node, backup := network.join(), t.newPath("backup")
	_, err := larkspur.Command("backup", "--datadir", node.DataDir, "--to", backup)
	t.check(err)
	pinned := t.serve("larkspur pin", func(address string) *exec.Cmd {
		return exec.Command(larkspur.Binary, "pin", backup, "--root", network.head.Root.Hex(), "--http", address)
	})
	for _, url := range []string{node.URL, pinned} {
		balance := t.cast(url, "call", token.Hex(), "balanceOf(address)(uint256)", holder.Hex())
		t.equal("the balance", strings.Fields(balance)[0], supply.String())
	}
}

func TestABackupOfAnUnknownChainRunsNoCallUnlessItsForkIsSavedOrNamed(tt *testing.T) {
	t := begin(tt)
	chain, node, token := t.tokenFollower()
	backup := t.newPath("backup")
	_, err := larkspur.Command("backup", "--datadir", node.DataDir, "--to", backup)
	t.check(err)
	pin := func(flags ...string) *rpc.Client {
		return t.dial(t.serve("larkspur pin", func(address string) *exec.Cmd {
			return exec.Command(larkspur.Binary, append([]string{"pin", backup, "--root", chain.Head().Root.Hex(), "--http", address}, flags...)...)
		})).Client()
	}
	totalSupply := fields{"to": token, "data": "0x18160ddd"}
	t.equal("the supply by the described fork", t.callOn(pin(), "eth_call", totalSupply).Result, common.BigToHash(supply))

	// A backup of release 0.3.0 does not have what the source has described.
	t.check(os.Remove(filepath.Join(backup, "forks.larkspur-seen")))
	named := pin("--evm-fork", "osaka")
	t.equal("the code without a fork", t.callOn(pin(), "eth_call", totalSupply).Code, -32004)
	t.equal("the supply", t.callOn(named, "eth_call", totalSupply).Result, common.BigToHash(supply))
	genesis := chain.Eth.BlockChain().Genesis().Hash()
	t.equal("a hash that its state records", t.callOn(named, "eth_call", fields{"data": "0x5f405f5260205ff3"}).Result, genesis)
}
