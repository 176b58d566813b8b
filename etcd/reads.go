// A member's share of a linearizable read that takes one round trip. Its client asks all members at once, and
// believes the leader if a majority names it in the same term. The client's `quorum.rs` says why that is enough.
package main

import (
	"context"
	"errors"
	"expvar"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
)

// Those of `Testimony` in the supervisor's etcd/kv.rs, and of `voters` in its etcd/membership.rs.
const (
	leaderField     = 1000
	votersField     = 1001
	voterCountField = 1001
)

// Raft's own state. The term that etcd puts into its answers is only that of the last applied entry.
func raftStatus() raft.Status {
	return expvar.Get("raft.status").(expvar.Func)().(raft.Status)
}

func testify(ctx context.Context, etcd *etcdserver.EtcdServer, read *pb.RangeRequest) (*pb.RangeResponse, error) {
	status := raftStatus()
	reply := &pb.RangeResponse{Header: &pb.ResponseHeader{}}
	fields := appendNumber(nil, leaderField, status.Lead)
	if status.RaftState == raft.StateLeader {
		select {
		case <-etcd.ApplyWait(status.GetCommit()):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		// Until a leader has committed in its own term, it does not know what earlier ones committed.
		if etcd.Term() != status.GetTerm() || len(status.Config.Voters[1]) > 0 {
			return nil, errors.New("the leader or the members are changing")
		}
		var err error
		read.Serializable = true
		if reply, err = etcd.Range(ctx, read); err != nil {
			return nil, err
		}
		for voter := range status.Config.Voters[0] {
			fields = appendNumber(fields, votersField, voter)
		}
	}
	reply.Header.ClusterId = uint64(etcd.Cluster().ID())
	reply.Header.MemberId, reply.Header.RaftTerm = status.ID, status.GetTerm()
	reply.ProtoReflect().SetUnknown(fields)
	return reply, nil
}

func serveTestimony(server *grpc.Server, etcd *etcdserver.EtcdServer) {
	answer := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		read := &pb.RangeRequest{}
		if err := decode(read); err != nil {
			return nil, err
		}
		return testify(ctx, etcd, read)
	}
	methods := []grpc.MethodDesc{{MethodName: "Testify", Handler: answer}}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "meshgate.Quorum", Methods: methods}, nil)
}

// Adds the number of voters to each status, by which clients also know that this member testifies.
func tellVoterCount(etcd *etcdserver.EtcdServer) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, stock grpc.UnaryHandler) (any, error) {
		reply, err := stock(ctx, request)
		if status, isStatus := reply.(*pb.StatusResponse); isStatus && status != nil {
			var voters uint64
			for _, member := range etcd.Cluster().Members() {
				if !member.IsLearner {
					voters++
				}
			}
			message := status.ProtoReflect()
			message.SetUnknown(appendNumber(message.GetUnknown(), voterCountField, voters))
		}
		return reply, err
	}
}

func appendNumber(fields []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(fields, field, protowire.VarintType), value)
}
