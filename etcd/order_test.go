package main

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
)

func TestATransactionWaitsForTheOneThatItFollowsButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proposer.held = make(chan struct{}, 1)
		intercept, proposed := keepOrder(), make(chan uint64, 3)
		// It loses its core for this long, just before it is proposed.
		call := func(mark uint64, stall time.Duration, follows ...uint64) {
			fields := protowire.AppendFixed64(protowire.AppendTag(nil, markField, protowire.Fixed64Type), mark)
			for _, earlier := range follows {
				fields = protowire.AppendFixed64(protowire.AppendTag(fields, followsField, protowire.Fixed64Type), earlier)
			}
			txn := &pb.TxnRequest{}
			txn.ProtoReflect().SetUnknown(fields)
			go intercept(t.Context(), txn, nil, func(ctx context.Context, _ any) (any, error) {
				done := ctx.Done()
				time.Sleep(stall)
				proposed <- mark
				proposalsPending.Inc()
				<-done
				return nil, nil
			})
			synctest.Wait()
		}
		call(3, 0, 8)
		call(2, 0, 1)
		call(1, orderPatience/4)
		time.Sleep(orderPatience / 2)
		if len(proposed) != 2 || <-proposed != 1 || <-proposed != 2 || <-proposed != 3 {
			t.Fatal("they were proposed in the wrong order")
		}
	})
}
