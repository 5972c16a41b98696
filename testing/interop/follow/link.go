package main

import (
	"net"
	"net/url"
	"sync/atomic"
	"time"
)

// link stands between a node and its peer. It delays both ways, and counts what the node gets.
type link struct {
	net.Listener
	enode    string // the peer, as reached through the link
	received atomic.Int64
}

func openLink(peer string) (*link, error) {
	enode, err := url.Parse(peer)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	target := enode.Host
	enode.Host, enode.RawQuery = listener.Addr().String(), ""
	l := &link{Listener: listener, enode: enode.String()}
	go func() {
		for node, err := l.Accept(); err == nil; node, err = l.Accept() {
			if server, err := net.Dial("tcp", target); err == nil {
				go carry(node, server, &l.received)
				go carry(server, node, new(atomic.Int64))
			}
		}
	}()
	return l, nil
}

// carry passes bytes on half a round trip after they came.
func carry(to, from net.Conn, count *atomic.Int64) {
	type chunk struct {
		due   time.Time
		bytes []byte
	}
	onTheWay := make(chan chunk, 1024)
	defer close(onTheWay)
	go func() {
		defer to.Close()
		for next := range onTheWay {
			time.Sleep(time.Until(next.due))
			to.Write(next.bytes)
		}
	}()
	for {
		buffer := make([]byte, 64<<10)
		size, err := from.Read(buffer)
		if err != nil {
			return
		}
		count.Add(int64(size))
		onTheWay <- chunk{time.Now().Add(*roundTrip / 2), buffer[:size]}
	}
}
