// Outside checks what the README and docs/ promise, from outside: it drives real `larkspur`
// processes through their public interfaces, and shares no code with them or with the lab.
//
// It signs its own chains (chain.go), keeps clients busy on every node (clients.go, commands.go), does harm (the
// stories that `play` lists), writes all of it down (record.go), and then holds the record against each claim
// (claims.go, judge.go, history.go, answers.go). PROMISES.md says which claim guards which promise.
package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"larkspur/outside/rand"
)

var (
	program  = flag.String("larkspur", "../../target/release/larkspur", "the program to check")
	older    = flag.String("older", "", "the absolute path of an older release, from which to upgrade a network")
	long     = flag.Bool("long", false, "also play the stories for which CI has no time")
	plant    = flag.String("plant", "", "more flags for every node, to break a promise on purpose")
	only     = flag.String("only", "", "play only the stories whose names match this regular expression")
	patience = flag.Duration("patience", 90*time.Second, "after how long a wait counts as a hang")
	strict   = flag.Bool("strict", false, "let the known issues fail the check too")
	seed     = flag.Uint64("seed", uint64(time.Now().UnixNano()), "the seed of all random choices")
	keep     = flag.Bool("keep", false, "keep the record and the logs even if all is well")

	work     string // the folder of this run
	began    = now()
	over     atomic.Bool
	cleaning sync.Mutex
	cleanups []func()
)

func main() {
	flag.Parse()
	rand.Seed(*seed)
	fmt.Println("Playing with -seed", *seed)
	*program = must(filepath.Abs(*program))
	work = must(os.MkdirTemp("", "larkspur-outside-"))
	recorder = json.NewEncoder(must(os.Create(recordPath())))
	interrupted := make(chan os.Signal, 1)
	signal.Notify(interrupted, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // a closed output must not leave a disk frozen
	go func() { abandon(<-interrupted) }()
	go watchMachine()

	together(play)
	cleanUp()
	failed := judge(readRecord()).report()
	if failed > 0 || *keep {
		fmt.Println("The record and the logs are in", work)
		os.Exit(min(failed, 1))
	}
	os.RemoveAll(work)
}

// A story has its own network and its own nodes.
type story struct {
	name string
	play func()
}

// play takes the acts one after another, so that each has the whole machine, and the stories of an act side by side.
// An act lasts as long as its longest story, so those that mostly wait belong in the first. Large states come last:
// they stay in our memory, and collecting garbage beside them delays every relay.
func play() {
	chosen := regexp.MustCompile(*only)
	for _, act := range [][]story{
		append(sourceStories(), []story{{"network", playNetwork}, {"ageing", age}, {"emptied", deleteEverything}, {"halts", haltAndRestart},
			{"laggard", meetLaggardAfterCrash}, {"swarm", swarm}}...),
		confirmations(),
		append(followers(), story{"endless", callWithoutEnd}),
		slices.Concat(networkFiles(), restarts(), []story{
			{"old-disk", startOnOldDisk}, {"no-period", startWithoutTrustPeriod}, {"loser", holdTheLoser},
			{"spreading", spreadAfterRestarts}, {"proof-of-headers", keepProofOfHeaders}, {"proof-of-histories", keepProofOfHistories}, {"blocked", blockWithCommands}, {"logging", blockTheLog},
			{"stalled-handover", blockAHandover}}),
		{{"gang-follower", followAmongGang}, {"gang-surrounded", followWhileSurrounded}, {"gang-joiner", joinAmongGang}, {"fifty", joinFromFifty},
			{"sybils", joinAmongSybils}, {"exact", loseNothingOld}, {"repair-once", repairWithOneLimit}, {"absence", returnAfterAbsence}, {"habits", keepHabits}},
		{{"large-heal", healPastTheLimit}, {"clients", floodWithClients}, {"flicker", flicker}, {"tools", useTools}, {"calm", stayCalm}},
		append(sharing(), []story{{"window", outlastRealWindows}, {"giant", joinAndHealGiant},
			{"share-messages", floodIdleNode}, {"share-roots", holdLargeRoots}, {"share-processor", floodWithHandshakes}}...),
		upgrades(),
		ifLong(crowdsAtLength()...),
		ifLong(story{"heavy", followHeavyChain}, story{"slowed", followWhileSlowed}, story{"lists-random", reorganiseAtRandom}),
		ifLong(story{"subscribers", subscribeInThousands}, story{"pools", crowdOutServers},
			whileShortOfRoom("no-room-given-up", giveUpConfirmedRoot), whileShortOfRoom("no-room-freed", freeWhatItAsksFor)),
		{{"extremes", applyExtremes}},
		slices.Concat(piecewise(), shapes(), []story{{"no-room-confirmed", waitForRoom},
			{"no-room-followed", func() { giveUpRoot("no-room-followed", false) }}, {"no-room-heard", func() { giveUpRoot("no-room-heard", true) }}}),
	} {
		var plays []func()
		for _, s := range act {
			if chosen.MatchString(s.name) {
				plays = append(plays, s.play)
			}
		}
		from := now()
		together(plays...)
		release()
		if len(plays) > 0 {
			fmt.Printf("%4d s  The act of %s took %d s.\n", (now()-began)/1000, act[0].name, (now()-from)/1000)
		}
	}
}

func ifLong(stories ...story) []story {
	if !*long {
		return nil
	}
	return stories
}

// playNetwork has some twenty nodes on one chain, each with its own troubles.
func playNetwork() {
	c, genesis := newChain("network.toml", time.Hour, accounts, giant)
	found := func(name string, peers ...*node) *node {
		n := founder(c, genesis, name, peers)
		n.load()
		return n
	}
	anchor := found("anchor") // the one server to which nothing is done
	go c.keepGrowing()
	go feed(c, anchor)
	var crashed, rotted, attacked *node
	together(
		func() { crashed = found("crashed", anchor) },
		func() { rotted = found("rotted", anchor) },
		func() { attacked = found("attacked", anchor) },
	)
	packed := newJoiner(c, "packed", "--download-rate", "300KB", "--checkpoint-bytes", "1MiB")
	plain := newJoiner(c, "plain", "--download-rate", "300KB", "--plain-snap")
	misled := newJoiner(c, "misled")
	rolling := newJoiner(c, "rolling", "--download-rate", "400KB")
	healing := newJoiner(c, "healing", "--download-rate", "400KB", "--roll-forward", "never")
	mended, heir := newJoiner(c, "mended"), newJoiner(c, "heir")
	together(
		func() { joinThroughPowerCuts(rolling, anchor, true) },
		func() { joinThroughPowerCuts(healing, anchor, false) },
		func() { repairInPlace(mended, anchor); confirmWhileHealing(mended) },
		func() { followHandovers(heir, anchor) },
		func() { confirmThroughPowerCuts(c, found("confirming")) },
		func() { joinThroughFaults(packed, 1<<20, anchor, crashed) },
		func() { joinThroughFaults(plain, 128<<20, anchor, rotted) },
		func() { joinAmongLiars(misled, anchor) },
		func() { serveThroughCrashes(c, crashed) },
		func() { serveThroughDamage(c, rotted) },
		func() { attack(c, attacked) },
		func() { followRootSource(newJoiner(c, "sourced"), anchor) },
		func() { followWithoutBlocks(newJoiner(c, "blockless"), anchor) },
		func() { rollForwardThroughCrashes(newJoiner(c, "forward", "--download-rate", "250KB"), anchor) },
		func() { joinAmongStallers(newJoiner(c, "stalled", "--download-rate", "1MB"), anchor) },
		func() { signNonsense(c, founder(c, genesis, "lone", nil)) },
	)
	nodes := []*node{anchor, crashed, rotted, attacked, packed.joiner, plain.joiner, misled.joiner,
		rolling.joiner, healing.joiner, mended.joiner, heir.joiner}
	each := func(story func(*node)) {
		var stories []func()
		for _, n := range nodes {
			stories = append(stories, func() { story(n) })
		}
		together(stories...)
	}
	anchor.until("stored", "having had every block, it holds the whole window", func(s status) bool {
		return s.Unbroken != nil && number(s)-*s.Unbroken == retained-1
	})
	// The whole network loses power, just as a handover and then as the block after one is spreading.
	for after := range uint64(2) {
		c.await((c.head().Number/epochSize+1)*epochSize + after)
		each(func(n *node) { sleep(rand.N(100)); n.losePower() })
		each(func(n *node) { n.start(); n.recovers(c, "a power cut of the whole network") })
	}
	c.halt.Lock()
	each(func(n *node) { goStale(c, n) })
	c.halt.Unlock()
	each(func(n *node) { n.audit(c, number(n.recovers(c, "the chain stood still"))) })
	each(stop)
	c.halt.Lock()
}

// writeNetwork writes a network file with the first validators.
func writeNetwork(c *chain, name string, trustPeriod time.Duration) {
	first := c.all()[0]
	text := fmt.Appendf(nil, "id = %d\nroot_interval = \"%dms\"\nretained_roots = %d\nvalidators = %s\n",
		networkID, c.intervalMs, c.retained, must(json.Marshal(c.addresses(0))))
	text = fmt.Appendf(text, "bootnodes = %s\n", must(json.Marshal(append([]string{}, c.bootnodes...))))
	text = fmt.Appendf(text, "trust_period = \"%dms\"\n[genesis]\nhash = %q\ntimestamp_ms = %d\n",
		trustPeriod.Milliseconds(), first.Genesis.Hex(), first.TimeMs)
	replaceFile(name, text)
}

// replaceFile writes a file of the run in one step, since a node may be reading it.
func replaceFile(name string, text []byte) {
	path := filepath.Join(work, name)
	check(os.WriteFile(path+".new", text, 0o644))
	check(os.Rename(path+".new", path))
}

// founder starts a node on the first state.
func founder(c *chain, genesis []byte, name string, peers []*node) *node {
	n := newNode(c, name)
	for _, peer := range peers {
		n.flags = append(n.flags, "--peer", peer.enode())
	}
	n.found(genesis)
	return n
}

func (n *node) found(genesis []byte) {
	c := n.chain
	load := n.command("init", "-")
	load.Stdin = bytes.NewReader(genesis)
	n.expect("root", bytes.Contains(must(load.Output()), []byte(c.all()[0].hash().Hex())), "init makes our header 0")
	n.start()
}

func (n *node) submit(signed []any, body []byte) reply {
	return n.call("larkspur_submitBlock", hexutil.Bytes(encode(signed...)), hexutil.Bytes(body))
}

// offer hands a node one of the chain's blocks, and records it if the node confirms.
func (n *node) offer(c *chain, b block) bool { return n.offerWith(web, c, b).Result != nil }

// getsPast is the same, but is also content if the node has come by that block in another way.
func (n *node) getsPast(client *http.Client, c *chain, b block) bool {
	got := n.offerWith(client, c, b)
	return got.Result != nil || got.isPassed()
}

// offerWith hands a node a block. A peer that never gets the node's blocks cannot answer for one whose parent it lacks,
// so a node that refuses beside such a peer is given its operator's word. A node that hears no peer gets none.
func (n *node) offerWith(client *http.Client, c *chain, b block) reply {
	if !n.hearsDeafPeer() {
		return n.offerOnce(client, c, b)
	}
	got := n.offerOnce(patient, c, b)
	if got.Error == nil || !strings.Contains(got.Error.Message, "larkspur go-on") || !n.hearsDeafPeer() {
		return got
	}
	n.expect("votes", got.Error.Code == -32020, "it refuses a block that no peer has answered for: %v", got.Error)
	n.takesWord(b.Number - 1)
	return n.offerOnce(client, c, b)
}

func (n *node) offerOnce(client *http.Client, c *chain, b block) (r reply) {
	sent := now()
	params := []any{hexutil.Bytes(encode(c.sign(b.header)...)), hexutil.Bytes(b.body)}
	if c.signsChunks != nil && c.signsChunks(b.Number) {
		params = append(params, b.chunksSignedBy(c.validators(b.Epoch)[:3]...))
	}
	_, answer := n.fetchWith(client, "/", request("larkspur_submitBlock", params...))
	if json.Unmarshal(answer, &r); r.Error != nil {
		record(event{Node: n.name, Kind: "not confirmed", What: r.Error.Message, Sent: sent, Value: int64(b.Number)})
	}
	if string(r.Result) != fmt.Sprintf("%q", b.hash()) {
		return reply{Error: r.Error}
	}
	record(event{Node: n.name, Kind: "confirmed", Sent: sent, Chain: c.name, Value: int64(b.Number)})
	return r
}

// feed hands each block to one node. All others must get it from there.
func feed(c *chain, n *node) {
	next := 1
	repeat(10, func() {
		if blocks := c.all(); next < len(blocks) && n.getsPast(web, c, blocks[next]) {
			next++
		}
	})
}

func repeat(pauseMs int, step func()) {
	for ; !over.Load(); sleep(pauseMs) {
		step()
	}
}

// together runs the steps side by side. If one panics, the check itself has failed.
func together(steps ...func()) {
	var group sync.WaitGroup
	for _, step := range steps {
		group.Go(func() {
			if err := attempt(step); err != nil {
				abandon(err)
			}
		})
	}
	group.Wait()
}

func atExit(step func()) {
	cleaning.Lock()
	defer cleaning.Unlock()
	cleanups = append(cleanups, step)
}

func cleanUp() {
	over.Store(true)
	release()
}

// release ends all nodes so far, and removes their disks.
func release() {
	cleaning.Lock()
	defer cleaning.Unlock()
	for _, step := range slices.Backward(cleanups) {
		step()
	}
	cleanups = nil
}

func abandon(why any) {
	cleanUp()
	fmt.Fprintf(os.Stderr, "The check could not go on: %v\nThe record and the logs are in %s\n", why, work)
	os.Exit(2)
}

func pick[T any](from ...T) T { return from[rand.N(len(from))] }

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// caught, when deferred, turns a panic into an error.
func caught(err *error) {
	if why := recover(); why != nil {
		*err = fmt.Errorf("%v", why)
	}
}

func attempt(step func()) (err error) {
	defer caught(&err)
	step()
	return nil
}
