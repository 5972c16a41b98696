package interop

import (
	"bufio"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"larkspur/interop/geth"
	"larkspur/interop/larkspur"
)

// So many are in clients/listen.js.
const listenerCount = 4

// A third failure may close the subscribers' connections.
const detouredCalls = 2

// A backend answers a call in the place of the sound one.
type backend func(call string, w http.ResponseWriter)

// A detour takes the next calls that have some words to another backend.
type detour struct {
	words           string
	to              backend
	taken, answered atomic.Int64
}

// A balancer is a root source with three chains behind it: the true one, one that is a block late, and an abandoned
// branch that is as long. Each block has one log, whose topic on the true chain is the block's number.
type balancer struct {
	pair
	late      *geth.Chain
	abandoned pair
	detour    atomic.Pointer[detour]
}

func (t test) startBalancer() *balancer {
	b := &balancer{late: t.startEmitter(), abandoned: pair{test: t, chain: t.startEmitter()}}
	b.abandoned.emit(b.abandoned.chain.URL(), 0)
	b.abandoned.emit(b.abandoned.chain.URL(), 0)
	b.pair = t.startPairBehind(func(chain *geth.Chain) string {
		return t.sourceWith(chain, func(call string, w http.ResponseWriter) string {
			if d := b.detour.Load(); d != nil && strings.Contains(call, d.words) && d.taken.Add(1) <= detouredCalls {
				d.to(call, w)
				d.answered.Add(1)
				return ""
			}
			return call
		})
	})
	return b
}

// grow adds a block to each chain, and returns the true one's topic once the node has it.
func (b *balancer) grow() byte {
	topic := byte(b.chain.Head().Number.Uint64() + 1)
	for number := b.late.Head().Number.Uint64() + 1; number < uint64(topic); number++ {
		_, err := b.late.Eth.BlockChain().InsertChain(types.Blocks{b.chain.Eth.BlockChain().GetBlockByNumber(number)})
		b.check(err)
	}
	b.abandoned.emit(b.abandoned.chain.URL(), ^topic) // first, or it would be the newer branch
	b.reach(b.emit(b.chain.URL(), topic))
	return topic
}

// divert runs a step under a detour, and waits for the end of that.
func (b *balancer) divert(words string, to backend, meanwhile func()) {
	d := &detour{words: words, to: to}
	b.detour.Store(d)
	meanwhile()
	b.await(b.node, func(larkspur.Status) bool { return d.answered.Load() == detouredCalls })
}

type heard struct {
	listener string
	topic    byte // zero if it was given an error, and asks again only at the next block
}

func (p pair) listen() <-chan heard {
	run := exec.CommandContext(p.ctx, "node", "clients/listen.js", p.node.URL, emitter.Hex())
	run.Stderr = p.Output()
	output, err := run.StdoutPipe()
	p.check(err)
	p.check(run.Start())
	p.Cleanup(func() { run.Process.Kill(); run.Wait() })
	events := make(chan heard, 1024)
	go func() {
		defer close(events)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			listener, topic, _ := strings.Cut(lines.Text(), " ")
			events <- heard{listener, common.HexToHash(topic)[0]}
		}
	}()
	return events
}

// An audience knows the last topic that each listener has heard.
type audience struct {
	test
	events <-chan heard
	last   map[string]byte
	// The libraries do not say when they have begun to listen, so topics up to this one are not judged.
	unjudged byte
}

// gather makes blocks until every listener has heard of one, and then of the newest.
func (b *balancer) gather() *audience {
	a := &audience{test: b.test, events: b.listen(), last: map[string]byte{}}
	for len(a.last) < listenerCount {
		a.unjudged = b.grow()
		a.hear(a.unjudged, time.After(time.Second))
	}
	a.hear(a.unjudged, nil)
	return a
}

// hear waits until each has heard the newest topic or an error, or until `enough`. A gap, a repeat or a topic of another
// chain fails the test.
func (a *audience) hear(newest byte, enough <-chan time.Time) {
	a.Helper()
	for failed := ""; !a.allHave(newest, failed); {
		select {
		case event, isOpen := <-a.events:
			a.equal("whether the listeners still run", isOpen, true)
			if event.topic == 0 {
				failed = event.listener
				continue
			}
			if event.topic > a.unjudged {
				a.equal("the next topic of "+event.listener, event.topic, a.last[event.listener]+1)
			}
			a.last[event.listener] = max(a.last[event.listener], event.topic)
		case <-enough:
			return
		case <-a.ctx.Done():
			a.Fatalf("not all have heard topic %d: %v", newest, a.last)
		}
	}
}

func (a *audience) allHave(topic byte, except string) bool {
	for listener, last := range a.last {
		if last != topic && listener != except {
			return false
		}
	}
	return len(a.last) == listenerCount
}

func TestEthersAndViemHearEachEventOnceThroughABalancerWithBadBackends(tt *testing.T) {
	b := begin(tt).startBalancer()
	listeners := b.gather()
	for _, bad := range []struct {
		what   string
		answer backend
	}{
		{"late", func(call string, w http.ResponseWriter) { passOn(call, w, b.late) }},
		{"on another branch", func(call string, w http.ResponseWriter) { passOn(call, w, b.abandoned.chain) }},
		{"failing", func(_ string, w http.ResponseWriter) { w.WriteHeader(http.StatusBadGateway) }},
		{"rate limited", func(_ string, w http.ResponseWriter) { w.WriteHeader(http.StatusTooManyRequests) }},
		{"empty", answerEmpty},
	} {
		b.Log("a backend is", bad.what)
		b.divert("eth_getBlockReceipts", bad.answer, func() { listeners.hear(b.grow(), nil) })
		b.divert("latest", bad.answer, func() {})
	}
	last := b.grow()
	listeners.hear(last, nil)
	b.equal("whether all have every event once the source is sound", listeners.allHave(last, ""), true)
}

func answerEmpty(call string, w http.ResponseWriter) {
	if strings.Contains(call, "eth_getBlockReceipts") {
		io.WriteString(w, `{"id":1,"result":[]}`)
	} else {
		io.WriteString(w, `{"id":1,"result":null}`)
	}
}
