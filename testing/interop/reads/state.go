package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"os"
	"os/exec"
	"runtime"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"larkspur/interop/geth"
)

const tokenArtifact = "clients/node_modules/@openzeppelin/contracts/build/contracts/ERC20PresetFixedSupply.json"

var token = common.Address{0x70}

func holder(i int) common.Address { return crypto.CreateAddress(token, uint64(i)) }

func word(address common.Address) []byte { return common.LeftPadBytes(address[:], 32) }

// balanceSlot is where the token has a holder's balance: in its first mapping.
func balanceSlot(holder common.Address) common.Hash {
	return crypto.Keccak256Hash(word(holder), make([]byte, 32))
}

// chainInfo is what the go-ethereum process says once it is ready.
type chainInfo struct {
	URL, Enode string
	ID         uint64
	Root       common.Hash
}

func startGeth(dir string) (chain chainInfo, process *os.Process, err error) {
	command := exec.Command("taskset", "-c", *cpu, os.Args[0], "-geth-in", dir, "-holders", fmt.Sprint(*holders))
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	if err != nil {
		return chain, nil, err
	}
	if _, err := command.StdinPipe(); err != nil {
		return chain, nil, err
	}
	if err := command.Start(); err != nil {
		return chain, nil, err
	}
	err = json.NewDecoder(output).Decode(&chain)
	go command.Wait()
	return chain, command.Process, err
}

// beGeth runs until the process that started it ends.
func beGeth() error {
	text, err := os.ReadFile(tokenArtifact)
	if err != nil {
		return err
	}
	var artifact struct{ DeployedBytecode hexutil.Bytes }
	if err := json.Unmarshal(text, &artifact); err != nil {
		return err
	}
	chain, err := geth.StartChain(*gethDir, geth.Options{DefaultCaches: true, Genesis: func(genesis *core.Genesis) {
		balances := map[common.Hash]common.Hash{}
		for i := range *holders {
			amount := new(big.Int).SetBytes(holder(i).Bytes()[:1+i%10])
			genesis.Alloc[holder(i)] = types.Account{Nonce: 1, Balance: amount}
			balances[balanceSlot(holder(i))] = common.BigToHash(amount)
		}
		genesis.Alloc[token] = types.Account{Balance: new(big.Int), Code: artifact.DeployedBytecode, Storage: balances}
	}})
	if err != nil {
		return err
	}
	head, err := chain.MineBusy(0, 0)
	if err != nil {
		return err
	}
	// A real node has no such map for its garbage collector to walk.
	chain.Genesis.Alloc = nil
	runtime.GC()
	info := chainInfo{chain.URL(), chain.Enode(), chain.Genesis.Config.ChainID.Uint64(), head.Root}
	if err := json.NewEncoder(os.Stdout).Encode(info); err != nil {
		return err
	}
	_, err = io.ReadAll(os.Stdin)
	return err
}
