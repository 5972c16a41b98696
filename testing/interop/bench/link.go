package main

import (
	"io"
	"net"
	"net/url"
	"sync/atomic"
)

// link stands between a joiner and its servers, limits nothing, and counts what the joiner gets.
type link struct {
	enodes    []string // the servers, as reached through the link
	received  atomic.Int64
	listeners []net.Listener
}

// relayBytes is enough that a reply crosses the link in a few system calls.
const relayBytes = 1 << 20

func openLink(servers []server) (*link, error) {
	l := new(link)
	for _, server := range servers {
		enode, err := url.Parse(server.enode)
		if err != nil {
			return nil, err
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		go l.accept(listener, enode.Host)
		enode.Host, enode.RawQuery = listener.Addr().String(), ""
		l.enodes = append(l.enodes, enode.String())
		l.listeners = append(l.listeners, listener)
	}
	return l, nil
}

func (l *link) accept(listener net.Listener, target string) {
	for {
		joiner, err := listener.Accept()
		if err != nil {
			return
		}
		go l.relay(joiner, target)
	}
}

func (l *link) relay(joiner net.Conn, target string) {
	defer joiner.Close()
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		io.Copy(server, joiner)
	}()
	buffer := make([]byte, relayBytes)
	for err == nil {
		var count int
		if count, err = server.Read(buffer); count > 0 {
			l.received.Add(int64(count))
			_, err = joiner.Write(buffer[:count])
		}
	}
}

func (l *link) close() {
	for _, listener := range l.listeners {
		listener.Close()
	}
}
