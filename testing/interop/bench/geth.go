package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/crypto"

	"larkspur/interop/geth"
)

// runGethServer prints its enode and serves until it is stopped.
func runGethServer(ctx context.Context, dir string) error {
	enode, err := geth.Serve(dir)
	if err != nil {
		return err
	}
	fmt.Println(enode)
	<-ctx.Done()
	return nil
}

// runGethJoiner syncs to each root that it reads, and then prints the root that it has on disk.
func runGethJoiner(ctx context.Context, dir string, version uint, enodes []string) error {
	joiner, err := geth.StartJoiner(dir, version, enodes)
	if err != nil {
		return err
	}
	for roots := bufio.NewScanner(os.Stdin); roots.Scan(); {
		if err := joiner.Sync(ctx, common.HexToHash(roots.Text())); err != nil {
			return err
		}
		fmt.Println(crypto.Keccak256Hash(rawdb.ReadAccountTrieNode(joiner.DB, nil)))
	}
	return joiner.Close()
}

type gethClient struct {
	*state
	joinerRole string // which says its version of snap
}

func (c gethClient) serve(ctx context.Context, dir string, on cpus) ([]server, error) {
	return startServers(dir, func(database string) (server, error) {
		if err := cloneDatabase(c.gethDir(), database); err != nil {
			return server{}, err
		}
		process, err := startSelf(on, "geth-server", database)
		if err != nil {
			return server{}, err
		}
		enode, err := process.readLine(ctx)
		return server{process.pid(), enode, process.stop}, err
	})
}

func (c gethClient) join(dir string, on cpus, enodes []string) (joiner, error) {
	process, err := startSelf(on, append([]string{c.joinerRole, dir}, enodes...)...)
	return gethJoiner{process, c.Roots}, err
}

type gethJoiner struct {
	*child
	roots []common.Hash
}

func (j gethJoiner) reach(ctx context.Context, number int) error {
	fmt.Fprintln(j.input, j.roots[number])
	reached, err := j.readLine(ctx)
	if err == nil && reached != j.roots[number].Hex() {
		return fmt.Errorf("geth ended at %s, not at root %d", reached, number)
	}
	return err
}

// finish has nothing to check that reach has not: geth writes a root only over a whole tree.
func (j gethJoiner) finish() error {
	j.input.Close()
	return j.command.Wait()
}

// child is this program in another role. It dies with its parent.
type child struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Scanner
}

func startSelf(on cpus, role ...string) (*child, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	args := slices.Concat(on.taskset(), []string{self}, role)
	command := exec.Command(args[0], args[1:]...)
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return &child{command, input, bufio.NewScanner(output)}, command.Start()
}

func (c *child) pid() int { return c.command.Process.Pid }

func (c *child) readLine(ctx context.Context) (string, error) {
	defer context.AfterFunc(ctx, func() { c.command.Process.Kill() })()
	if !c.output.Scan() {
		return "", fmt.Errorf("process %d ended early", c.pid())
	}
	return c.output.Text(), nil
}

func (c *child) stop() {
	c.command.Process.Kill()
	c.command.Wait()
}
