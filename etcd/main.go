// Stock etcd. Under a supervisor, its ports are opened here and not by etcd, so that strangers
// cannot fill them (lobby.go), and so that a member takes clients as soon as it has caught up.
// It also says how quick its disk is (vitals.go), hashes its database without stopping writes (hash.go), notes
// when that is a copy (copies.go), takes part in reads of one round trip (reads.go), keeps a tenant's transactions
// in order (order.go), lists the whole store cheaply (listing.go), tells clients of an election (terms.go), ends its
// probation without a restart (probation.go), and judges only the writes that it is asked for by its quota (quota.go).
package main

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/pkg/v3/osutil"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdmain"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
)

const (
	// As long as etcd gives a peer.
	handshakeTimeout = 10 * time.Second
	readInterval     = 500 * time.Millisecond
	// The most that gRPC would grow it to.
	windowBytes = 16 << 20
)

func main() {
	if os.Getenv("MESHGATE_SUPERVISED") == "" {
		etcdmain.Main(os.Args)
	} else if err := run(); err != nil {
		log.Fatalf("etcd: %v", err)
	}
}

func run() error {
	grpc.EnableTracing = false
	cfg, err := parse(os.Args[1:])
	if err != nil {
		return err
	}
	cfg.SetupGlobalLoggers()
	peers, err := listenForPeers(cfg)
	if err != nil {
		return err
	}
	clients, err := listen(cfg.ListenClientUrls[0].Host, 0, 0)
	if err != nil {
		return err
	}
	var metrics *lobby
	if urls := cfg.ListenMetricsUrls; len(urls) == 1 && urls[0].Scheme == "http" {
		if metrics, err = listen(urls[0].Host, 0, 0); err != nil {
			return err
		}
		cfg.ListenMetricsUrls = nil
	}
	cfg.ListenPeerUrls, cfg.ListenClientUrls, cfg.ListenClientHttpUrls = nil, nil, nil
	quota := takeOverQuota(cfg)
	etcd, err := embed.StartEtcd(cfg)
	if err != nil {
		return err
	}
	failed := make(chan error, 4)
	raft := http.Server{
		Handler:     markCopies(etcd.Server, etcdhttp.NewPeerHandler(cfg.GetLogger(), etcd.Server)),
		ReadTimeout: 5 * time.Minute,
		ErrorLog:    log.New(io.Discard, "", 0),
	}
	if peers != nil {
		go func() { failed <- raft.Serve(admittedPeers{peers}) }()
	}
	if metrics != nil {
		// Nobody shows a certificate here, so nobody leaves the lobby.
		go func() { failed <- pageServer(etcd.Server).Serve(metrics) }()
	}

	select {
	case <-etcd.Server.ReadyNotify():
	case <-caughtUp(etcd.Server):
	case <-etcd.Server.StopNotify():
		return nil
	}
	server, err := clientServer(cfg, etcd.Server, quota)
	if err != nil {
		return err
	}
	openPublicPortOnSignal(server, failed)
	go func() {
		if err := server.Serve(clients); err != nil {
			failed <- err
		}
	}()
	osutil.RegisterInterruptHandler(func() {
		time.AfterFunc(etcd.Server.Cfg.ReqTimeout(), server.Stop)
		server.GracefulStop()
		etcd.Close()
	})
	osutil.HandleInterrupts(cfg.GetLogger())
	select {
	case err = <-failed:
	case err = <-etcd.Err():
	case <-etcd.Server.StopNotify():
	}
	if err == nil {
		// This waits for the handler of a signal, which then ends the process.
		osutil.Exit(0)
	}
	return err
}

// Without a certificate for peers there are none: the supervisor only reads a copy of its member's files.
func listenForPeers(cfg *embed.Config) (net.Listener, error) {
	if cfg.PeerTLSInfo.Empty() {
		return nil, nil
	}
	lobby, err := listen(cfg.ListenPeerUrls[0].Host, rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout)
	if err != nil {
		return nil, err
	}
	return transport.NewTLSListener(lobby, limitTLS(cfg, cfg.PeerTLSInfo))
}

// etcd is ready once it has applied its own announcement. If that is lost, or comes inside a snapshot,
// it waits over 5 s to repeat it. A linearizable read shows just as well that it has caught up.
func caughtUp(server *etcdserver.EtcdServer) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for {
			select {
			case <-server.ReadyNotify():
				return
			case <-time.After(readInterval):
			}
			if server.Leader() != 0 && server.LinearizableReadNotify(context.Background()) == nil {
				return
			}
		}
	}()
	return done
}

func clientServer(cfg *embed.Config, etcd *etcdserver.EtcdServer, quota int64) (*grpc.Server, error) {
	tls, err := limitTLS(cfg, cfg.ClientTLSInfo).ServerConfig()
	if err != nil {
		return nil, err
	}
	cfg.ClientTLSInfo.ConfigureCRLVerification(tls)
	options := []grpc.ServerOption{
		grpc.Creds(admittedClients{credentials.NewTLS(tls)}),
		grpc.ConnectionTimeout(handshakeTimeout),
		// Or gRPC measures the path with a ping after nearly every call, which costs three packets.
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.ChainUnaryInterceptor(judgeQuota(etcd, quota), tellVoterCount(etcd), keepOrder()),
	}
	if least := cfg.GRPCKeepAliveMinTime; least > 0 {
		options = append(options, grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: least}))
	}
	if every, timeout := cfg.GRPCKeepAliveInterval, cfg.GRPCKeepAliveTimeout; every > 0 && timeout > 0 {
		options = append(options, grpc.KeepaliveParams(keepalive.ServerParameters{Time: every, Timeout: timeout}))
	}
	server := v3rpc.Server(etcd, nil, hashFromSnapshot(etcd), options...)
	serveTestimony(server, etcd)
	serveTerms(server, etcd)
	serveListings(server, etcd)
	return server, serveVitals(server)
}
