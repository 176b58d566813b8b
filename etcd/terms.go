// Tells clients of an election at once. A frozen leader tells nobody, and a relay that only watches it would not
// find out before its next read. See journal/quick-elections.md.
package main

import (
	"context"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// A member that is stopped waits for its open calls.
const longestAwait = time.Second

// Answers `AwaitTerm` of the client's etcd/membership.rs.
func serveTerms(server *grpc.Server, etcd *etcdserver.EtcdServer) {
	answer := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		after := &wrapperspb.UInt64Value{}
		if err := decode(after); err != nil {
			return nil, err
		}
		// etcd notifies just before it raises its term, so a call that comes between the two must look again.
		committed, deadline := etcd.FirstCommitInTermNotify(), time.After(longestAwait)
		for again := time.After(5 * time.Millisecond); etcd.Term() <= after.GetValue(); {
			select {
			case <-again:
			case <-committed:
				committed, again = etcd.FirstCommitInTermNotify(), time.After(time.Millisecond)
			case <-deadline:
				return &emptypb.Empty{}, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		return &emptypb.Empty{}, nil
	}
	methods := []grpc.MethodDesc{{MethodName: "Await", Handler: answer}}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "meshgate.Terms", Methods: methods}, nil)
}
