package main

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
)

// Two members with one history. Only the settled one has always finished its compaction.
type pair struct {
	store, settled mvcc.KV
	database       backend.Backend
}

func newPair(t *testing.T, betweenBatches time.Duration) pair {
	open := func(settings mvcc.StoreConfig) (mvcc.KV, backend.Backend) {
		config := backend.DefaultBackendConfig(zap.NewNop())
		config.Path, config.UnsafeNoFsync = filepath.Join(t.TempDir(), "db"), true
		database := backend.New(config)
		store := mvcc.NewStore(zap.NewNop(), database, &lease.FakeLessor{}, settings)
		t.Cleanup(func() {
			store.Close()
			database.Close()
		})
		return store, database
	}
	store, database := open(mvcc.StoreConfig{CompactionBatchLimit: 20, CompactionSleepInterval: betweenBatches})
	settled, _ := open(mvcc.StoreConfig{})
	return pair{store, settled, database}
}

func (p pair) put(key, value []byte) {
	p.store.Put(key, value, lease.NoLease)
	p.settled.Put(key, value, lease.NoLease)
}

func (p pair) delete(key []byte) {
	p.store.DeleteRange(key, nil)
	p.settled.DeleteRange(key, nil)
}

func (p pair) compact(revision int64) {
	if done, err := p.settled.Compact(traceutil.TODO(), revision); err == nil {
		<-done
	}
	_, _ = p.store.Compact(traceutil.TODO(), revision)
}

// Writes and compactions go on between the taking of each snapshot and its hash, so one that held them up would hang.
func TestASnapshotHoldsUpNoWriteAndHasEtcdsOwnHash(t *testing.T) {
	for _, keys := range []int{1, 5, 300} {
		members := newPair(t, 10*time.Millisecond)
		random := rand.New(rand.NewPCG(1, uint64(keys)))
		for round := range 200 {
			if random.IntN(3) == 0 {
				members.database.ConcurrentReadTx().RUnlock()
				members.database.ForceCommit()
			}
			history := takeSnapshot(members.store, members.database)
			// For the revision of a compaction, etcd may give the hash from before that.
			revision := max(history.latest-random.Int64N(20), history.compacted+1, 1)
			expected, _, err := members.settled.HashStorage().HashByRev(revision)
			for step := range 20 {
				key := fmt.Appendf(nil, "key-%d", random.IntN(keys))
				if random.IntN(3) == 0 {
					members.delete(key)
				} else {
					members.put(key, fmt.Append(nil, round, step))
				}
				if step == 5 && round > 10 && random.IntN(10) == 0 {
					members.compact(members.store.Rev() - random.Int64N(30))
				}
			}
			if hash, isMalformed := history.hash(revision); isMalformed || err != nil || hash != expected.Hash || history.compacted != expected.CompactRevision {
				t.Errorf("%d keys, round %d: %x as of %d, but etcd has %+v (%v)", keys, round, hash, history.compacted, expected, err)
			}
			history.RUnlock()
		}
	}
}

func TestMembersWithoutALiveKeyAgreeWhileOneStillCompacts(t *testing.T) {
	members, key := newPair(t, time.Hour), []byte("key")
	for value := range 100 {
		members.put(key, fmt.Append(nil, value))
	}
	members.compact(members.store.Rev())
	members.delete(key)
	history := takeSnapshot(members.store, members.database)
	defer history.RUnlock()
	expected, _, err := members.settled.HashStorage().HashByRev(history.latest)
	if hash, isMalformed := history.hash(history.latest); isMalformed || err != nil || hash != expected.Hash {
		t.Errorf("%x, but the member that has finished has %+v (%v)", hash, expected, err)
	}
}
