// Only the member that is asked for a write judges it by its quota, and clients ask the leader. In stock etcd any
// member that applies a write beyond its own quota stops the writes of all, even one that is only catching up.
package main

import (
	"context"
	"os"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage"
	"google.golang.org/grpc"
)

const (
	// That of `lasting_quota_bytes` in the supervisor's etcd/membership.rs.
	lastingQuotaField = 1000
	// A new epoch triples the others' quotas, and a member that has missed that must still catch up.
	quotasUntilEtcdStops = 4
)

// Returns the quota, and leaves etcd a higher one.
func takeOverQuota(cfg *embed.Config) int64 {
	quota := cfg.QuotaBackendBytes
	cfg.QuotaBackendBytes *= quotasUntilEtcdStops
	return quota
}

// Each status also gets the operator's quota. The supervisor may let etcd grow beyond that for a while, and clients
// must not plan on that room.
func judgeQuota(etcd *etcdserver.EtcdServer, quota int64) grpc.UnaryServerInterceptor {
	lasting, _ := strconv.ParseUint(os.Getenv("MESHGATE_LASTING_QUOTA"), 10, 64)
	full := &pb.AlarmRequest{MemberID: uint64(etcd.MemberID()), Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, stock grpc.UnaryHandler) (any, error) {
		switch request.(type) {
		case *pb.TxnRequest, *pb.PutRequest:
			if cost := int64(new(storage.BackendQuota).Cost(request)); cost > 0 && etcd.Backend().Size()+cost >= quota {
				_, _ = etcd.Alarm(ctx, full)
				return nil, rpctypes.ErrGRPCNoSpace
			}
		}
		reply, err := stock(ctx, request)
		if status, isStatus := reply.(*pb.StatusResponse); isStatus && status != nil {
			status.DbSizeQuota = quota
			message := status.ProtoReflect()
			message.SetUnknown(appendNumber(message.GetUnknown(), lastingQuotaField, lasting))
		}
		return reply, err
	}
}
