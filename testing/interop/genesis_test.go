package interop

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"larkspur/interop/larkspur"
)

// initRoot loads a state file into a new data folder.
func (t test) initRoot(id uint64, file string) (root common.Hash, datadir string) {
	t.Helper()
	datadir = t.newPath("node")
	header, err := larkspur.Init(t.networkFile(larkspur.Network{ID: id}), datadir, file)
	t.check(err)
	return header.Root, datadir
}

func TestTheGenesisFilesOfEthereumsOwnNetworksGiveGethsRoots(tt *testing.T) {
	t := begin(tt)
	for _, genesis := range []*core.Genesis{core.DefaultGenesisBlock(), core.DefaultSepoliaGenesisBlock(), core.DefaultHoodiGenesisBlock()} {
		id := genesis.Config.ChainID.Uint64()
		if root, _ := t.initRoot(id, t.jsonFile(genesis)); root != genesis.ToBlock().Root() {
			t.Errorf("chain %d: our root is %s, and geth's %s", id, root, genesis.ToBlock().Root())
		}
	}
}

func TestBothKindsOfGethDumpGiveGethsRootAndSoDoesOurExport(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	head, id := t.mine(chain, 5), chain.Genesis.Config.ChainID.Uint64()
	chain.Eth.BlockChain().TrieDB().WritePreimages()
	db, err := chain.Eth.BlockChain().State()
	t.check(err)
	var lines bytes.Buffer
	db.IterativeDump(&state.DumpConfig{}, json.NewEncoder(&lines))

	loaded := func(name string, dump []byte) string {
		file := t.newPath(name)
		t.check(os.WriteFile(file, dump, 0o644))
		root, datadir := t.initRoot(id, file)
		if root != head.Root {
			t.Fatalf("%s: our root is %s, and geth's %s", name, root, head.Root)
		}
		return datadir
	}
	loaded("object.json", db.Dump(&state.DumpConfig{}))
	exported, err := larkspur.Command("export", "--datadir", loaded("lines.jsonl", lines.Bytes()))
	t.check(err)
	loaded("export.jsonl", exported)
}

func TestANodeJoinsAtHeaderZeroOnceTheValidatorsHaveSignedIt(tt *testing.T) {
	t := begin(tt)
	genesis, validators := core.DefaultHoodiGenesisBlock(), larkspur.NewValidators(4)
	network := t.networkFile(larkspur.Network{ID: genesis.Config.ChainID.Uint64(), Validators: validators})
	datadir := t.newPath("first")
	header, err := larkspur.Init(network, datadir, t.jsonFile(genesis), "--timestamp-ms", fmt.Sprint(time.Now().UnixMilli()))
	t.check(err)
	encoded, err := rlp.EncodeToBytes(larkspur.SignedHeader{Header: header})
	t.check(err)
	signed := hexutil.Encode(encoded)
	// Three of the four are enough, and to sign again does no harm.
	for _, validator := range []int{0, 1, 2, 1} {
		key := t.newPath("validator.key")
		t.check(crypto.SaveECDSA(key, validators[validator]))
		_, err := larkspur.Command("key", "record", key, "--last-signed", "0")
		t.check(err)
		output, err := larkspur.Command("sign", "--key", key, signed)
		t.check(err)
		signed = string(bytes.TrimSpace(output))
	}

	first := t.startNode(larkspur.Config{Network: network, DataDir: datadir, Flags: alwaysFresh})
	enode := t.await(first, larkspur.Open).Enode
	t.check(first.RPC.CallContext(t.ctx, nil, "larkspur_submitBlock", signed, "0xc2c0c0"))
	joiner := t.startNode(larkspur.Config{Network: network, Peers: []string{enode}, Flags: alwaysFresh})
	t.await(joiner, larkspur.SyncedAt(genesis.ToBlock().Root()))
}
