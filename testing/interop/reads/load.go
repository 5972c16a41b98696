package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// skew is the exponent of Zipf's law: the busiest holder gets an eighth of the calls.
const skew = 1.1

type read struct {
	name, method string
	// draws is how many calls are made up, to be sent over and over. They have several times the keys that a node caches.
	draws  int
	params func(holder common.Address) []any
}

var reads = []read{
	{"getBalance", "eth_getBalance", 150_000, func(it common.Address) []any { return []any{it} }},
	{"getStorageAt", "eth_getStorageAt", 150_000, func(it common.Address) []any { return []any{token, balanceSlot(it)} }},
	{"getProof", "eth_getProof", 15_000, func(it common.Address) []any { return []any{token, []any{balanceSlot(it)}} }},
	{"balanceOf", "eth_call", 150_000, func(it common.Address) []any {
		return []any{map[string]any{"to": token, "data": fmt.Sprintf("0x70a08231%x", word(it))}}
	}},
}

type shape struct {
	name               string
	calls, connections int
}

var shapes = []shape{{"singly", 1, 16}, {"batches of 100", 100, 4}}

// load is requests that are ready to send, so that the client costs less than the server.
type load struct {
	shape
	requests [][]byte
	right    []any               // go-ethereum's replies
	replies  map[server][][]byte // the same, as each server spells them
}

func newLoad(read read, shape shape) *load {
	load := &load{shape: shape, replies: map[server][][]byte{}}
	zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), skew, 1, uint64(*holders-1))
	for range read.draws / shape.calls {
		calls := make([]any, shape.calls)
		for id := range calls {
			params := append(read.params(holder(int(zipf.Uint64()))), "latest")
			calls[id] = map[string]any{"jsonrpc": "2.0", "id": id, "method": read.method, "params": params}
		}
		body, _ := json.Marshal(calls) // these always encode
		if shape.calls == 1 {
			body = body[1 : len(body)-1]
		}
		const format = "POST / HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
		load.requests = append(load.requests, fmt.Appendf(nil, format, len(body), body))
	}
	return load
}

// learn sends each request once, which also warms the server's caches, and compares the replies with the first server's.
func (l *load) learn(server server) error {
	replies := make([][]byte, len(l.requests))
	_, err := l.send(server, func(sent int) bool { return sent < len(replies) }, func(i int, reply []byte) bool {
		replies[i] = bytes.Clone(reply)
		return !bytes.Contains(reply, []byte(`"error"`))
	})
	if err != nil {
		return err
	}
	for i, reply := range replies {
		var parsed any
		if err := json.Unmarshal(reply, &parsed); err != nil {
			return err
		}
		if i == len(l.right) {
			l.right = append(l.right, parsed)
		} else if !reflect.DeepEqual(parsed, l.right[i]) {
			return fmt.Errorf("a reply is not go-ethereum's: %.300s", reply)
		}
	}
	l.replies[server] = replies
	return nil
}

// run gives the calls answered in a second, and the microseconds of the server's processor time for each.
func (l *load) run(server server) (rate, cost float64, err error) {
	if l.replies[server] == nil {
		if err := l.learn(server); err != nil {
			return 0, 0, err
		}
	}
	replies, start, before := l.replies[server], time.Now(), processorSeconds(server.pid)
	answered, err := l.send(server, func(int) bool { return time.Since(start) < *duration },
		func(i int, reply []byte) bool { return bytes.Equal(reply, replies[i]) })
	calls := float64(answered * l.calls)
	return calls / time.Since(start).Seconds(), (processorSeconds(server.pid) - before) * 1e6 / calls, err
}

// send keeps one request under way on each connection for as long as it may go on.
func (l *load) send(server server, goOn func(sent int) bool, isRight func(i int, reply []byte) bool) (int, error) {
	var sent, answered atomic.Int64
	connection := func() error {
		socket, err := net.Dial("tcp", strings.TrimPrefix(server.url, "http://"))
		if err != nil {
			return err
		}
		defer socket.Close()
		reader, reply := bufio.NewReaderSize(socket, 64<<10), new(bytes.Buffer)
		for {
			i := int(sent.Add(1) - 1)
			if !goOn(i) {
				return nil
			}
			i %= len(l.requests)
			if _, err := socket.Write(l.requests[i]); err != nil {
				return err
			}
			response, err := http.ReadResponse(reader, nil)
			if err != nil {
				return err
			}
			reply.Reset()
			if _, err := reply.ReadFrom(response.Body); err != nil || !isRight(i, reply.Bytes()) {
				return errors.Join(err, fmt.Errorf("a wrong reply: %.300s", reply))
			}
			answered.Add(1)
		}
	}
	var group sync.WaitGroup
	failures := make([]error, l.connections)
	for i := range failures {
		group.Go(func() { failures[i] = connection() })
	}
	group.Wait()
	return int(answered.Load()), errors.Join(failures...)
}

// processorSeconds is a process's user and system time, which Linux gives in hundredths.
func processorSeconds(pid int) (seconds float64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := strings.Fields(string(text)); len(fields) > 14 {
		for _, field := range fields[13:15] {
			ticks, _ := strconv.ParseFloat(field, 64)
			seconds += ticks / 100
		}
	}
	return seconds
}
