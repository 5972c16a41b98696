// Command follow measures what it costs to follow a go-ethereum node: the bytes received for each block, and
// the time from hearing of a head until it can be read, also after a reorganisation. Several builds take turns on one chain.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"larkspur/interop/geth"
	"larkspur/interop/larkspur"
)

var (
	builds    = flag.String("builds", larkspur.Binary, "the programs to measure, with commas between")
	accounts  = flag.Int("accounts", 500_000, "accounts in the state")
	contracts = flag.Int("contracts", 0, "small contracts in the state, beside those accounts and slots")
	slots     = flag.Int("slots", 1_000_000, "slots in the state")
	payments  = flag.Int("payments", 600, "accounts paid in each block")
	writes    = flag.Int("writes", 1000, "slots written in each block")
	blocks    = flag.Int("blocks", 10, "blocks in each run")
	rounds    = flag.Int("rounds", 3, "runs of each build")
	interval  = flag.Duration("interval", 2*time.Second, "the time between blocks")
	roundTrip = flag.Duration("round-trip", 100*time.Millisecond, "between the node and its peer")
	without   = flag.String("without", "", "a protocol that geth does not offer, such as snap/1")
	newcomer  = flag.Bool("newcomer", false, "time a new geth's join from the node too; needs -without snap/2, and 66 blocks or more")
)

// runLimit ends a run that hangs.
const runLimit = 10 * time.Minute

func main() {
	flag.Parse()
	if err := compare(); err != nil {
		log.Fatal(err)
	}
}

func compare() error {
	dir, err := os.MkdirTemp("", "follow")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	size := geth.Size{Accounts: *accounts, Contracts: *contracts, GiantSlots: *slots}
	chain, err := geth.StartChain(dir, geth.Options{Size: size, Without: []string{*without}, Genesis: geth.AmsterdamAt(0)})
	if err != nil {
		return err
	}
	defer chain.Close()
	config := larkspur.Config{Network: filepath.Join(dir, "network.toml"), DataDir: filepath.Join(dir, "node")}
	network := larkspur.Network{ID: chain.Genesis.Config.ChainID.Uint64(), RootInterval: *interval}
	if err := network.Write(config.Network); err != nil {
		return err
	}
	fmt.Println("| build | join, s | healed in it, kB | list, kB | received once heard of, kB | ratio | with gossip, kB | ratio | median, ms | slowest, ms | new branch, ms | received, kB |\n|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|")
	for range *rounds {
		for _, larkspur.Binary = range strings.Split(*builds, ",") {
			if err := run(chain, config); err != nil {
				return err
			}
		}
	}
	return nil
}

// run has an empty node join and then follow, and prints a row.
func run(chain *geth.Chain, config larkspur.Config) error {
	ctx, cancel := context.WithTimeout(context.Background(), runLimit)
	defer cancel()
	link, err := openLink(chain.Enode())
	if err != nil {
		return err
	}
	defer link.Close()
	source := &source{chain: chain, link: link}
	server := httptest.NewServer(source)
	defer server.Close()
	config.Peers = []string{link.enode}
	config.Flags = []string{"--root-source", server.URL, "--fresh-intervals", "1000"}
	if _, err := chain.MineBusy(1, 1); err != nil {
		return err
	}
	defer os.RemoveAll(config.DataDir)
	node, err := larkspur.Start(config)
	if err != nil {
		return err
	}
	defer node.Stop()
	started, tick := time.Now(), time.Tick(*interval)
	var failure error
	_, err = node.Await(ctx, func(status larkspur.Status) bool {
		select {
		case <-tick:
			_, failure = chain.MineBusy(*payments, *writes)
		default:
		}
		return failure != nil || status.State == "synced"
	})
	if err := errors.Join(failure, err); err != nil {
		return err
	}
	status, err := node.Await(ctx, larkspur.SyncedAt(chain.Head().Root))
	if err != nil {
		return err
	}
	fmt.Printf("| %s | %.1f | %d ", larkspur.Binary, time.Since(started).Seconds(), status.HealBytes/1000)
	if err := follow(ctx, node, source, tick); err != nil || !*newcomer {
		return err
	}
	return joinGeth(ctx, chain, status.Enode, config.DataDir+"-geth", tick)
}

// joinGeth times an empty geth, which can get state only from the node at enode, while the chain goes on.
func joinGeth(ctx context.Context, chain *geth.Chain, enode, dir string, tick <-chan time.Time) error {
	defer os.RemoveAll(dir)
	joiner, err := geth.StartNewcomer(dir, chain.Genesis, chain.Enode(), enode)
	if err != nil {
		return err
	}
	defer joiner.Close()
	started, toState := time.Now(), time.Duration(0)
	for hasHead := false; !hasHead; {
		select {
		case <-tick:
			if _, err := chain.MineBusy(*payments, *writes); err != nil {
				return err
			}
		case <-time.After(100 * time.Millisecond):
		}
		hasHead, err = joiner.Tell(ctx, chain)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if toState == 0 && joiner.Eth.BlockChain().CurrentBlock().Number.Sign() > 0 {
			toState = time.Since(started)
		}
	}
	log.Printf("a new geth had its pivot's state after %.1f s, and the head after %.1f s", toState.Seconds(), time.Since(started).Seconds())
	return joiner.Audit(chain.Head().Root)
}

// nextBlock makes a block and waits until the node answers at it. It returns when the node heard of it.
func nextBlock(ctx context.Context, node *larkspur.Node, source *source) (moment, error) {
	head, err := source.chain.MineBusy(*payments, *writes)
	if err != nil {
		return moment{}, err
	}
	for node.RPC.CallContext(ctx, nil, "eth_getBalance", source.chain.Sender(), map[string]any{"blockHash": head.Hash()}) != nil {
		if ctx.Err() != nil {
			return moment{}, ctx.Err()
		}
		time.Sleep(2 * time.Millisecond)
	}
	return source.naming(head), nil
}

// follow makes blocks for a node that is at the head, and prints the rest of its row.
func follow(ctx context.Context, node *larkspur.Node, source *source, tick <-chan time.Time) error {
	chain, link := source.chain, source.link
	var times []int64
	var listBytes, fetchedBytes int64
	joined := link.received.Load()
	for range *blocks {
		<-tick
		heard, err := nextBlock(ctx, node, source)
		if err != nil {
			return err
		}
		times = append(times, time.Since(heard.time).Milliseconds())
		fetchedBytes += link.received.Load() - heard.received
		listBytes += int64(len(chain.Eth.BlockChain().GetAccessListRLP(chain.Head().Hash())))
	}
	slices.Sort(times)
	kB := func(bytes int64) float64 { return float64(bytes) / float64(*blocks) / 1e3 }
	// geth gossips a block's transactions before it makes the block.
	list, fetched, all := kB(listBytes), kB(fetchedBytes), kB(link.received.Load()-joined)
	fmt.Printf("| %.1f | %.1f | %.2f | %.1f | %.2f | %d | %d ",
		list, fetched, fetched/list, all, all/list, times[len(times)/2], slices.Max(times))
	<-tick
	if err := chain.Rewind(2); err != nil {
		return err
	}
	heard, err := nextBlock(ctx, node, source)
	fmt.Printf("| %d | %d |\n", time.Since(heard.time).Milliseconds(), (link.received.Load()-heard.received)/1000)
	return err
}

// source passes calls on to geth, and notes when an answer first names each head.
type source struct {
	chain *geth.Chain
	link  *link
	named sync.Map
}

// moment is a time, and how much the node had received by then.
type moment struct {
	time     time.Time
	received int64
}

func (s *source) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	response, err := http.Post(s.chain.URL(), "application/json", r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	if head := s.chain.Head().Hash(); bytes.Contains(answer, []byte(head.Hex())) {
		s.named.LoadOrStore(head, moment{time.Now(), s.link.received.Load()})
	}
	w.Write(answer)
}

func (s *source) naming(head *types.Header) moment {
	named, _ := s.named.Load(head.Hash())
	return named.(moment)
}
