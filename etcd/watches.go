// etcd serves a watch that starts in the past only at its next tick. Every relay starts one after an election, and
// no change reaches a host until then. etcd has no setting for the tick's 100 ms. See journal/failover.md.
package main

import (
	"time"
	_ "unsafe" // for go:linkname
)

//go:linkname watchResyncPeriod go.etcd.io/etcd/server/v3/storage/mvcc.watchResyncPeriod
var watchResyncPeriod time.Duration

// Zero if etcd has no such variable any more, which the linker would not report.
var stockResyncPeriod = watchResyncPeriod

func init() {
	watchResyncPeriod = 20 * time.Millisecond
}
