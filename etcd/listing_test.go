package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"
)

// Writes and compactions go on between the pages.
func TestAListingHoldsWhatARangeOfItsRevisionDoes(t *testing.T) {
	members, random := newPair(t, time.Millisecond), rand.New(rand.NewPCG(1, 2))
	write := func(count int) {
		for range count {
			key := fmt.Appendf(nil, "%c%d", 'a'+random.IntN(3), random.IntN(60))
			if random.IntN(3) == 0 {
				members.delete(key)
			} else {
				members.put(key, fmt.Appendf(make([]byte, random.IntN(pageBytes/20)), "%d", random.Int()))
			}
		}
	}
	for range 20 {
		write(200)
		revision := members.store.Rev() - random.Int64N(20)
		expected, err := members.settled.Range(context.Background(), []byte("b"), []byte("c"), mvcc.RangeOptions{Rev: revision})
		if err != nil {
			t.Fatal(err)
		}
		var found []*mvccpb.KeyValue
		for pages := newListing([]byte("b"), []byte("c"), revision, members.database); pages.left > 0; {
			history := takeSnapshot(members.store, members.database)
			err := pages.nextPage(history, func(entry []byte) {
				found = append(found, &mvccpb.KeyValue{})
				_ = proto.Unmarshal(entry, found[len(found)-1])
			})
			if history.RUnlock(); err != nil {
				t.Fatal(err)
			}
			write(3)
			if random.IntN(8) == 0 {
				members.compact(revision - random.Int64N(50))
			}
		}
		slices.SortFunc(found, func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
		if !slices.EqualFunc(found, expected.KVs, func(a, b *mvccpb.KeyValue) bool { return proto.Equal(a, b) }) {
			t.Fatalf("at revision %d, %d entries differ from the range's %d", revision, len(found), len(expected.KVs))
		}
	}
}

func TestAListingFailsOnceItsRevisionIsCompacted(t *testing.T) {
	members := newPair(t, time.Millisecond)
	members.put([]byte("b"), []byte("1"))
	pages := newListing([]byte("b"), []byte("c"), members.store.Rev(), members.database)
	members.put([]byte("b"), []byte("2"))
	members.compact(members.store.Rev())
	history := takeSnapshot(members.store, members.database)
	defer history.RUnlock()
	if pages.nextPage(history, func([]byte) {}) == nil {
		t.Fatal("it went on without the entries that the compaction takes")
	}
}
