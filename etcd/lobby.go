package main

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"google.golang.org/grpc/credentials"
)

const (
	// For each port, and at most an eighth of the process's descriptors.
	maxStrangers = 1024
	// So many from one address do not single it out.
	allowance = 16
	// So many addresses that have shown a certificate are remembered. Later ones count as strangers'.
	maxKnown = 4096
	// For each port, and fewer if descriptors are scarce.
	maxBacklogs = 16
	errorPause  = 100 * time.Millisecond
)

// A listener that holds only so many connections which have yet to show a certificate.
// At the limit, the address with the most loses its oldest. If none has many, the oldest goes
// whose address has never shown one.
type lobby struct {
	net.Listener
	limit                     int
	readTimeout, writeTimeout time.Duration

	lock      sync.Mutex
	strangers []*guest // oldest first
	counts    map[netip.Prefix]int
	known     map[netip.Prefix]bool
}

type guest struct {
	net.Conn
	lobby *lobby
	from  netip.Prefix
}

// A timeout other than zero applies to each read or write.
func listen(address string, readTimeout, writeTimeout time.Duration) (*lobby, error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return nil, err
	}
	config := net.ListenConfig{KeepAlive: 30 * time.Second}
	// Its sockets take no program that chooses among them.
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err == nil {
		listener, err = spread(listener, config, int(min(maxBacklogs, 1+files.Cur/128)))
	}
	return &lobby{
		// Those with a certificate must leave descriptors for the disk and the other port too.
		Listener:    transport.LimitListener(listener, int(files.Cur/2)),
		limit:       int(min(maxStrangers, files.Cur/8)),
		readTimeout: readTimeout, writeTimeout: writeTimeout,
		counts: map[netip.Prefix]int{}, known: map[netip.Prefix]bool{},
	}, err
}

// It fails only once it is closed: etcd would never accept again after any error.
func (l *lobby) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		} else if err != nil {
			time.Sleep(errorPause)
			continue
		}
		from := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
		prefix, _ := from.Prefix(min(from.BitLen(), 64))
		newest := &guest{conn, l, prefix}
		if loser := l.enter(newest); loser != nil {
			loser.Close()
		}
		return newest, nil
	}
}

// Closes the strangers' connections too, or a stop would wait for them.
func (l *lobby) Close() error {
	err := l.Listener.Close()
	l.lock.Lock()
	defer l.lock.Unlock()
	for _, it := range l.strangers {
		it.Conn.Close()
	}
	return err
}

// Returns the one that must make room, if any.
func (l *lobby) enter(newest *guest) *guest {
	l.lock.Lock()
	defer l.lock.Unlock()
	l.strangers = append(l.strangers, newest)
	l.counts[newest.from]++
	if len(l.strangers) <= l.limit {
		return nil
	}
	unknown := slices.IndexFunc(l.strangers[:l.limit], func(it *guest) bool { return !l.known[it.from] })
	loser, most := l.strangers[max(unknown, 0)], allowance
	for _, it := range l.strangers {
		if count := l.counts[it.from]; count > most {
			loser, most = it, count
		}
	}
	return loser
}

// It has shown a certificate.
func (g *guest) admit() {
	g.leaveLobby()
	l := g.lobby
	l.lock.Lock()
	defer l.lock.Unlock()
	if len(l.known) < maxKnown {
		l.known[g.from] = true
	}
}

func (g *guest) leaveLobby() {
	l := g.lobby
	l.lock.Lock()
	defer l.lock.Unlock()
	if at := slices.Index(l.strangers, g); at >= 0 {
		l.strangers = slices.Delete(l.strangers, at, at+1)
		if l.counts[g.from]--; l.counts[g.from] == 0 {
			delete(l.counts, g.from)
		}
	}
}

func (g *guest) Close() error {
	g.leaveLobby()
	return g.Conn.Close()
}

func (g *guest) Read(bytes []byte) (int, error) {
	if timeout := g.lobby.readTimeout; timeout > 0 {
		g.SetReadDeadline(time.Now().Add(timeout))
	}
	return g.Conn.Read(bytes)
}

func (g *guest) Write(bytes []byte) (int, error) {
	if timeout := g.lobby.writeTimeout; timeout > 0 {
		g.SetWriteDeadline(time.Now().Add(timeout))
	}
	return g.Conn.Write(bytes)
}

// Lets each client out of the lobby once its handshake has succeeded.
type admittedClients struct {
	credentials.TransportCredentials
}

func (a admittedClients) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := a.TransportCredentials.ServerHandshake(raw)
	if err == nil {
		raw.(*guest).admit()
	}
	return conn, info, err
}

// The same for peers. etcd's listener returns only those whose handshake has succeeded.
type admittedPeers struct{ net.Listener }

func (a admittedPeers) Accept() (net.Conn, error) {
	conn, err := a.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn.(*tls.Conn).NetConn().(*guest).admit()
	// Hidden from net/http, as in stock etcd, so that peers speak HTTP/1.1.
	return struct{ net.Conn }{conn}, nil
}
