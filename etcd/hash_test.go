package main

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
)

// Writes and compactions go on between the taking of each snapshot and its hash, so one that held them up would hang.
func TestASnapshotHoldsUpNoWriteAndHasEtcdsOwnHash(t *testing.T) {
	for _, keys := range []int{1, 5, 300} {
		config := backend.DefaultBackendConfig(zap.NewNop())
		config.Path, config.UnsafeNoFsync = filepath.Join(t.TempDir(), "db"), true
		database := backend.New(config)
		store := mvcc.NewStore(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{CompactionBatchLimit: 20})
		random := rand.New(rand.NewPCG(1, uint64(keys)))
		for round := range 200 {
			if random.IntN(3) == 0 {
				database.ConcurrentReadTx().RUnlock()
				database.ForceCommit()
			}
			history := takeSnapshot(store, database)
			// For the revision of a compaction, etcd may give the hash from before that.
			revision := max(history.latest-random.Int64N(20), history.compacted+1, 1)
			expected, _, err := store.HashStorage().HashByRev(revision)
			for step := range 20 {
				key := fmt.Appendf(nil, "key-%d", random.IntN(keys))
				if random.IntN(3) == 0 {
					store.DeleteRange(key, nil)
				} else {
					store.Put(key, fmt.Append(nil, round, step), lease.NoLease)
				}
				if step == 5 && round > 10 && random.IntN(10) == 0 {
					_, _ = store.Compact(traceutil.TODO(), store.Rev()-random.Int64N(30))
				}
			}
			if hash := history.hash(revision); err != nil || hash != expected.Hash || history.compacted != expected.CompactRevision {
				t.Errorf("%d keys, round %d: %x as of %d, but etcd has %+v (%v)", keys, round, hash, history.compacted, expected, err)
			}
			history.RUnlock()
		}
		store.Close()
		database.Close()
	}
}
