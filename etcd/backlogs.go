// Several backlogs for one port, so that an address which floods it fills only the one that its last bits choose.
package main

import (
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// From `linux/filter.h`.
const networkHeader = 1<<32 - 0x100000

// Takes connections from each backlog in turn.
type backlogs struct {
	net.Listener
	others   []net.Listener
	accepted chan accepted
	closed   context.Context
	close    func()
}

type accepted struct {
	conn net.Conn
	err  error
}

// `first` began to listen alone, so no other server has its address.
func spread(first net.Listener, config net.ListenConfig, count int) (net.Listener, error) {
	share := func(_, _ string, raw syscall.RawConn) (err error) {
		raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
		return err
	}
	raw, err := first.(*net.TCPListener).SyscallConn()
	if err == nil {
		err = share("", "", raw)
	}
	all := &backlogs{Listener: first, accepted: make(chan accepted)}
	all.closed, all.close = context.WithCancel(context.Background())
	config.Control = share
	for err == nil && len(all.others)+1 < count {
		var next net.Listener
		next, err = config.Listen(context.Background(), "tcp", first.Addr().String())
		all.others = append(all.others, next)
	}
	if err != nil {
		return nil, err
	}
	// An IPv4 source, or the second word of an IPv6 one.
	steps := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: networkHeader + 12},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(count)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	program := unix.SockFprog{Len: uint16(len(steps)), Filter: &steps[0]}
	raw.Control(func(fd uintptr) {
		// Without it they serve as one backlog.
		_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &program)
	})
	for _, it := range append(all.others, first) {
		go all.serve(it)
	}
	return all, nil
}

func (b *backlogs) serve(listener net.Listener) {
	defer listener.Close()
	for {
		conn, err := listener.Accept()
		select {
		case b.accepted <- accepted{conn, err}:
		case <-b.closed.Done():
			return
		}
	}
}

func (b *backlogs) Accept() (net.Conn, error) {
	select {
	case it := <-b.accepted:
		return it.conn, it.err
	case <-b.closed.Done():
		return nil, net.ErrClosed
	}
}

func (b *backlogs) Close() error {
	b.close()
	for _, it := range b.others {
		it.Close()
	}
	return b.Listener.Close()
}
