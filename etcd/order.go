// Proposes a transaction only after the one that it builds on. etcd takes each call on a goroutine of its own, and of
// two that arrive together Go runs the later first. That one's guard would fail. See journal/turns.md.
package main

import (
	"context"
	"sync"
	"time"
	_ "unsafe" // for go:linkname

	"github.com/prometheus/client_golang/prometheus"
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

// etcd raises this gauge just after each proposal.
//
//go:linkname proposalsPending go.etcd.io/etcd/server/v3/etcdserver.proposalsPending
var proposalsPending prometheus.Gauge

// Held from just before a proposal until just after it. On a busy machine, a thread can lose its core in between.
type proposerLock struct {
	prometheus.Gauge
	held chan struct{}
}

var proposer = proposerLock{held: make(chan struct{}, 1)}

func init() {
	proposer.Gauge, proposalsPending = proposalsPending, &proposer
}

// The holder's proposal may be waiting for a leader, or may have failed.
func (p *proposerLock) lock() {
	select {
	case p.held <- struct{}{}:
	case <-time.After(orderPatience):
	}
}

func (p *proposerLock) Inc() {
	select {
	case <-p.held:
	default:
	}
	p.Gauge.Inc()
}

// Ends when the transaction with a mark is about to be proposed, and holds that lock.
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
		if len(numbers[markField]) == 0 {
			return stock(ctx, request)
		}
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
		return stock(proposing{ctx, sync.OnceFunc(func() { proposer.lock(); note() })}, request)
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
