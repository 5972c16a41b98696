package main

// Network files that change under a node: wrong ones, restarted ones, and the right one put back. The record says
// from when on each answer must be from which chain.

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// The ways in which a node comes by a file: as it runs, across a restart, and as it runs just before a crash.
var ways = []string{"reload", "restart", "crash"}

func networkFiles() (stories []story) {
	for _, way := range ways {
		for name, play := range map[string]func(name, way string){
			"file-strangers": trustStrangers, "file-rehearsed": rehearseRestart, "file-restarted": restartAmongUnequals,
		} {
			stories = append(stories, story{name + "-" + way, func() { play(name+"-"+way, way) }})
		}
	}
	return stories
}

func readFile(name string) []byte { return must(os.ReadFile(filepath.Join(work, name))) }

// ownFile gives a node that has not started a copy of its network file, which can then be changed for it alone.
func (n *node) ownFile() *node {
	text := readFile(n.network)
	n.network = n.name + ".own.toml"
	replaceFile(n.network, text)
	return n
}

func (n *node) hangUp() {
	if process := n.process.Load(); process != nil {
		process.Signal(syscall.SIGHUP)
	}
}

// reload gives a running node another file, and returns when it has taken that: it then closes its connections.
func (n *node) reload(text []byte, meanwhile func(signal func())) {
	var witness *peer
	n.until("alive", "it takes a peer", func(status) bool { witness = n.dial(newIP()); return witness != nil })
	n.fault("reload")
	n.begin("reload")
	defer n.finish("reload", noticeMs)
	replaceFile(n.network, text)
	meanwhile(n.hangUp)
	if witness == nil {
		return
	}
	defer witness.Close()
	n.until("reloads", "it takes the new file", func(status) bool {
		_, err := witness.await(0xff)
		return !strings.Contains(err.Error(), "timeout")
	})
}

func atOnce(step func()) { step() }

// give puts the node under the file of c.
func (n *node) give(c *chain, way string) {
	n.mayFollow(c)
	if way == "restart" {
		pick(n.losePower, n.kill, n.terminate)()
		replaceFile(n.network, readFile(c.file))
		n.mustFollow(c, 0)
		n.start()
		return
	}
	n.reload(readFile(c.file), atOnce)
	n.mustFollow(c, hearingMs)
	if way == "crash" {
		n.crashAtRandom()
		n.stumble()
		n.start()
	}
}

// willGiveUp has the node's next start give up its block. Until then it may say that it waits for that.
func (n *node) willGiveUp(own block) {
	n.begin("unlinked")
	n.begin("equivocation")
	const flag = "--give-up-block"
	if at := slices.Index(n.flags, flag); at >= 0 {
		n.flags = slices.Delete(n.flags, at, at+2)
	}
	n.flags = append(n.flags, flag, own.hash().Hex())
}

// healsSlowly keeps state from the node while the chain that it must follow passes the one that it holds, and then lets it heal.
func (l *link) healsSlowly(c *chain, server *node, after string) {
	n := l.joiner
	for range 3 {
		server.hand(c, c.extend(1).Number)
		sleep(hearingMs)
		n.backUpIfSynced()
	}
	l.withheld.Store(false)
	n.restart() // so that it need not wait for requests that were lost
	server.hand(c, c.extend(1).Number)
	n.reaches(c, "revived", after)
	n.backUpIfSynced()
}

// trustStrangers gives a node a file with the right genesis and other validators, whose chain is the longer one.
func trustStrangers(name, way string) {
	c, genesis := newSlowChain(name, slowInterval)
	wrong := c.fork(0)
	wrong.sets.Clear()
	wrong.file = name + ".wrong.toml"
	writeNetwork(wrong, wrong.file, time.Hour)
	honest, stranger := founder(c, genesis, name+"-honest", nil), founder(wrong, genesis, name+"-stranger", nil)
	l := newJoiner(c, name)
	n := l.joiner.ownFile()
	n.begin("liars")
	n.begin("other files")
	l.oneWay(honest)
	l.oneWay(stranger)
	c.extend(3)
	honest.hand(c, 1)
	wrong.extend(2)
	stranger.hand(wrong, 1)
	n.start()
	n.load()
	n.reaches(c, "recovers", "its start")

	l.withheld.Store(true)
	n.willGiveUp(c.head())
	n.give(wrong, way)
	l.healsSlowly(wrong, stranger, "it was given a wrong file")
	l.withheld.Store(true)
	n.willGiveUp(wrong.head())
	n.give(c, way)
	n.expect("branch", !n.offer(wrong, wrong.extend(1)), "under the right file it takes no block of the wrong one")
	l.healsSlowly(c, honest, "the right file was put back")
	for _, n := range []*node{n, honest, stranger} {
		stop(n)
	}
}

// rehearseRestart lets one node go on by itself under a restarted file, while the network does not halt at all.
func rehearseRestart(name, way string) {
	c, genesis := newSlowChain(name, slowInterval)
	honest := founder(c, genesis, name+"-honest", nil)
	l := newJoiner(c, name)
	n := l.joiner.ownFile()
	n.begin("liars")
	n.begin("other files")
	l.oneWay(honest)
	c.extend(3)
	honest.hand(c, 1)
	n.start()
	n.load()
	n.reaches(c, "recovers", "its start")

	rehearsed := c.fork(3)
	rehearsed.file = name + ".rehearsed.toml"
	n.restartNetwork(rehearsed, rehearsed.file)
	n.give(rehearsed, way)
	rehearsed.extend(2)
	n.hand(rehearsed, 4)
	n.reaches(rehearsed, "revived", "a restart of its network")
	l.withheld.Store(true)
	n.willGiveUp(rehearsed.head())
	n.give(c, way)
	n.expect("branch", !n.offer(rehearsed, rehearsed.extend(1)), "under the right file it takes no block of the rehearsal")
	l.healsSlowly(c, honest, "the right file was put back")
	stop(n)
	stop(honest)
}

// restartAmongUnequals restarts a network from a node that is ahead of one node, and behind another.
func restartAmongUnequals(name, way string) {
	c, genesis := newSlowChain(name, slowInterval)
	chosen := newNode(c, name+"-chosen").ownFile()
	chosen.found(genesis)
	behind, ahead := newJoiner(c, name+"-behind"), newJoiner(c, name+"-ahead")
	for _, l := range []*link{behind, ahead} {
		l.withheld.Store(true)
		l.oneWay(chosen)
		l.joiner.ownFile().found(genesis)
		l.joiner.begin("liars") // each meets headers under a file that it does not have yet
		l.joiner.begin("other files")
		l.joiner.load()
	}
	c.extend(2)
	behind.joiner.hand(c, 1)
	c.extend(2)
	chosen.hand(c, 1)
	restarted := c.fork(4)
	restarted.file = name + ".restarted.toml"
	c.extend(1)
	ahead.joiner.hand(c, 1)

	chosen.load()
	chosen.restartNetwork(restarted, restarted.file)
	for _, n := range []*node{chosen, ahead.joiner, behind.joiner} {
		n.give(restarted, way)
	}
	ahead.healsSlowly(restarted, chosen, "a restart from an earlier block")
	behind.healsSlowly(restarted, chosen, "a restart from a later block")
	for _, n := range []*node{chosen, ahead.joiner, behind.joiner} {
		stop(n)
	}
}

// giveUselessFile must leave the node going on under the file that it had.
func (n *node) giveUselessFile() {
	text := readFile(n.network)
	n.fault("a useless network file")
	n.begin("reload")
	replaceFile(n.network, pick([]byte("id = "), bytes.Replace(text, fmt.Append(nil, "id = ", networkID), []byte("id = 1"), 1)))
	n.hangUp()
	allGoOn(n.chain, []*node{n}, "reloads", "a useless network file")
	allGoOn(n.chain, []*node{n}, "reloads", "a useless network file")
	replaceFile(n.network, text)
	n.finish("reload", noticeMs)
}
