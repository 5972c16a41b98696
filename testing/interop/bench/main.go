// Command bench measures a join and a heal by go-ethereum and by Larkspur, side by side: the same
// state, the same number of peers and the same cores, alternately, in one run.
//
// The servers hold a state and the 63 roots after it. A joiner is told the first root, and once it
// has that whole, the last. It is given no block.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/eth/protocols/snap"
)

// healRoots is about how far go-ethereum moves its pivot at a time.
const healRoots = 63

// gethSnap2 is go-ethereum's snap/2 syncer. It cannot heal and these roots have no access lists, so it only joins.
// Its servers must be geth's, since ours offer snap/2 only on an Ethereum chain.
const gethSnap2 = "geth-snap2"

// chainID is arbitrary.
const chainID = 1337

// runLimit ends a run that hangs. The slowest takes a few minutes.
const runLimit = 20 * time.Minute

var (
	scenario = flag.String("scenario", "../scenarios/unlimited.toml", "the scenario that gives the state and its changes")
	scale    = flag.Float64("scale", 1, "multiplies the size of the state")
	lab      = flag.String("lab", "../../target/release/larkspur-lab", "the lab's binary")
	cacheDir = flag.String("cache", filepath.Join(os.TempDir(), "interop-cache"), "where geth's database is kept between runs")
	dataDir  = flag.String("data", os.TempDir(), "where the joiner writes")
	peers    = flag.Int("peers", 16, "servers of each kind")
	cores    = flag.Int("cores", 4, "the joiner's cores; the servers have the rest")
	rounds   = flag.Int("rounds", 3, "runs of each pairing")
	pairings = flag.String("pairings", "geth:geth,geth-snap2:geth,larkspur:larkspur,larkspur:geth", "joiner:servers, in the order run")
)

func main() {
	log.SetFlags(log.Ltime)
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var err error
	// geth's joiner and servers are measured as processes of their own: this program again.
	switch flag.Arg(0) {
	case "geth-server":
		err = runGethServer(ctx, flag.Arg(1))
	case "geth-joiner":
		err = runGethJoiner(ctx, flag.Arg(1), snap.SNAP1, flag.Args()[2:])
	case "geth-snap2-joiner":
		err = runGethJoiner(ctx, flag.Arg(1), snap.SNAP2, flag.Args()[2:])
	default:
		err = compare(ctx)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// A client is one implementation, in both roles.
type client interface {
	// serve starts the servers, which then hold every root of the state.
	serve(ctx context.Context, dir string, on cpus) ([]server, error)
	// join starts an empty node.
	join(dir string, on cpus, enodes []string) (joiner, error)
}

type server struct {
	pid   int
	enode string
	stop  func()
}

type joiner interface {
	pid() int
	// reach tells it of a root, by number, and returns once it has the whole state there.
	reach(ctx context.Context, number int) error
	// finish stops it and checks what it has on disk.
	finish() error
	stop()
}

func compare(ctx context.Context) error {
	joinerCPUs, serverCPUs, err := splitCPUs(*cores)
	if err != nil {
		return err
	}
	state, err := cachedState(ctx)
	if err != nil {
		return err
	}
	// Beside the cache, so that servers can share its files by hard links.
	work, err := os.MkdirTemp(*cacheDir, "run")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	data, err := os.MkdirTemp(*dataDir, "joiner")
	if err != nil {
		return err
	}
	defer os.RemoveAll(data)
	clients := map[string]client{
		"geth":     gethClient{state, "geth-joiner"},
		gethSnap2:  gethClient{state, "geth-snap2-joiner"},
		"larkspur": larkspurClient{state},
	}
	servers := map[string][]server{}
	var runs []run
	for range *rounds {
		for pairing := range strings.SplitSeq(*pairings, ",") {
			joining, serving, _ := strings.Cut(pairing, ":")
			if clients[joining] == nil || clients[serving] == nil {
				return fmt.Errorf("%q is not a pairing of geth, geth-snap2 and larkspur", pairing)
			}
			if joining == gethSnap2 && serving == "larkspur" {
				return fmt.Errorf("%s needs geth's servers", gethSnap2)
			}
			if servers[serving] == nil {
				log.Printf("starting %d %s servers", *peers, serving)
				servers[serving], err = clients[serving].serve(ctx, filepath.Join(work, serving), serverCPUs)
				defer stopAll(servers[serving])
				if err != nil {
					return err
				}
			}
			result := run{joiner: joining, servers: serving}
			if err := result.measure(ctx, clients[joining], filepath.Join(data, "joiner"), joinerCPUs, servers[serving]); err != nil {
				return fmt.Errorf("%s: %w", pairing, err)
			}
			log.Print(result.row())
			runs = append(runs, result)
		}
	}
	report(os.Stdout, state, runs)
	return nil
}

// startServers starts them all at once, each with a folder of its own in dir.
func startServers(dir string, start func(dir string) (server, error)) ([]server, error) {
	servers, failures := make([]server, *peers), make([]error, *peers)
	var starting sync.WaitGroup
	for i := range servers {
		starting.Go(func() { servers[i], failures[i] = start(filepath.Join(dir, fmt.Sprint(i))) })
	}
	starting.Wait()
	return servers, errors.Join(failures...)
}

func stopAll(servers []server) {
	for _, server := range servers {
		if server.stop != nil {
			server.stop()
		}
	}
}

// measure has one joiner join and then heal.
func (r *run) measure(ctx context.Context, client client, dir string, on cpus, servers []server) error {
	ctx, cancel := context.WithTimeout(ctx, runLimit)
	defer cancel()
	defer os.RemoveAll(dir)
	link, err := openLink(servers)
	if err != nil {
		return err
	}
	defer link.close()

	idle := meter{link: link, servers: servers}.read()
	joiner, err := client.join(dir, on, link.enodes)
	if err != nil {
		return err
	}
	defer joiner.stop()
	meter := meter{link, servers, joiner.pid()}
	if err := joiner.reach(ctx, 0); err != nil {
		return err
	}
	r.join = meter.read().since(idle)
	r.diskBytes = folderBytes(dir)
	if r.joiner == gethSnap2 {
		r.load = loadAverage()
		return joiner.finish()
	}

	meter.awaitQuiet(ctx)
	joined := meter.read()
	if err := joiner.reach(ctx, healRoots); err != nil {
		return err
	}
	r.heal, r.load = meter.read().since(joined), loadAverage()
	return joiner.finish()
}
