// etcd's HashKV, computed from a snapshot. etcd's own holds the index and then the database locked while it
// goes through every key, and applies no write meanwhile. See journal/write-tail.md.
//
// Members of the last release answer with etcd's own, so the two must agree. hash_test.go checks that.
package main

import (
	"context"
	"hash/crc32"
	"iter"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// The history is read in so many spans of revisions, to bound the memory.
const spans = 256

// Those of `is_copy` and `is_malformed` in the supervisor's etcd/membership.rs.
const copyField, malformedField = 1000, 1001

// Leaves every refusal to etcd.
func hashFromSnapshot(etcd *etcdserver.EtcdServer) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, stock grpc.UnaryHandler) (any, error) {
		asked, isHash := request.(*pb.HashKVRequest)
		if !isHash {
			return stock(ctx, request)
		}
		if caller, err := etcd.AuthInfoFromCtx(ctx); err != nil || etcd.AuthStore().IsAdminPermitted(caller) != nil {
			return stock(ctx, request)
		}
		database := etcd.Backend()
		history := takeSnapshot(etcd.KV(), database)
		defer history.RUnlock()
		revision := asked.Revision
		if revision == 0 {
			revision = history.latest
		}
		// A member that has just been sent its leader's database has read the revisions of that one.
		if revision < history.compacted || revision > history.latest || etcd.Backend() != database {
			return stock(ctx, request)
		}
		header := &pb.ResponseHeader{
			ClusterId: uint64(etcd.Cluster().ID()),
			MemberId:  uint64(etcd.MemberID()),
			Revision:  history.latest,
			RaftTerm:  etcd.Term(),
		}
		hash, isMalformed := history.hash(revision)
		reply := &pb.HashKVResponse{Header: header, Hash: hash, CompactRevision: history.compacted, HashRevision: revision}
		reply.ProtoReflect().SetUnknown(append(boolField(copyField, isCopy(etcd)), boolField(malformedField, isMalformed)...))
		return reply, nil
	}
}

func boolField(number protowire.Number, value bool) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), protowire.EncodeBool(value))
}

type snapshot struct {
	backend.ReadTx
	compacted, latest int64
}

func takeSnapshot(store mvcc.KV, database backend.Backend) snapshot {
	// No compaction begins while this is open.
	read := store.Read(mvcc.ConcurrentReadTxMode, traceutil.TODO())
	defer read.End()
	return snapshot{database.ConcurrentReadTx(), read.FirstRev(), read.Rev()}
}

// Of what has been compacted, only the keys that are live at the revision count, since members delete the
// rest at different times. If none is, etcd counts all that it still has. This counts what it will have in the end.
func (s snapshot) hash(revision int64) (hash uint32, isMalformed bool) {
	var live map[string]mvcc.Revision
	if s.compacted > 0 {
		if live = s.liveAt(revision); len(live) == 0 {
			live = s.liveAt(s.compacted)
		}
	}
	sum := crc32.New(castagnoli)
	sum.Write(schema.Key.Name())
	for at, entry := range s.upTo(revision) {
		written := mvcc.BytesToRev(at)
		isDead := written.Main <= s.compacted && live[string(keyOf(entry))] != written
		if !isDead && !(written.Main == s.compacted && mvcc.IsTombstone(at)) {
			sum.Write(at)
			sum.Write(entry)
			isMalformed = isMalformed || !isWellFormed(at, entry)
		}
	}
	return sum.Sum32(), isMalformed
}

// Whether etcd can have written this entry. Damage that hides a put or a deletion from every read leaves one that it
// cannot: with no key, with a field that it does not have, or under another revision than its own.
func isWellFormed(at, entry []byte) bool {
	var it mvccpb.KeyValue
	return proto.Unmarshal(entry, &it) == nil && len(it.Key) > 0 && len(it.ProtoReflect().GetUnknown()) == 0 &&
		(mvcc.IsTombstone(at) || it.ModRevision == mvcc.BytesToRev(at).Main)
}

// The latest put of each key that exists at the revision.
func (s snapshot) liveAt(revision int64) map[string]mvcc.Revision {
	live := map[string]mvcc.Revision{}
	for at, entry := range s.upTo(revision) {
		if mvcc.IsTombstone(at) {
			delete(live, string(keyOf(entry)))
		} else {
			live[string(keyOf(entry))] = mvcc.BytesToRev(at)
		}
	}
	return live
}

// Every put and deletion in order, each as its revision and its encoded KeyValue.
func (s snapshot) upTo(revision int64) iter.Seq2[[]byte, []byte] {
	return func(yield func(at, entry []byte) bool) {
		for from, step := int64(0), revision/spans+1; from <= revision; from += step {
			revisions, entries := s.between(from, min(from+step, revision+1))
			for nth, at := range revisions {
				if !yield(at, entries[nth]) {
					return
				}
			}
		}
	}
}

// The key is a KeyValue's first field. A damaged entry gives some other key, or none, and so another hash.
func keyOf(entry []byte) []byte {
	key, _ := protowire.ConsumeBytes(entry[min(1, len(entry)):])
	return key
}
