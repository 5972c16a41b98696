package interop

import (
	"os"
	"os/exec"
	"testing"

	"larkspur/interop/larkspur"
)

// The cases are in clients/. They compare a node that has joined with geth, at the same state.
func TestJavaScriptClientsReadFromAJoinedNode(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	network := t.startMirror(chain.Genesis, "")
	network.follow(chain.Eth.BlockChain(), t.mine(chain, 1))
	node := network.join()
	network.follow(chain.Eth.BlockChain(), t.mine(chain, 1))
	t.await(node, larkspur.SyncedAt(network.head.Root))

	setting := map[string]any{"larkspur": node.URL, "geth": chain.URL(), "samples": chain.Samples()}
	run := exec.CommandContext(t.ctx, "node", "--test", "--test-reporter=spec", "clients/read.test.js")
	run.Env = append(os.Environ(), "SETTING="+t.jsonFile(setting))
	output, err := run.CombinedOutput()
	t.Logf("\n%s", output)
	t.check(err)
}
