// Calls beside etcd's own, by which members compare their disks and CPUs, and test their links.
package main

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	model "github.com/prometheus/client_model/go"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"
)

const (
	// An answer covers the last 1.5 s.
	readingGap = 100 * time.Millisecond
	readings   = 16
	// One of the bounds of etcd's histogram.
	slowSyncSeconds = 0.064
)

// Totals since the start, in the order of the fields of `Vitals` in the supervisor's etcd/membership.rs:
// time, CPU time and time in syncs of the log, all in microseconds; those syncs; and the slow ones.
type totals [5]uint64

func serveVitals(server *grpc.Server) error {
	syncs, err := syncHistogram()
	if err != nil {
		return err
	}
	var lock sync.Mutex
	began := time.Now()
	window := []totals{readTotals(syncs, began)}
	go func() {
		for range time.Tick(readingGap) {
			next := readTotals(syncs, began)
			lock.Lock()
			window = append(window[max(0, len(window)+1-readings):], next)
			lock.Unlock()
		}
	}()
	answer := func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) {
		lock.Lock()
		first := window[0]
		lock.Unlock()
		var fields []byte
		for at, total := range readTotals(syncs, began) {
			fields = protowire.AppendTag(fields, protowire.Number(at+1), protowire.VarintType)
			fields = protowire.AppendVarint(fields, total-min(total, first[at]))
		}
		reply := &emptypb.Empty{}
		reply.ProtoReflect().SetUnknown(fields)
		return reply, nil
	}
	methods := []grpc.MethodDesc{{MethodName: "Vitals", Handler: answer}, {MethodName: "Echo", Handler: echo}}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "meshgate.Member", Methods: methods}, nil)
	return nil
}

// Shows whether large packets pass both ways.
func echo(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	request := &emptypb.Empty{}
	return request, decode(request)
}

// etcd does not export it, but the registry hands it to whoever registers the same.
func syncHistogram() (prometheus.Histogram, error) {
	err := prometheus.Register(prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "etcd_disk_wal_fsync_duration_seconds",
		Help: "The latency distributions of fsync called by WAL.",
	}))
	var known prometheus.AlreadyRegisteredError
	if !errors.As(err, &known) {
		return nil, errors.Join(errors.New("this etcd measures its syncs in another way"), err)
	}
	return known.ExistingCollector.(prometheus.Histogram), nil
}

func readTotals(syncs prometheus.Histogram, began time.Time) totals {
	var metric model.Metric
	var usage syscall.Rusage
	_ = syncs.Write(&metric)
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	histogram, quick := metric.GetHistogram(), uint64(0)
	for _, bucket := range histogram.GetBucket() {
		if bucket.GetUpperBound() <= slowSyncSeconds {
			quick = bucket.GetCumulativeCount()
		}
	}
	return totals{
		uint64(time.Since(began).Microseconds()),
		uint64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000,
		uint64(histogram.GetSampleSum() * 1e6),
		histogram.GetSampleCount(),
		histogram.GetSampleCount() - quick,
	}
}
