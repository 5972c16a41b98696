package main

// A root source, and a node whose source leaves its branch while the node is harmed.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"reflect"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
)

// What a provider puts in the URL of its endpoint.
const sourceKey = "the-key-to-the-source"

// The nonce that follows any sender's transactions in its pool.
const pendingNonce = "0xffffff"

// A source is an Ethereum endpoint that has a chain's headers, for one node.
type source struct {
	node                              *node
	branch                            atomic.Pointer[chain]
	isDown, isOnOtherChain, isAtFirst atomic.Bool
	hasLateBackend                    atomic.Bool // every third of the `heads` that it gives is two blocks old
	heads                             atomic.Int64
	parentMs                          atomic.Int64 // how long it takes to give a block by its hash
	final                             atomic.Value // the hash of its safe and finalized block, in hex, once it has one

	mu          sync.Mutex
	told, heard *chain // the branch of the last head that it gave, and of the last one that the node has surely got
}

// withSource adds a root source to the node's flags.
func (n *node) withSource() *source {
	s := &source{node: n, told: n.chain, heard: n.chain}
	s.branch.Store(n.chain)
	listener := must(net.Listen("tcp", newIP()+":0"))
	go http.Serve(listener, s)
	n.isSourced = true
	n.begin("sourced")
	n.flags = append(n.flags, "--root-source", "http://"+listener.Addr().String()+"/"+sourceKey)
	if !n.chain.hasRealHashes { // a node gives blocks with made-up hashes only from a source that it trusts
		n.flags = append(n.flags, "--trust-root-source")
	}
	return s
}

func (s *source) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var call struct {
		ID     any
		Method string
		Params []any
	}
	if json.NewDecoder(r.Body).Decode(&call); s.isDown.Load() {
		http.Error(w, "down", http.StatusBadGateway)
		return
	}
	isForBody := call.Method == "eth_getBlockReceipts" || call.Method == "eth_getBlockByHash" && call.Params[1] == true
	if isForBody && s.node.chain.hasRealHashes {
		json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": s.body(call.Method, call.Params[0])})
		return
	}
	if call.Method == "eth_getLogs" && !s.node.chain.hasRealHashes { // of any branch, as go-ethereum gives them by hash
		log := map[string]any{"address": address(0), "topics": []hash{}, "blockHash": call.Params[0].(map[string]any)["blockHash"]}
		json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": []any{log}})
		return
	}
	if call.Method == "eth_sendRawTransaction" {
		refusal := map[string]any{"code": -32000, "message": "nonce too low, at /" + sourceKey}
		json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": call.ID, "error": refusal})
		return
	}
	if call.Method == "eth_getTransactionCount" && call.Params[1] == "pending" {
		json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": pendingNonce})
		return
	}
	if call.Method == "eth_call" && fmt.Sprint(call.Params[0]) == callForChainID {
		json.NewEncoder(w).Encode(s.chainIDAt(call.ID, call.Params[1].(map[string]any)["blockHash"]))
		return
	}
	// This source looks up no old hashes, so the node must walk.
	if call.Method == "eth_call" && callForAncestor.MatchString(fmt.Sprint(call.Params[0])) {
		json.NewEncoder(w).Encode(s.chainIDAt(call.ID, call.Params[1].(map[string]any)["blockHash"]))
		return
	}
	wanted := fmt.Sprint(append(call.Params, "")[0])
	blocks := s.tell(wanted == "latest").all()
	if s.isAtFirst.Load() {
		blocks = blocks[:1]
	}
	if wanted == "latest" && s.hasLateBackend.Load() && s.heads.Add(1)%3 == 0 {
		blocks = blocks[:len(blocks)-2]
	}
	if wanted == "safe" || wanted == "finalized" {
		wanted = fmt.Sprint(s.final.Load())
	}
	isForState := slices.Contains([]string{"eth_getBalance", "eth_getTransactionCount", "eth_getCode", "eth_getStorageAt", "eth_getProof",
		"eth_getAccount", "eth_getAccountInfo", "eth_call", "eth_getStorageValues", "debug_accountRange", "debug_storageRangeAt"}, call.Method)
	if isForState {
		s.node.expect("as given", false, "it passes no read of state on to its source: %s", call.Method)
	}
	var result any
	switch {
	case call.Method == "eth_chainId" && s.isOnOtherChain.Load():
		result = hexutil.Uint64(networkID + 1)
	case call.Method == "eth_chainId":
		result = hexutil.Uint64(networkID)
	case call.Method == "eth_getBlockByHash":
		sleep(int(s.parentMs.Load()))
	}
	for _, b := range slices.Backward(blocks) {
		if wanted == "latest" || wanted == b.id.Hex() {
			result = s.node.chain.asEthereums(b)
			break
		}
	}
	json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": result})
}

// The node's own call, whose code returns CHAINID and reads no state.
const callForChainID = "map[data:0x4660005260206000f3]"

// The node's other call, whose code returns CHAINID and the hash of an old block, and reads no other state.
var callForAncestor = regexp.MustCompile(`^map\[data:0x67[0-9a-f]{16}466000528040602052606052602060406020606073` +
	`0000f90827f1c53a10cb7a02335b1753200029355afa60606000f3]$`)

// chainIDAt is the reply to that call at the block with the hash `at`.
func (s *source) chainIDAt(id, at any) map[string]any {
	if !slices.ContainsFunc(s.branch.Load().all(), func(b block) bool { return b.id.Hex() == at }) {
		return map[string]any{"jsonrpc": "2.0", "id": id, "error": map[string]any{"code": -32000, "message": "header for hash not found"}}
	}
	chain := uint64(networkID)
	if s.isOnOtherChain.Load() {
		chain++
	}
	return map[string]any{"jsonrpc": "2.0", "id": id, "result": fmt.Sprintf("0x%064x", chain)}
}

// asEthereums is a block as a source gives it, with fields that no node can know or work out.
func (c *chain) asEthereums(b block) map[string]any {
	if c.hasRealHashes {
		fields := b.proved()
		fields["size"], fields["totalDifficulty"] = "0x1", "0x2"
		return fields
	}
	fields := map[string]any{"number": hexutil.Uint64(b.Number), "hash": b.id, "parentHash": b.Parent, "stateRoot": b.Root,
		"timestamp": hexutil.Uint64(b.TimeMs / 1000), "miner": address(int(b.Number)), "extraData": hexutil.Bytes(b.id[:b.Number%32]),
		"gasLimit": "0x1c9c380", "gasUsed": hexutil.Uint64(b.Size), "baseFeePerGas": hexutil.Uint64(b.TimeMs), "uncles": []hash{},
		"transactions": []hash{b.Block, keccak(b.id[:])}, "withdrawals": []any{map[string]any{"index": "0x1", "amount": "0x00"}},
		"sha3Uncles": hash{}, "transactionsRoot": b.Block, "receiptsRoot": b.Block, "logsBloom": make(hexutil.Bytes, 256),
		"difficulty": "0x0", "mixHash": b.Parent, "nonce": make(hexutil.Bytes, 8),
		"ofLaterFork": map[string]any{"none": nil, "count": 3, "text": "é\"\n"}}
	if named := c.accessListHash(b); named != nil {
		fields["blockAccessListHash"] = named
	}
	return fields
}

// gave tells whether a client got one of the chain's blocks with all that a source says of it, or else with all that its
// real hash proves, and nothing else.
func (c *chain) gave(result []byte) bool {
	var got, want map[string]any
	json.Unmarshal(result, &got)
	for _, b := range slices.Backward(c.all()) {
		if got["hash"] == b.id.Hex() {
			fields := c.asEthereums(b)
			if c.hasRealHashes {
				fields = b.proved()
			}
			check(json.Unmarshal(must(json.Marshal(fields)), &want))
			return reflect.DeepEqual(got, want)
		}
	}
	return false
}

// tell returns the branch to answer a call from. A node that makes a call has got the answer to the one before.
func (s *source) tell(isForHead bool) *chain {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.heard != s.told {
		s.heard = s.told
		s.node.mustFollow(s.heard, hearingMs)
	}
	if branch := s.branch.Load(); isForHead && branch != s.told {
		s.told = branch
		s.node.mayFollow(branch)
	}
	return s.told
}

// Each branch has a server of its own, which follows it as a chain of the validators.
type branches struct {
	*link
	source  *source
	mu      sync.Mutex // held while a block is made
	spare   []*node
	servers map[*chain]*node
}

// grow adds blocks to a branch and hands them to its server. It then becomes the source's, if it was not.
func (b *branches) grow(c *chain, count int) {
	// A node leaves its head only for a newer one, and a source's dates are whole seconds. See meetSiblingOfOneSecond.
	if left := b.source.branch.Load().head(); c.head().Number+uint64(count) <= left.Number {
		time.Sleep(time.Until(time.Unix(int64(left.TimeMs/1000+1), 0)))
	}
	c.extend(count)
	b.publish(c)
}

func (b *branches) publish(c *chain) {
	if b.servers[c] == nil {
		b.servers[c], b.spare = b.spare[0], b.spare[1:]
		b.servers[c].mustFollow(c, 0)
	}
	b.servers[c].hand(c, b.servers[c].held()+1)
	b.source.branch.Store(c)
}

// reorganise replaces the newest `depth` blocks by `count` others, and returns the branch that was left.
func (b *branches) reorganise(depth uint64, count int) (left *chain) {
	b.mu.Lock()
	defer b.mu.Unlock()
	left = b.source.branch.Load()
	b.joiner.fault("a reorganisation")
	b.grow(left.fork(left.head().Number-depth), count)
	return left
}

func (b *branches) goBackTo(c *chain) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.joiner.fault("a reorganisation")
	b.grow(c, 1)
}

func (b *branches) settles(after string) {
	b.withheld.Store(false)
	b.joiner.reaches(b.source.branch.Load(), "recovers", after)
	b.joiner.backUpIfSynced()
}

// linger leaves the node to its clients for a few blocks, and backs it up whenever it says that it is synced.
func (b *branches) linger() {
	for range 8 {
		sleep(hearingMs / 2)
		b.joiner.backUpIfSynced()
	}
}

// sourceStories are played with made-up hashes and a trusted source, and with real hashes and default settings.
// If headers name access lists, a node first takes its store back to the common ancestor of a reorganisation.
// In `going-back` no peer has those lists, so it then heals from there.
func sourceStories() (stories []story) {
	for _, suffix := range []string{"", "-proved"} {
		isProved := suffix != ""
		stories = append(stories,
			story{"branches" + suffix, func() { followBranches("branches"+suffix, false, isProved) }},
			story{"going-back" + suffix, func() { followBranches("going-back"+suffix, true, isProved) }},
			story{"lists" + suffix, func() { followByLists("lists"+suffix, isProved) }})
	}
	return stories
}

func newBranches(c *chain, genesis []byte, name string, servers int, isProved bool) *branches {
	if isProved {
		c.useRealHashes()
	}
	b := &branches{link: newJoiner(c, name), servers: map[*chain]*node{}}
	b.source = b.joiner.withSource()
	c.extend(1)
	for i := range servers {
		server := founder(c, genesis, fmt.Sprint(name, "-server-", i), nil)
		server.hand(c, 1)
		b.oneWay(server)
		b.spare = append(b.spare, server)
	}
	return b
}

func (b *branches) start() {
	b.grow(b.chain, 4)
	go repeat(int(b.chain.intervalMs), func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.grow(b.source.branch.Load(), 1)
	})
	b.joiner.start()
	b.joiner.load()
	b.settles("its start")
}

func (b *branches) stop() {
	for _, n := range slices.AppendSeq(append([]*node{b.joiner}, b.spare...), maps.Values(b.servers)) {
		stop(n)
	}
	b.joiner.expect("http", !bytes.Contains(must(os.ReadFile(b.joiner.logPath())), []byte(sourceKey)), "its log does not have the source's URL")
}

func followBranches(name string, namesAccessLists, isProved bool) {
	c, genesis := newSlowChain(name, 2*time.Second)
	c.namesAccessLists = namesAccessLists
	servers := 8
	if namesAccessLists {
		servers += 2
	}
	b := newBranches(c, genesis, name, servers, isProved)
	n := b.joiner
	b.start()
	for _, tag := range []string{"safe", "finalized"} {
		n.expect("branch", n.call("eth_getBalance", address(0), tag).Result == nil, "under a root source that names none it reads no %s state", tag)
	}
	var final struct{ Hash hash }
	json.Unmarshal(n.call("eth_getBlockByNumber", "latest", false).Result, &final)
	b.source.final.Store(final.Hash.Hex())
	b.changeBranches()
	b.meetSiblingOfOneSecond()
	if namesAccessLists {
		b.goBack()
		b.skipTheAncestor()
	}
	b.troubleTheSource()
	n.losePower()
	n.audit(b.source.branch.Load(), 0)
	b.mu.Lock()
	b.stop()
}

// readFinalState comes when the head has left that block behind, so that the latest state would be a wrong answer.
func (b *branches) readFinalState() {
	n := b.joiner
	proof := n.call("eth_getProof", address(0), []hash{}, b.source.final.Load()).Result
	for _, tag := range []string{"safe", "finalized"} {
		got := n.call("eth_getProof", address(0), []hash{}, tag).Result
		n.expect("branch", got != nil && bytes.Equal(got, proof), "its %s state is that of the block which the source names", tag)
	}
}

func (b *branches) changeBranches() {
	n := b.joiner
	b.linger() // so that it holds the common ancestor
	b.readFinalState()
	b.withheld.Store(true)
	b.source.final.Store(b.reorganise(1, 1).head().id.Hex())
	b.linger()
	b.settles("a reorganisation while its peers were silent")
	n.expect("branch", n.call("eth_getBalance", address(0), "safe").Result == nil, "it reads no safe state if its source names an abandoned block")

	n.begin("slow source")
	b.source.parentMs.Store(4000)
	b.reorganise(2, 4)
	b.linger()
	b.source.parentMs.Store(0)
	b.settles("a reorganisation by a slow source")
	n.finish("slow source", 0)

	b.barCode(true)
	left := b.reorganise(4, 3)
	b.linger()
	n.crashAtRandom()
	n.start()
	b.goBackTo(left)
	b.barCode(false)
	b.settles("a crash in the heal to a branch that was left again")

	n.losePower()
	b.reorganise(3, 1)
	n.start()
	b.settles("a reorganisation to a lower number while it was down")

	if n.disk.own {
		n.onStalledDisk(func() { b.reorganise(1, 2); sleep(3 * hearingMs) })
		b.settles("a reorganisation on a stalled disk")
		n.onFullDisk(func() { n.disk.fill(); b.reorganise(2, 2); sleep(3 * hearingMs) })
		b.settles("a reorganisation on a full disk")
	}
}

// meetSiblingOfOneSecond has the source name a rival of the node's head that is no newer. Nothing may be read until its child comes.
func (b *branches) meetSiblingOfOneSecond() {
	b.mu.Lock()
	n, left := b.joiner, b.source.branch.Load()
	b.grow(left, 1)
	n.reaches(left, "recovers", "a block")
	rival := left.fork(left.head().Number - 1)
	rival.extend(1)
	rival.amend(func(h *header) { h.TimeMs = left.head().TimeMs })
	n.fault("a rival of the same second")
	n.begin("root_source")
	b.publish(rival)
	n.stuck("root_source")
	got := n.callWith(patient, "eth_getBalance", address(0), "latest")
	n.expect("branch", got.Error != nil && got.Error.Code == -32002, "nothing is read while the source names a rival of the same second: %s", got.Result)
	b.grow(rival, 1)
	b.mu.Unlock()
	n.finish("root_source", noticeMs)
	b.settles("the child of a rival of the same second")
}

// goBack abandons a block while the node is complete at it, holds its parent, and gets nothing from its peers.
func (b *branches) goBack() {
	b.mu.Lock()
	n, left := b.joiner, b.source.branch.Load()
	for range 2 {
		b.grow(left, 1)
		n.reaches(left, "recovers", "a block")
	}
	b.withheld.Store(true)
	ancestor := left.all()[left.head().Number-1]
	n.fault("a reorganisation")
	b.grow(left.fork(ancestor.Number), 1)
	n.until("branch", "it is read at the common ancestor", func(s status) bool { return s.State == "synced" && *s.Root == ancestor.Root })
	n.prove(left, latest)
	n.losePower()
	n.expect("stored", n.verifiesAt(ancestor), "the ancestor that it went back to is whole on its disk")
	n.start()
	b.mu.Unlock()
	b.settles("a power cut at the common ancestor")
}

// skipTheAncestor has the node heal past the common ancestor. It holds an earlier root, at which it must not answer again.
func (b *branches) skipTheAncestor() {
	b.mu.Lock()
	n, left := b.joiner, b.source.branch.Load()
	for _, count := range []int{1, 3} {
		b.grow(left, count)
		n.reaches(left, "recovers", "some blocks")
	}
	b.withheld.Store(true)
	n.fault("a reorganisation")
	b.grow(left.fork(left.head().Number-1), 1)
	sleep(2 * hearingMs)
	b.mu.Unlock()
	b.settles("a reorganisation at a block that it had skipped")
}

func (b *branches) troubleTheSource() {
	n, s := b.joiner, b.source
	n.fault("a source that is down, and then on another chain")
	n.begin("root_source")
	n.begin("source away")
	s.isDown.Store(true)
	b.linger()
	s.isOnOtherChain.Store(true)
	s.isDown.Store(false)
	n.stuck("root_source")
	s.isOnOtherChain.Store(false)
	n.finish("root_source", noticeMs)
	n.finish("source away", noticeMs)
	b.settles("its source came back")

	claimed := n.held()
	n.fault("a source that has lost its blocks")
	s.isAtFirst.Store(true)
	b.linger()
	n.crashAtRandom()
	n.verify("kept", claimed)
	s.isAtFirst.Store(false)
	n.start()
	b.settles("its source had lost its blocks")
}
