// Proposes a transaction only after the one that it builds on. etcd takes each call on a goroutine of its own, and of
// two that arrive together Go runs the later first. That one's guard would fail. See journal/turns.md.
package main

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// Those of `TxnOrElse` in the supervisor's etcd/kv.rs.
	markField    = 1000
	followsField = 1001
	// The earlier one may have gone to another member.
	orderPatience = 20 * time.Millisecond
	markMemory    = 3 * time.Second
)

// Ends when the transaction with a mark has been proposed.
type proposal struct {
	context.Context
	note func()
}

// etcd has no hook for a proposal. But just before it, it derives a deadline from the call's context, which asks for this.
type proposing struct {
	context.Context
	note func()
}

func (p proposing) Done() <-chan struct{} {
	p.note()
	return p.Context.Done()
}

func keepOrder() grpc.UnaryServerInterceptor {
	var proposals sync.Map
	find := func(mark uint64) proposal {
		proposed, note := context.WithCancel(context.Background())
		found, isKnown := proposals.LoadOrStore(mark, proposal{proposed, note})
		if !isKnown {
			time.AfterFunc(markMemory, func() { proposals.Delete(mark) })
		}
		return found.(proposal)
	}
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, stock grpc.UnaryHandler) (any, error) {
		txn, isTxn := request.(*pb.TxnRequest)
		if !isTxn {
			return stock(ctx, request)
		}
		numbers := takeNumbers(txn)
		if follows := numbers[followsField]; len(follows) > 0 {
			select {
			case <-find(follows[0]).Done():
			case <-time.After(orderPatience):
			}
		}
		note := sync.OnceFunc(func() {
			for _, mark := range numbers[markField] {
				find(mark).note()
			}
		})
		defer note()
		return stock(proposing{ctx, note}, request)
	}
}

// Removes the fields that etcd does not know, so that they are not logged.
func takeNumbers(txn *pb.TxnRequest) map[protowire.Number][]uint64 {
	numbers, fields := map[protowire.Number][]uint64{}, txn.ProtoReflect().GetUnknown()
	txn.ProtoReflect().SetUnknown(nil)
	for {
		field, kind, size := protowire.ConsumeTag(fields)
		if size < 0 || kind != protowire.Fixed64Type {
			return numbers
		}
		value, valueSize := protowire.ConsumeFixed64(fields[size:])
		if valueSize < 0 {
			return numbers
		}
		numbers[field], fields = append(numbers[field], value), fields[size+valueSize:]
	}
}
