package main

// Nodes that say `synced` while a heal writes over their root, and one that rolls a download forward.

import (
	"encoding/json"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
)

// serveRoots is an Ethereum endpoint that has the chain's headers. It returns its URL.
func serveRoots(c *chain) string {
	listener := must(net.Listen("tcp", newIP()+":0"))
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call struct {
			ID     any
			Method string
			Params []any
		}
		json.NewDecoder(r.Body).Decode(&call)
		var result any
		if call.Method == "eth_chainId" {
			result = hexutil.Uint64(networkID)
		}
		for _, b := range slices.Backward(c.all()) {
			if len(call.Params) > 0 && (call.Params[0] == "latest" || call.Params[0] == b.hash().Hex()) {
				result = map[string]any{"number": hexutil.Uint64(b.Number), "hash": b.hash(), "parentHash": b.Parent,
					"stateRoot": b.Root, "timestamp": hexutil.Uint64(b.TimeMs / 1000)}
				break
			}
		}
		json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": result})
	}))
	return "http://" + listener.Addr().String()
}

// followRootSource has a node that heals to every root.
func followRootSource(l *link, server *node) {
	l.joiner.flags = append(l.joiner.flags, "--root-source", serveRoots(l.chain))
	l.crashOverHeldRoots(server, 8)
}

// followWithoutBlocks has a node that trusts the validators, and heals because its peers have no blocks.
func followWithoutBlocks(l *link, server *node) {
	l.hidesBlocks = true
	l.barred[getBlocks].Store(true)
	l.crashOverHeldRoots(server, 4)
}

// crashOverHeldRoots backs a synced node up and crashes it, each time in the middle of a heal. Every
// other heal is kept from ending, by withholding code, until a checkpoint has made part of it durable.
func (l *link) crashOverHeldRoots(server *node, rounds int) {
	n, c := l.joiner, l.chain
	l.relay(server, 0)
	l.relay(server, 4)
	n.start()
	n.load(c)
	for round := range rounds {
		claimed := number(n.recovers(c, "a crash over a held root"))
		l.barCode(round%2 == 0)
		before := l.answers[getDiffs].Load()
		n.until("held", "it heals", func(status) bool { return l.answers[getDiffs].Load() > before })
		if round%2 == 0 {
			sleep(2200)
		} else {
			sleep(rand.N(1 << rand.N(6)))
		}
		s, _ := n.status()
		claimed = max(claimed, number(s))
		copied := n.backUp("copy")
		n.crashAtRandom()
		n.auditFolder("held", n.folder(), c, claimed)
		l.barCode(false)
		n.start()
		n.auditFolder("backup", copied, c, claimed)
		check(os.RemoveAll(copied))
		n.disk.syncFolder()
	}
	n.recovers(c, "a crash over a held root")
	stop(n)
}

func (l *link) barCode(barred bool) {
	l.barred[getPackedCode].Store(barred)
	l.barred[getCode].Store(barred)
}

func (l *link) deliveredBlocks() []delivery {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.blocks
}

// rollForwardThroughCrashes crashes a slow joiner, and sees at which block it goes on. An earlier one
// than the next was lost, and a later one leaves those between to healing.
func rollForwardThroughCrashes(l *link, server *node) {
	n := l.joiner
	l.relay(server, 0) // the only one, so that no block overtakes another
	n.start()
	n.load(l.chain)
	fetches := func() []delivery {
		from := len(l.deliveredBlocks())
		n.until("rolled", "it fetches blocks", func(status) bool { return len(l.deliveredBlocks()) > from })
		return l.deliveredBlocks()[from:]
	}
	fetches()
	for _, waitMs := range []int{3000, rand.N(100), 3000, rand.N(4000)} {
		sleep(waitMs)
		if s, _ := n.status(); s.Phase != "download" {
			break
		}
		ended := now()
		n.crashAtRandom()
		had := l.deliveredBlocks()
		n.launch()
		since := fetches()
		if len(had) == 0 || len(since) == 0 {
			break
		}
		next, lost := since[0].number, ended
		n.expect("rolled", next <= had[len(had)-1].number+1, "after block %d it goes on with %d", had[len(had)-1].number, next)
		for _, d := range had {
			if d.number == next {
				lost = min(d.at, ended)
			}
		}
		record(event{Node: n.name, Kind: "span", Claim: "rolled", What: "age of the oldest block lost in a crash, ms",
			Sent: lost, Value: ended - lost, Limit: 2000})
	}
	n.losePowerWhenSynced(l.chain, "crashes while it rolled forward")
	stop(n)
}
