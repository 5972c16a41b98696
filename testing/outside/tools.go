package main

// The commands when they fail, and what operators do to a node besides running it.

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/outside/rand"
)

func useTools() {
	c, genesis := newChain("tools.toml", time.Hour, 3000, 2000)
	c.intervalMs = slowInterval.Milliseconds()
	writeNetwork(c, c.file, time.Hour)
	n := newNode(c, "tools")
	n.failToInit(genesis)
	n.found(genesis)
	n.load()
	c.extend(epochSize + 2)
	n.hand(c, 1)
	n.readWithoutWriting()
	n.writeCurrentFile()
	n.failToWrite()
	n.verifyExactly()
	stop(n)
}

// failToInit leaves the folder to the `init` that follows, which refuses one that has a state.
func (n *node) failToInit(genesis []byte) {
	loads := func(text []byte) *exec.Cmd {
		cmd := n.command("init", "-")
		cmd.Stdin = bytes.NewReader(text)
		return cmd
	}
	leavesNothing := func(what string, err error) {
		n.expect("tools", err != nil, "init fails on %s", what)
		for _, command := range []string{"verify", "export"} {
			n.expect("tools", n.command(command).Run() != nil, "%s finds no state after %s", command, what)
		}
	}
	leavesNothing("half a genesis", loads(genesis[:len(genesis)/2]).Run())
	leavesNothing("another genesis", loads(bytes.Replace(genesis, []byte(`"nonce":"0x1"`), []byte(`"nonce":"0x2"`), 1)).Run())
	for _, field := range []string{fmt.Sprintf(`"stateHash":%q`, lastKey), `"predeploys":{"a":1}`} {
		leavesNothing("a genesis with "+field, loads(append([]byte("{"+field+","), genesis[1:]...)).Run())
	}
	if n.disk.own {
		n.disk.leaveRoom(1 << 20)
		leavesNothing("a full disk", loads(genesis).Run())
		n.disk.makeRoom()
	}
	for range 10 {
		cmd := loads(genesis)
		check(cmd.Start())
		sleep(rand.N(1 << rand.N(9)))
		cmd.Process.Kill()
		// One that is killed at its very end has done all its work.
		if err := cmd.Wait(); n.verifiesAt(n.chain.all()[0]) {
			check(os.RemoveAll(n.folder()))
		} else {
			leavesNothing("a kill", err)
		}
	}
}

// readWithoutWriting runs the commands on a node that is paused, killed and stopped. Some are killed themselves.
func (n *node) readWithoutWriting() {
	c, copied := n.chain, filepath.Join(n.disk.path, "copy")
	runAll := func(when string) {
		before := contents(n.folder())
		for _, args := range [][]string{{"verify"}, {"export"}, {"db", "stats"}, {"backup", "--to", copied}} {
			killed := n.command(args...)
			check(killed.Start())
			sleep(rand.N(1 << rand.N(6)))
			killed.Process.Kill()
			killed.Wait()
			if n.commandOn(copied, "verify").Run() != nil { // a backup may have been killed at its very end
				said, err := n.command(args...).CombinedOutput()
				n.expect("tools", err == nil, "%s works %s: %.300s", args[0], when, said)
			}
		}
		n.auditFolder("backup", copied, c, c.head().Number)
		check(os.RemoveAll(copied))
		n.expect("tools", maps.Equal(before, contents(n.folder())), "the commands write nothing to its folder %s", when)
	}
	n.expect("tools", n.command("db", "stats").Run() == nil, "db stats works while it runs")
	for _, end := range []func(){n.kill, n.losePower, n.terminate} {
		n.hand(c, c.extend(1).Number)
		end()
		runAll("after it has ended")
		n.start()
	}
	n.hand(c, c.extend(1).Number)
	n.whilePaused(func() { sleep(500); runAll("while it is paused") })
}

// writeCurrentFile has `network current --to` replace a file only when it can make a new one, and joins with that.
func (n *node) writeCurrentFile() {
	c, path, old := n.chain, filepath.Join(n.disk.path, "current.toml"), readFile(n.network)
	keepsOld := func(when string) {
		err := n.command("network", "current", "--to", path).Run()
		n.expect("tools", err != nil && bytes.Equal(must(os.ReadFile(path)), old), "`--to` fails and keeps the file %s: %v", when, err)
	}
	check(os.WriteFile(path, old, 0o644))
	n.terminate()
	keepsOld("while the node is down")
	n.start()
	keepsOld("while the node is syncing")
	n.hand(c, c.extend(1).Number)
	if n.disk.own {
		n.onFullDisk(func() { n.disk.fill(); keepsOld("on a full disk") })
	}
	n.hand(c, c.extend(1).Number)
	n.until("tools", "`--to` succeeds", func(status) bool { return n.command("network", "current", "--to", path).Run() == nil })
	joiner := newNode(c, "tools-joiner", "--peer", n.enode())
	joiner.network = "tools.current.toml"
	replaceFile(joiner.network, must(os.ReadFile(path)))
	n.expect("tools", !bytes.Equal(readFile(joiner.network), old), "it has replaced the file")
	joiner.start()
	n.hand(c, c.extend(1).Number)
	joiner.reaches(c, "trust", "a join with a current file")
	stop(joiner)
}

// failToWrite gives `export` and `backup` no room for what they write, and `backup` a folder that is somebody's.
func (n *node) failToWrite() {
	export := n.command("export")
	full := must(os.OpenFile("/dev/full", os.O_WRONLY, 0))
	defer full.Close()
	export.Stdout = full
	n.expect("tools", export.Run() != nil, "an export that cannot be written fails")
	other := newDisk("tools-other")
	check(os.Mkdir(filepath.Join(other.path, "state"), 0o755))
	check(os.WriteFile(filepath.Join(other.path, "state", "notes"), noise(100), 0o644))
	before := contents(other.path)
	err := n.command("backup", "--to", other.path).Run()
	n.expect("tools", err != nil && maps.Equal(before, contents(other.path)), "a backup leaves a folder that is in use alone: %v", err)
	if other.own {
		other.leaveRoom(1 << 20)
		to := filepath.Join(other.path, "copy")
		err := n.command("backup", "--to", to).Run()
		n.expect("tools", err != nil && n.commandOn(to, "verify").Run() != nil, "a backup without room fails, and leaves none: %v", err)
	}
}

// verifyExactly flips bytes in copies of a store. One that `verify` passes must export the whole state.
func (n *node) verifyExactly() {
	c, refused := n.chain, 0
	n.terminate()
	copied := &node{disk: &disk{path: filepath.Join(n.disk.path, "flipped")}}
	for range 20 {
		check(os.MkdirAll(copied.disk.path, 0o755))
		check(run("cp", "-r", n.folder(), copied.folder()))
		path := pick(copied.largestLog(), copied.largestLog(), pick(copied.files("*.log", "index.*.?", "mark.?")...))
		rotAt(path, rand.N(size(path)-4))
		if n.commandOn(copied.folder(), "verify").Run() == nil {
			n.auditFolder("tools", copied.folder(), c, c.head().Number)
		} else {
			refused++
		}
		check(os.RemoveAll(copied.disk.path))
	}
	n.expect("tools", refused > 0, "verify fails on damage")
	n.start()
}

// keepHabits treats a follower as operators do. It must go on after each step, and its clients judge it meanwhile.
func keepHabits() {
	c, genesis := newChain("habits.toml", time.Hour, 3000, 2000)
	server := founder(c, genesis, "habits-server", nil)
	go c.keepGrowing()
	go feed(c, server)
	n := newNode(c, "habits", "--peer", server.enode()).ownFile()
	n.isSourced = true // for a while, but with blocks from before that
	n.start()
	n.load()
	usual := slices.Clip(n.flags)
	with := func(flags ...string) func() {
		return func() { n.flags = append(usual, flags...); n.restart() }
	}
	requests := filepath.Join(n.disk.path, "requests")
	for _, habit := range []struct {
		what string
		do   func()
	}{
		{"the fewest roots", with("--retained-roots", "1")},
		{"one slot, and itself as a peer", with("--max-peers", "1", "--peer", n.enode())},
		{"the smallest checkpoints", with("--checkpoint-bytes", "1MiB", "--checkpoint-interval", "1ms")},
		{"a root source for the same chain", func() { n.kill(); n.flags = usual; n.withSource(); n.finish("sourced", 0); n.start() }},
		{"the validators again", func() { n.kill(); n.flags = usual; n.start() }},
		{"a log of requests", with("--request-log", requests)},
		{"a log of requests on a bad disk", n.logOnBadDisks},
		{"too few file descriptors", n.runOutOfFiles},
		{"a network file that is gone", n.loseNetworkFile},
		{"a folder that has moved", n.moveFolder},
		{"a copy of its files, made while it ran", n.goOnFromCopy},
		{"an interrupt", func() { n.begin("down"); n.end(syscall.SIGINT); n.start() }},
	} {
		n.recovers(c, "its last habit")
		n.fault(habit.what)
		habit.do()
		n.audit(c, number(n.recovers(c, habit.what)))
	}
	c.halt.Lock()
	stop(n)
	stop(server)
}

func (n *node) logOnBadDisks() {
	if n.disk.own {
		n.onStalledDisk(func() { sleep(3000) })
		n.fillDisk()
	}
}

func (n *node) runOutOfFiles() {
	process := n.process.Load()
	if process == nil {
		return
	}
	var usual unix.Rlimit
	check(unix.Prlimit(process.Pid, unix.RLIMIT_NOFILE, nil, &usual))
	n.begin("down") // it can take no call, and may have to open its store again
	check(unix.Prlimit(process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: usual.Max}, nil))
	n.chain.await((n.chain.head().Number/epochSize+1)*epochSize + 1) // past a handover, which it must save
	check(unix.Prlimit(process.Pid, unix.RLIMIT_NOFILE, &usual, nil))
	n.finish("down", noticeMs)
}

func (n *node) loseNetworkFile() {
	text := readFile(n.network)
	check(os.Remove(filepath.Join(work, n.network)))
	n.hangUp()
	allGoOn(n.chain, []*node{n}, "reloads", "the loss of its network file")
	replaceFile(n.network, text)
}

// moveFolder leaves a symbolic link in the folder's place.
func (n *node) moveFolder() {
	n.terminate()
	check(os.Rename(n.folder(), n.folder()+"-moved"))
	check(os.Symlink(n.folder()+"-moved", n.folder()))
	n.disk.sync()
	n.start()
}

// goOnFromCopy copies one file after another, with blocks in between, so that they are not of one moment.
func (n *node) goOnFromCopy() {
	copied, paths := n.folder()+"-copied", n.files("*", "../node.key", "../validators.rlp")
	check(os.MkdirAll(filepath.Join(copied, "state"), 0o755))
	for _, i := range rand.Perm(len(paths)) {
		run("cp", "-p", paths[i], filepath.Join(copied, must(filepath.Rel(n.folder(), paths[i]))))
		sleep(intervalMs / 2)
	}
	n.kill()
	n.harm("a torn copy")
	check(os.Remove(n.folder()))
	check(os.Rename(copied, n.folder()))
	n.start()
}
