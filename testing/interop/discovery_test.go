package interop

import (
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/forkid"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/discover"
	"github.com/ethereum/go-ethereum/p2p/enode"
	"github.com/ethereum/go-ethereum/p2p/enr"

	"larkspur/interop/geth"
	"larkspur/interop/larkspur"
)

var loopback = net.IPv4(127, 0, 0, 1)

// startDiscovery runs go-ethereum's discv5 alone, with these entries in its record.
func (t test) startDiscovery(entries ...enr.Entry) *discover.UDPv5 {
	t.Helper()
	udp, err := net.ListenUDP("udp", &net.UDPAddr{IP: loopback})
	t.check(err)
	key, err := crypto.GenerateKey()
	t.check(err)
	database, err := enode.OpenDB("")
	t.check(err)
	self := enode.NewLocalNode(database, key)
	self.SetStaticIP(loopback)
	self.SetFallbackUDP(udp.LocalAddr().(*net.UDPAddr).Port)
	for _, entry := range entries {
		self.Set(entry)
	}
	// By default a node is passed on only after a check that takes several seconds.
	node, err := discover.ListenV5(udp, self, discover.Config{PrivateKey: key, NoFindnodeLivenessCheck: true})
	t.check(err)
	t.Cleanup(node.Close)
	return node
}

// startForeigner runs a node of another chain, and counts how often it is dialled.
func (t test) startForeigner() (*discover.UDPv5, *atomic.Int64) {
	t.Helper()
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: loopback})
	t.check(err)
	t.Cleanup(func() { tcp.Close() })
	var dials atomic.Int64
	go func() {
		for connection, err := tcp.Accept(); err == nil; connection, err = tcp.Accept() {
			dials.Add(1)
			connection.Close()
		}
	}()
	otherChain := enr.WithEntry("eth", []forkid.ID{{Hash: [4]byte{1, 2, 3, 4}}})
	return t.startDiscovery(enr.TCP(tcp.Addr().(*net.TCPAddr).Port), otherChain), &dials
}

// The node has no --peer. In each case only one side is able to dial the other.
func TestGethAndWeFindEachOtherByDiscoveryAndPassOverOtherChains(tt *testing.T) {
	tt.Parallel()
	for name, peers := range map[string]p2p.Config{
		"we dial geth":  {ListenAddr: "127.0.0.1:0", NoDial: true},
		"geth dials us": {DiscAddr: "127.0.0.1:0"},
	} {
		tt.Run(name, func(tt *testing.T) {
			t := begin(tt)
			bootnode := t.startDiscovery()
			foreigner, foreignDials := t.startForeigner()
			bootnode.AddKnownNode(foreigner.Self())
			peers.MaxPeers, peers.DiscoveryV5, peers.BootstrapNodesV5 = 50, true, []*enode.Node{bootnode.Self()}
			chain := t.startGethWith(geth.Options{Size: littleState, Peers: &peers})
			head := t.mine(chain, 1)

			config := t.followerOf(chain, chain.URL())
			config.Peers = nil
			config.Network = t.networkFile(larkspur.Network{
				ID:     chain.Genesis.Config.ChainID.Uint64(),
				Tables: fmt.Sprintf("bootnodes = [%q]", bootnode.Self()),
			})
			us := enode.MustParse(t.await(t.startNode(config), larkspur.SyncedAt(head.Root)).ENR).ID()

			// The node has heard of the foreigner once it has asked it for other nodes.
			for !slices.ContainsFunc(foreigner.AllNodes(), func(node *enode.Node) bool { return node.ID() == us }) {
				t.check(t.ctx.Err())
				time.Sleep(10 * time.Millisecond)
			}
			t.equal("dials to the node of another chain", foreignDials.Load(), 0)
		})
	}
}
