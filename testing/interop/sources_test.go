package interop

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"

	"larkspur/interop/geth"
	"larkspur/interop/larkspur"
)

// sourceWith is the URL of a root source that passes each call on to geth as edit leaves it. If that
// returns nothing, it has answered itself.
func (t test) sourceWith(chain *geth.Chain, edit func(call string, w http.ResponseWriter) string) string {
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if call := edit(string(bytes.Join(bytes.Fields(body), nil)), w); call != "" {
			passOn(call, w, chain)
		}
	}))
	t.Cleanup(source.Close)
	return source.URL
}

func passOn(call string, w http.ResponseWriter, to *geth.Chain) {
	if answer, err := http.Post(to.URL(), "application/json", strings.NewReader(call)); err == nil {
		defer answer.Body.Close()
		io.Copy(w, answer.Body)
	}
}

// sourceWithout refuses the calls that have all of these words.
func (t test) sourceWithout(chain *geth.Chain, words ...string) string {
	return t.sourceWith(chain, func(call string, w http.ResponseWriter) string {
		for _, word := range words {
			if !strings.Contains(call, word) {
				return call
			}
		}
		io.WriteString(w, `{"id":1,"error":{"code":4444,"message":"pruned history unavailable"}}`)
		return ""
	})
}

func TestWeJoinThroughASourceThatHasPrunedBlockZeroAndNameOneThatCannotGiveTheHandshake(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	head := t.mine(chain, 1)
	pruned := t.sourceWithout(chain, "eth_getBlockByNumber", `"0x0"`)
	t.await(t.startNode(t.followerOf(chain, pruned)), larkspur.SyncedAt(head.Root))
	t.await(t.startNode(t.followerOf(chain, t.sourceWithout(chain, "eth_config"))), reasonHas("[eth] table"))
}

func TestALateBackendOfABalancedSourceCostsNoRead(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	first := t.mine(chain, 1)
	var polls atomic.Int64
	source := t.sourceWith(chain, func(call string, _ http.ResponseWriter) string {
		if strings.Contains(call, "latest") && polls.Add(1)%3 == 0 {
			return strings.Replace(call, "latest", "0x1", 1)
		}
		return call
	})
	node := t.startNode(t.followerOf(chain, source))
	t.await(node, larkspur.SyncedAt(first.Root))
	t.await(node, larkspur.SyncedAt(t.mine(chain, 1).Root))
	for last := polls.Load() + 12; polls.Load() < last; time.Sleep(time.Millisecond) {
		t.check(node.RPC.CallContext(t.ctx, nil, "eth_getBalance", chain.Sender(), "0x2"))
	}
}

func TestASlowSourceThatHasGoneBackForARootIntervalStopsReads(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	first := t.mine(chain, 1)
	var hasGoneBack atomic.Bool
	var latePolls atomic.Int64
	source := t.sourceWith(chain, func(call string, _ http.ResponseWriter) string {
		if !strings.Contains(call, "latest") || !hasGoneBack.Load() {
			return call
		}
		latePolls.Add(1)
		time.Sleep(time.Second)
		return strings.Replace(call, "latest", "0x1", 1)
	})
	node := t.startNode(t.followerOf(chain, source))
	t.await(node, larkspur.SyncedAt(first.Root))
	t.await(node, larkspur.SyncedAt(t.mine(chain, 1).Root))
	hasGoneBack.Store(true)
	t.await(node, func(larkspur.Status) bool { return latePolls.Load() > 2 })
	if node.RPC.CallContext(t.ctx, nil, "eth_getBalance", chain.Sender(), "0x2") == nil {
		t.Error("block 2 was read after two answers, a root interval apart, that lack it")
	}
}

func TestASourceThatAsksForAPauseGetsIt(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	head := t.mine(chain, 1)
	var refusedAt atomic.Pointer[time.Time]
	source := t.sourceWith(chain, func(call string, w http.ResponseWriter) string {
		if now := time.Now(); refusedAt.CompareAndSwap(nil, &now) {
			w.Header().Set("Retry-After", "2")
			w.WriteHeader(http.StatusTooManyRequests)
			return ""
		}
		if pause := time.Since(*refusedAt.Load()); pause < 2*time.Second {
			t.Error("the source was called after", pause)
		}
		return call
	})
	t.await(t.startNode(t.followerOf(chain, source)), larkspur.SyncedAt(head.Root))
}

func TestWeJoinThroughASourceThatRefusesOneCallOfTheHandshakeAtFirst(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	head := t.mine(chain, 1)
	var hasRefused atomic.Bool
	source := t.sourceWith(chain, func(call string, w http.ResponseWriter) string {
		if strings.Contains(call, `"0x0"`) && !hasRefused.Swap(true) {
			w.WriteHeader(http.StatusTooManyRequests)
			return ""
		}
		return call
	})
	t.await(t.startNode(t.followerOf(chain, source)), larkspur.SyncedAt(head.Root))
}

func TestWeJoinFromAPeerWhoseHandshakeHasATotalDifficulty(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	head := t.mine(chain, 1)
	greeted := make(chan error, 100)
	peer, err := chain.ServeLikeBSC(greeted)
	t.check(err)
	defer peer.Stop()
	config := t.followerOf(chain, chain.URL())
	config.Peers = []string{peer.Self().URLv4()}
	t.sameAnswers(t.startNode(config), chain, head)
	t.check(<-greeted)
}

// fileFromSource is the network file that the command writes for chain.
func (t test) fileFromSource(chain *geth.Chain) string {
	path := t.newPath("network.toml")
	_, err := larkspur.Command("network", "from-source", chain.URL(), "--root-interval", "1s", "--to", path)
	t.check(err)
	return path
}

func TestANodeWhoseSourceIsAnotherNodeRunsCallsAndFollowsByAccessLists(tt *testing.T) {
	t := begin(tt)
	chain := t.startAmsterdam(littleState, 0)
	head := t.mineVaried(chain, 1)
	first := t.startNode(t.followerOf(chain, chain.URL()))
	config := t.followerOf(chain, first.URL)
	config.Peers = []string{t.await(first, larkspur.SyncedAt(head.Root)).Enode}
	second := t.startNode(config)
	for _, blocks := range []int{1, 1, 1, 4} {
		t.followsByLists(chain, blocks, first, second)
	}
	identity := fields{"to": common.Address{19: 4}, "data": "0x1234"}
	t.equal("the call's result", t.callOn(second.RPC, "eth_call", identity).Result, "0x1234")
}

func TestAChainWhoseHeadersLeaveTheForkOpenRunsCallsOnceItsFileListsTheForks(tt *testing.T) {
	t := begin(tt)
	amsterdam := uint64(time.Now().Add(time.Hour).Unix())
	chain := t.startGethWith(geth.Options{Size: littleState, Genesis: func(genesis *core.Genesis) {
		geth.AmsterdamAt(amsterdam)(genesis)
		osaka := genesis.Timestamp + 1
		genesis.Config.OsakaTime = &osaka
	}})
	head := t.mine(chain, 1)
	identity := fields{"to": common.Address{19: 4}, "data": "0x1234"}
	config := t.followerOf(chain, chain.URL())
	unlisted := t.startNode(config)
	t.await(unlisted, larkspur.SyncedAt(head.Root))
	if answer := t.callOn(unlisted.RPC, "eth_call", identity); !strings.Contains(answer.Message, "network from-source") {
		t.Error("without a list of forks:", answer)
	}

	config.Network, config.DataDir = t.fileFromSource(chain), ""
	listed := t.startNode(config)
	t.await(listed, larkspur.SyncedAt(head.Root))
	t.equal("the call's result", t.callOn(listed.RPC, "eth_call", identity).Result, "0x1234")
	text, err := os.ReadFile(config.Network)
	t.check(err)
	if next := fmt.Sprintf("name = \"amsterdam\"\ntime = %d\n", amsterdam); !strings.Contains(string(text), next) {
		t.Error("the file lacks the next fork:", string(text))
	}
}

func TestAForkThatNoListOrSourceDescribesStopsCalls(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState) // at Osaka, whose headers have the fields of Prague's
	head := t.mine(chain, 1)
	config := t.followerOf(chain, t.sourceWithout(chain, "eth_config"))
	config.Network = t.fileFromSource(chain)
	right, err := os.ReadFile(config.Network)
	t.check(err)
	t.check(os.WriteFile(config.Network, bytes.ReplaceAll(right, []byte("osaka"), []byte("prague")), 0o644))
	node := t.startNode(config)
	t.await(node, larkspur.SyncedAt(head.Root))
	countLeadingZeros := fields{"data": "0x60011e5f5260205ff3"}
	if answer := t.callOn(node.RPC, "eth_call", countLeadingZeros); answer.Code != -32004 {
		t.Error("under the earlier fork:", answer)
	}
}

func TestCallsAtTheLatestBlockGoOnWhileTheSourceIsDown(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	head := t.mine(chain, 1)
	var isDown atomic.Bool
	config := t.followerOf(chain, t.sourceWith(chain, func(call string, w http.ResponseWriter) string {
		if isDown.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return ""
		}
		// Only the probe names a sender.
		if strings.Contains(call, `"from":`) {
			isDown.Store(true)
		}
		return call
	}))
	config.Network = t.fileFromSource(chain)
	node := t.startNode(config)
	t.await(node, func(status larkspur.Status) bool { return isDown.Load() && larkspur.SyncedAt(head.Root)(status) })
	identity := fields{"to": common.Address{19: 4}, "data": "0x1234"}
	t.equal("the call's result", t.callOn(node.RPC, "eth_call", identity).Result, "0x1234")
}

func TestANodeThatHasMissedManyBlocksComesBackWithoutFetchingTheirHeaders(tt *testing.T) {
	t := begin(tt)
	// Of the two forms of the node's call, only one has a block override.
	for _, allowsOverride := range []bool{false, true} {
		chain := t.startGeth(littleState)
		head := t.mine(chain, 3)
		var headers atomic.Int64
		config := t.followerOf(chain, t.sourceWith(chain, func(call string, w http.ResponseWriter) string {
			if strings.Contains(call, `"data":"0x67`) && strings.Contains(call, `"number"`) != allowsOverride {
				io.WriteString(w, `{"id":1,"error":{"code":-32602,"message":"invalid params"}}`)
				return ""
			}
			if strings.Contains(call, "eth_getBlockBy") && !strings.Contains(call, "latest") {
				headers.Add(1)
			}
			return call
		}))
		node := t.startNode(config)
		t.await(node, larkspur.SyncedAt(head.Root))
		node.Stop()
		head = t.mine(chain, 300)
		headers.Store(0)
		t.await(t.startNode(config), larkspur.SyncedAt(head.Root))
		if headers.Load() > 20 {
			t.Errorf("with allowsOverride %v, it has fetched %d headers", allowsOverride, headers.Load())
		}
	}
}
