package larkspur

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"
)

// Binary is the `larkspur` under test. The default suits commands run from testing/interop/.
var Binary = cmp.Or(os.Getenv("LARKSPUR"), "../../target/release/larkspur")

// pollInterval is small beside the shortest time that the benchmark measures.
const pollInterval = 10 * time.Millisecond

// Command runs `larkspur` to its end and returns what it printed, or its complaint as the error.
func Command(args ...string) ([]byte, error) {
	var complaint bytes.Buffer
	command := exec.Command(Binary, args...)
	command.Stderr = &complaint
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("larkspur %s: %w: %s", args[0], err, complaint.Bytes())
	}
	return output, nil
}

// Init loads a genesis file or state dump into datadir, and returns the network's first header.
func Init(network, datadir, state string, flags ...string) (Header, error) {
	output, err := Command(append([]string{"init", "--network", network, "--datadir", datadir, state}, flags...)...)
	if err != nil {
		return Header{}, err
	}
	var printed struct{ Header hexutil.Bytes }
	if err := json.Unmarshal(output, &printed); err != nil {
		return Header{}, err
	}
	var first SignedHeader
	err = rlp.DecodeBytes(printed.Header, &first)
	return first.Header, err
}

// Config says how to run a node.
type Config struct {
	Network string   // the network file
	DataDir string   // its log goes beside this, with ".log" added
	Peers   []string // enodes
	Flags   []string
	Prefix  []string // a command to run it under, such as taskset or env
}

// Node is a running `larkspur` on loopback.
type Node struct {
	URL     string
	DataDir string
	RPC     *rpc.Client
	Process *os.Process

	exited chan struct{}
}

// Status is the part of /status that is used here.
type Status struct {
	State, Reason, Enode, ENR string

	Number        *uint64
	Head, Pivots  uint64
	Liars         []struct{}
	VerifiedBytes uint64 `json:"verified_bytes"`
	Root          *common.Hash
	HealBytes     uint64 `json:"heal_bytes"`
	Peers         []struct {
		Lies, Bytes uint64
		Inbound     bool
		Protocols   []string
	}
}

// Start runs a node. It dies with this process at the latest.
func Start(config Config) (*Node, error) {
	addresses, err := FreeAddresses(2)
	if err != nil {
		return nil, err
	}
	args := slices.Concat(config.Prefix, []string{Binary, "run", "--network", config.Network,
		"--datadir", config.DataDir, "--listen", addresses[0], "--http", addresses[1]}, config.Flags)
	for _, peer := range config.Peers {
		// A test chooses who is connected, so only its bootnodes lead into discovery.
		if strings.HasPrefix(peer, "enode://") && !strings.Contains(peer, "?") {
			peer += "?discport=0"
		}
		args = append(args, "--peer", peer)
	}
	log, err := os.OpenFile(config.DataDir+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	node := &Node{URL: "http://" + addresses[1], DataDir: config.DataDir, exited: make(chan struct{})}
	if node.RPC, err = rpc.Dial(node.URL); err != nil {
		return nil, err
	}
	command := exec.Command(args[0], args[1:]...)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return nil, err
	}
	node.Process = command.Process
	go func() {
		command.Wait()
		close(node.exited)
	}()
	return node, nil
}

// Linux gives the ports from 32768 up to any socket that names none, so one of those could be taken
// before its node listens. These are below, and each run starts at another.
const firstPort, portCount = 10_000, 20_000

var portOffset, portsTried = rand.Int64N(portCount), atomic.Int64{}

// FreeAddresses are loopback addresses that nothing listens on just now.
func FreeAddresses(count int) (addresses []string, err error) {
	for len(addresses) < count {
		address := fmt.Sprint("127.0.0.1:", firstPort+(portOffset+portsTried.Add(1))%portCount)
		listener, err := net.Listen("tcp", address)
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		}
		if err != nil {
			return nil, err
		}
		listener.Close()
		addresses = append(addresses, address)
	}
	return addresses, nil
}

// Stop asks the node to end, and waits until it has.
func (n *Node) Stop() {
	n.Process.Signal(syscall.SIGTERM)
	<-n.exited
}

// Kill ends the node as a crash would.
func (n *Node) Kill() {
	n.Process.Kill()
	<-n.exited
}

// Status asks the node for /status.
func (n *Node) Status() (status Status, err error) {
	response, err := http.Get(n.URL + "/status")
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return status, fmt.Errorf("/status: %s", response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&status)
	return status, err
}

// Await polls /status until it is as wanted. It fails if the node exits or ctx ends first.
func (n *Node) Await(ctx context.Context, wanted func(Status) bool) (Status, error) {
	for {
		status, err := n.Status()
		if err == nil && wanted(status) {
			return status, nil
		}
		select {
		case <-n.exited:
			return status, fmt.Errorf("the node at %s exited", n.URL)
		case <-ctx.Done():
			return status, fmt.Errorf("the node is still %s at %v: %s (%v)", status.State, status.Root, status.Reason, err)
		case <-time.After(pollInterval):
		}
	}
}

// SyncedAt is the status of a node that answers reads at root.
func SyncedAt(root common.Hash) func(Status) bool {
	return func(status Status) bool { return status.State == "synced" && *status.Root == root }
}

// Open is the status of a node that has opened its store and holds a root, fresh or not.
func Open(status Status) bool { return status.Number != nil }

// Submit hands the node a signed block, and waits until it has applied it.
func (n *Node) Submit(ctx context.Context, block Proposal) error {
	if err := n.RPC.CallContext(ctx, nil, "larkspur_submitBlock", block.Signed, block.Body); err != nil {
		return fmt.Errorf("submitting block %d: %w", block.Header.Number, err)
	}
	_, err := n.Await(ctx, func(status Status) bool { return Open(status) && *status.Number >= block.Header.Number })
	return err
}
