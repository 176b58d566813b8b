package main

import (
	"context"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
)

func TestATransactionWaitsForTheOneThatItFollowsButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intercept, proposed := keepOrder(), make(chan uint64, 3)
		call := func(name uint64, field protowire.Number, mark uint64) {
			txn := &pb.TxnRequest{}
			txn.ProtoReflect().SetUnknown(protowire.AppendFixed64(protowire.AppendTag(nil, field, protowire.Fixed64Type), mark))
			go intercept(t.Context(), txn, nil, func(ctx context.Context, _ any) (any, error) {
				proposed <- name
				<-ctx.Done()
				return nil, nil
			})
			synctest.Wait()
		}
		call(3, followsField, 8)
		call(2, followsField, 7)
		call(1, markField, 7)
		if len(proposed) != 2 || <-proposed != 1 || <-proposed != 2 || <-proposed != 3 {
			t.Fatal("they were proposed in the wrong order")
		}
	})
}
