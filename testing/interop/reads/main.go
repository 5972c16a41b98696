// Command reads measures the calls that a go-ethereum node and a Larkspur node answer in a second, with one
// core each and the same state. They take turns on that core, and every answer is compared with go-ethereum's.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"larkspur/interop/larkspur"
)

var (
	builds   = flag.String("builds", larkspur.Binary, "the programs to measure, with commas between")
	cpu      = flag.String("core", "0", "the servers' core; run this command on others")
	holders  = flag.Int("holders", 500_000, "accounts, each with a balance of the token too")
	rounds   = flag.Int("rounds", 3, "turns of each server")
	duration = flag.Duration("time", 2*time.Second, "the length of a turn")
	only     = flag.String("only", "", "measure only the rows whose names have this")
	gethDir  = flag.String("geth-in", "", "for its own use: be the go-ethereum node")
)

// joinLimit ends a run that hangs.
const joinLimit = 10 * time.Minute

// server is a process that answers JSON-RPC.
type server struct {
	name, url string
	pid       int
}

func main() {
	flag.Parse()
	run := compare
	if *gethDir != "" {
		run = beGeth
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func compare() error {
	dir, err := os.MkdirTemp("", "reads")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	chain, process, err := startGeth(filepath.Join(dir, "geth"))
	if err != nil {
		return err
	}
	defer process.Kill()
	servers := []server{{"go-ethereum", chain.URL, process.Pid}}
	network := filepath.Join(dir, "network.toml")
	if err := (larkspur.Network{ID: chain.ID, RootInterval: 12 * time.Second}).Write(network); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), joinLimit)
	defer cancel()
	for i, build := range strings.Split(*builds, ",") {
		larkspur.Binary = build
		node, err := larkspur.Start(larkspur.Config{
			Network: network, DataDir: filepath.Join(dir, fmt.Sprint(i)), Peers: []string{chain.Enode},
			Flags:  []string{"--root-source", chain.URL, "--fresh-intervals", "100000"},
			Prefix: []string{"taskset", "-c", *cpu},
		})
		if err != nil {
			return err
		}
		defer node.Kill()
		if _, err := node.Await(ctx, larkspur.SyncedAt(chain.Root)); err != nil {
			return err
		}
		servers = append(servers, server{build, node.URL, node.Process.Pid})
	}

	fmt.Println("| calls | server | a second | worst to best | times go-ethereum's | processor time of one, µs |\n|---|---|--:|--:|--:|--:|")
	for _, read := range reads {
		for _, shape := range shapes {
			if name := read.name + ", " + shape.name; strings.Contains(name, *only) {
				if err := measure(name, newLoad(read, shape), servers); err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
			}
		}
	}
	return nil
}

// measure prints a row for each server. The first is the one whose answers are right.
func measure(name string, load *load, servers []server) error {
	if err := load.learn(servers[0]); err != nil {
		return err
	}
	rates, costs := make([][]float64, len(servers)), make([][]float64, len(servers))
	for range *rounds {
		for i, server := range servers {
			rate, cost, err := load.run(server)
			if err != nil {
				return fmt.Errorf("%s: %w", server.name, err)
			}
			rates[i], costs[i] = append(rates[i], rate), append(costs[i], cost)
		}
	}
	for i, server := range servers {
		fmt.Printf("| %s | %s | %.0f | %.0f to %.0f | %.2f | %.1f |\n", name, server.name, median(rates[i]),
			slices.Min(rates[i]), slices.Max(rates[i]), median(rates[i])/median(rates[0]), median(costs[i]))
	}
	return nil
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
