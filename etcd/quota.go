// The supervisor may let etcd grow beyond the operator's quota for a while. Clients must not plan on that room.
package main

import (
	"context"
	"os"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// That of `lasting_quota_bytes` in the supervisor's etcd/membership.rs.
const lastingQuotaField = 1000

// Adds the operator's quota to each status.
func tellLastingQuota() grpc.UnaryServerInterceptor {
	quota, _ := strconv.ParseUint(os.Getenv("MESHGATE_LASTING_QUOTA"), 10, 64)
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, stock grpc.UnaryHandler) (any, error) {
		reply, err := stock(ctx, request)
		if status, isStatus := reply.(*pb.StatusResponse); isStatus && status != nil {
			message := status.ProtoReflect()
			message.SetUnknown(appendNumber(message.GetUnknown(), lastingQuotaField, quota))
		}
		return reply, err
	}
}
