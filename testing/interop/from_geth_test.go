package interop

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"larkspur/interop/geth"
	"larkspur/interop/larkspur"
)

// followerOf is a node with geth as its only peer, and no validators to trust.
func (t test) followerOf(chain *geth.Chain, source string) larkspur.Config {
	return larkspur.Config{
		Network: t.networkFile(larkspur.Network{ID: chain.Genesis.Config.ChainID.Uint64()}),
		DataDir: t.newPath("follower"),
		Peers:   []string{chain.Enode()},
		Flags:   append([]string{"--root-source", source}, alwaysFresh...),
	}
}

// sameAnswers puts the five read methods to both nodes, for every sample, at one block.
func (t test) sameAnswers(node *larkspur.Node, chain *geth.Chain, at *types.Header) {
	t.Helper()
	t.await(node, larkspur.SyncedAt(at.Root))
	theirs, err := rpc.Dial(chain.URL())
	t.check(err)
	defer theirs.Close()
	same := func(method string, args ...any) {
		t.Helper()
		var want, got any
		args = append(args, map[string]common.Hash{"blockHash": at.Hash()})
		t.check(theirs.CallContext(t.ctx, &want, method, args...))
		t.check(node.RPC.CallContext(t.ctx, &got, method, args...))
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("%s%v\nlarkspur: %v\ngeth:     %v", method, args, got, want)
		}
	}
	for _, sample := range chain.Samples() {
		same("eth_getBalance", sample.Address)
		same("eth_getTransactionCount", sample.Address)
		same("eth_getCode", sample.Address)
		same("eth_getProof", sample.Address, append([]common.Hash{}, sample.Slots...))
		for _, slot := range sample.Slots {
			same("eth_getStorageAt", sample.Address, slot)
		}
	}
}

func TestWeJoinFromGethWhileItMakesBlocksAndThenAnswerAsItDoes(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(someState)
	t.mine(chain, 3)
	node := t.startNode(t.followerOf(chain, chain.URL()))
	for {
		t.check(t.ctx.Err())
		t.mine(chain, 1)
		if status, _ := node.Status(); status.State == "synced" {
			break
		}
		// Each block is stamped a second after the last, so more would run ahead of the clock.
		time.Sleep(time.Until(time.Unix(int64(chain.Head().Time), 0)))
	}
	t.sameAnswers(node, chain, t.mine(chain, 1))
	if status := t.await(node, larkspur.Open); len(status.Peers) != 1 || status.Peers[0].Lies > 0 || chain.PeerCount() != 1 {
		t.Fatalf("the two should be each other's peer, in good standing: %+v", status.Peers)
	}
}

// The gossiping node is neither a static peer nor the only useful one, so nothing but its allowance keeps it.
func TestGethKeepsItsSlotWhileItAnnouncesAFullPoolAndNewTransactions(tt *testing.T) {
	t := begin(tt)
	source, gossiper := t.startGeth(littleState), t.startGeth(littleState)
	head := t.mine(source, 1)
	node := t.startNode(t.followerOf(source, source.URL()))
	url := t.await(node, larkspur.SyncedAt(head.Root)).Enode

	t.check(gossiper.Pool(4500))
	t.check(gossiper.Dial(url))
	t.await(node, func(status larkspur.Status) bool { return len(status.Peers) == 2 })
	// Each hash of the pool has 32 bytes, and each new transaction is sent whole.
	for received := uint64(0); received < 4500*32+400*100; {
		t.check(t.ctx.Err())
		t.check(gossiper.Pool(1))
		status := t.await(node, larkspur.Open)
		t.equal("the number of peers", len(status.Peers), 2)
		for _, peer := range status.Peers {
			if peer.Inbound {
				received = peer.Bytes
			}
		}
	}
}

func TestReadsGoOnAtTheLastWholeRootWhileWeHeal(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	head := t.mine(chain, 1)
	node := t.startNode(t.followerOf(chain, chain.URL()))
	t.await(node, larkspur.SyncedAt(head.Root))
	for range 10 {
		before := chain.Nonce()
		t.mine(chain, 1)
		// The sender's nonce differs at every block, so it tells which root was read.
		for healed := false; !healed; {
			var nonce hexutil.Uint64
			t.check(node.RPC.CallContext(t.ctx, &nonce, "eth_getTransactionCount", chain.Sender(), "latest"))
			if healed = uint64(nonce) == chain.Nonce(); !healed && uint64(nonce) != before {
				t.Fatalf("the nonce is %d, and should be %d or %d", nonce, before, chain.Nonce())
			}
		}
	}
	if t.await(node, larkspur.Open).HealBytes == 0 {
		t.Fatal("the node followed without healing")
	}
}

func TestWeFollowGethAcrossReorganisations(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	head := t.mine(chain, 8)
	node := t.startNode(t.followerOf(chain, chain.URL()))
	t.sameAnswers(node, chain, head)
	// To a longer branch, to one as long, to a shorter one, and to one that begins only after a while at an old root.
	for _, fork := range []struct{ drop, mine int }{{2, 3}, {1, 1}, {3, 1}, {2, 0}} {
		abandoned := chain.Head()
		t.check(chain.Rewind(uint64(fork.drop)))
		t.mine(chain, fork.mine)
		if fork.mine == 0 {
			// Until its next block, geth cannot be told from a source that lags.
			t.await(node, reasonHas("fallen behind"))
			err := node.RPC.CallContext(t.ctx, new(string), "eth_getBalance", chain.Sender(), "latest")
			if err == nil || !strings.Contains(err.Error(), "fallen behind") {
				t.Fatal("a block above the source's head is not refused for that reason:", err)
			}
			t.mine(chain, 1)
		}
		t.sameAnswers(node, chain, chain.Head())

		sender := chain.Sender()
		var balance, want string
		err := node.RPC.CallContext(t.ctx, &balance, "eth_getBalance", sender, hexutil.EncodeBig(abandoned.Number))
		if now := chain.Eth.BlockChain().GetHeaderByNumber(abandoned.Number.Uint64()); err == nil && now != nil {
			t.check(node.RPC.CallContext(t.ctx, &want, "eth_getBalance", sender, map[string]common.Hash{"blockHash": now.Hash()}))
		}
		if balance != want {
			t.Fatalf("block %d is still read from the abandoned branch", abandoned.Number)
		}
	}
}

func reasonHas(words string) func(larkspur.Status) bool {
	return func(status larkspur.Status) bool {
		return status.State == "syncing" && strings.Contains(status.Reason, words)
	}
}

func TestARootSourceOfAnotherChainIsRefusedWithAReason(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	t.mine(chain, 1)
	config := t.followerOf(chain, chain.URL())
	config.Network = t.networkFile(larkspur.Network{ID: 7})
	status := t.await(t.startNode(config), reasonHas(fmt.Sprint("chain ", chain.Genesis.Config.ChainID)))
	if larkspur.Open(status) {
		t.Fatal("the node took a root from it")
	}
}

func TestARootSourceThatIsDownIsShownAndCostsNothing(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	head := t.mine(chain, 1)
	target, err := url.Parse(chain.URL())
	t.check(err)
	var up atomic.Bool
	var refused atomic.Int64
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !up.Load() {
			refused.Add(1)
			panic(http.ErrAbortHandler) // hangs up
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(source.Close)

	node := t.startNode(t.followerOf(chain, source.URL))
	t.await(node, reasonHas("root source"))
	up.Store(true)
	t.sameAnswers(node, chain, head)

	up.Store(false)
	for before := refused.Load(); refused.Load() == before; time.Sleep(time.Millisecond) {
		t.check(t.ctx.Err())
	}
	t.sameAnswers(node, chain, head)
	head = t.mine(chain, 2)
	up.Store(true)
	t.sameAnswers(node, chain, head)
}

// relayTo passes connections on to geth's peer port. It returns geth's enode at the relay's address,
// and the number of connections so far.
func (t test) relayTo(chain *geth.Chain) (string, *atomic.Int64) {
	peer, err := url.Parse(chain.Enode())
	t.check(err)
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	t.check(err)
	t.Cleanup(func() { relay.Close() })
	pipe := func(to, from net.Conn) {
		io.Copy(to, from)
		to.Close()
	}
	target, count := peer.Host, new(atomic.Int64)
	go func() {
		for caller, err := relay.Accept(); err == nil; caller, err = relay.Accept() {
			count.Add(1)
			if callee, err := net.Dial("tcp", target); err == nil {
				go pipe(caller, callee)
				go pipe(callee, caller)
			}
		}
	}()
	peer.Host = relay.Addr().String()
	return peer.String(), count
}

// Except on loopback and private networks, geth allows an address one attempt in 30 s.
func TestOurFirstDialToGethIsTheOnlyOneHoweverSlowTheRootSource(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	head := t.mine(chain, 1)
	target, err := url.Parse(chain.URL())
	t.check(err)
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(200 * time.Millisecond)
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(source.Close)

	config := t.followerOf(chain, source.URL)
	peer, dials := t.relayTo(chain)
	config.Peers = []string{peer}
	t.await(t.startNode(config), larkspur.SyncedAt(head.Root))
	t.equal("the number of dials", dials.Load(), 1)
}

// loopbackCertificate is self-signed. Go's own test certificate is an authority's, which rustls
// does not accept from a server.
func (t test) loopbackCertificate() tls.Certificate {
	public, key, err := ed25519.GenerateKey(rand.Reader)
	t.check(err)
	template := &x509.Certificate{
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore:   time.Now().Add(-time.Hour),
		NotAfter:    time.Now().Add(time.Hour),
	}
	template.Subject.CommonName = "root source"
	signed, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	t.check(err)
	return tls.Certificate{Certificate: [][]byte{signed}, PrivateKey: key}
}

func TestAnHTTPSRootSourceIsUsedOnlyIfItsCertificateIsTrusted(tt *testing.T) {
	t := begin(tt)
	chain := t.startGeth(littleState)
	head := t.mine(chain, 1)
	target, err := url.Parse(chain.URL())
	t.check(err)
	source := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(target))
	source.TLS = &tls.Config{Certificates: []tls.Certificate{t.loopbackCertificate()}}
	source.StartTLS()
	t.Cleanup(source.Close)

	const apiKey = "secret-key"
	config := t.followerOf(chain, source.URL+"/?key="+apiKey)
	node := t.startNode(config)
	if status := t.await(node, reasonHas("root source")); larkspur.Open(status) || !strings.Contains(status.Reason, "certificate") {
		t.Fatalf("an unknown certificate should be the reason: %+v", status)
	}
	node.Stop()
	if log, _ := os.ReadFile(config.DataDir + ".log"); strings.Contains(string(log), apiKey) {
		t.Fatal("the source's URL is in the log")
	}

	roots := t.newPath("roots.pem")
	t.check(os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}), 0o644))
	config.Prefix = []string{"env", "SSL_CERT_FILE=" + roots}
	t.sameAnswers(t.startNode(config), chain, head)
}
