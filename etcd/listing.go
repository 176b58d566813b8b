// Lists a whole range of keys as of one revision, by going through the database in its own order. etcd's Range looks
// each key up twice, and decodes and encodes it, which costs many times as much. See journal/starts.md.
//
// A client takes the entries from one member and only their hash from another. The client's `listing.rs` says more.
package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"hash/maphash"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// A page ends with the revision that takes it over so much of the database.
	pageBytes = 1 << 20
	// Each takes about 20 bytes for each key that has changed since the last compaction. Further clients are refused, and read ranges.
	maxListings = 32
	// Those of `Listed` in the client's etcd/listing.rs.
	entriesField, hashField = 2, 1000
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// It goes from the newest revision to the oldest, so a key's first entry is the one that counts. A compaction deletes the
// oldest first, so one that goes on meanwhile never leaves a put without the deletion that followed it.
type listing struct {
	key, end []byte
	revision int64
	// The revisions below `left` are still to come. The next page looks at `width` of them.
	left, width int64
	// Up to this revision, no key has more than one entry.
	settled int64
	// The keys so far above that, by a hash that differs from member to member. So a collision shows as damage does.
	seen map[uint64]struct{}
	seed maphash.Seed
	// Of the entries so far.
	hash uint32
}

func newListing(key, end []byte, revision int64, database backend.Backend) *listing {
	// A compaction's last deletions have been saved by the time that it lets go of this.
	writes := database.BatchTx()
	writes.LockOutsideApply()
	defer writes.Unlock()
	settled, _ := mvcc.UnsafeReadFinishedCompact(writes)
	return &listing{key, end, revision, revision + 1, 1, settled, map[uint64]struct{}{}, maphash.MakeSeed(), 0}
}

// Each page has a snapshot of its own, so that a slow client keeps none open.
func (l *listing) nextPage(history snapshot, found func(entry []byte)) error {
	if history.compacted > l.revision || history.latest < l.revision {
		return errors.New("the member does not have that revision")
	}
	from, end := max(0, l.left-l.width), l.left
	revisions, entries := history.between(from, end)
	scanned := 0
	for nth, at := range slices.Backward(revisions) {
		written := int64(binary.BigEndian.Uint64(at))
		if scanned >= pageBytes && written < l.left {
			l.width = end - l.left
			return nil
		}
		l.left, scanned = written, scanned+len(entries[nth])
		if l.isFirstOf(keyOf(entries[nth]), written) && !mvcc.IsTombstone(at) {
			l.hash = crc32.Update(l.hash, castagnoli, entries[nth])
			found(entries[nth])
		}
	}
	if l.left = from; scanned < pageBytes/2 {
		l.width = min(2*l.width, from)
	}
	return nil
}

func (l *listing) isFirstOf(key []byte, written int64) bool {
	if bytes.Compare(key, l.key) < 0 || bytes.Compare(key, l.end) >= 0 {
		return false
	}
	hash := maphash.Bytes(l.seed, key)
	_, isSeen := l.seen[hash]
	if written > l.settled {
		l.seen[hash] = struct{}{}
	}
	return !isSeen
}

// The puts and deletions of these revisions in order, each as its revision and its encoded KeyValue.
func (s snapshot) between(from, end int64) (revisions, entries [][]byte) {
	bound := func(main int64) []byte { return mvcc.RevToBytes(mvcc.Revision{Main: main}, mvcc.NewRevBytes()) }
	revisions, entries = s.UnsafeRange(schema.Key, bound(from), bound(end), 0)
	kept := 0
	for nth, at := range revisions {
		// Until the next write, etcd's buffer repeats the entries that it has just saved.
		if kept == 0 || bytes.Compare(at, revisions[kept-1]) > 0 {
			revisions[kept], entries[kept] = at, entries[nth]
			kept++
		}
	}
	return revisions[:kept], entries[:kept]
}

func list(etcd *etcdserver.EtcdServer, asked *pb.RangeRequest, stream grpc.ServerStream) error {
	caller, err := etcd.AuthInfoFromCtx(stream.Context())
	if err != nil {
		return err
	}
	if caller == nil && etcd.AuthStore().IsAuthEnabled() {
		return errors.New("the caller has no name")
	}
	if caller != nil {
		if err := etcd.AuthStore().IsRangePermitted(caller, asked.Key, asked.RangeEnd); err != nil {
			return err
		}
	}
	if err := etcd.LinearizableReadNotify(stream.Context()); err != nil {
		return err
	}
	var fields []byte
	found := func(entry []byte) {
		if !asked.CountOnly {
			fields = protowire.AppendBytes(protowire.AppendTag(fields, entriesField, protowire.BytesType), entry)
		}
	}
	database := etcd.Backend()
	for pages := newListing(asked.Key, asked.RangeEnd, asked.Revision, database); pages.left > 0; fields = fields[:0] {
		if isCopy(etcd) || etcd.Backend() != database {
			return errors.New("the member's database is a copy of another's")
		}
		history := takeSnapshot(etcd.KV(), database)
		err := pages.nextPage(history, found)
		history.RUnlock()
		if err != nil {
			return err
		}
		page := &pb.RangeResponse{More: pages.left > 0}
		page.ProtoReflect().SetUnknown(appendNumber(fields, hashField, uint64(pages.hash)))
		if err := stream.SendMsg(page); err != nil {
			return err
		}
	}
	return nil
}

func serveListings(server *grpc.Server, etcd *etcdserver.EtcdServer) {
	running := make(chan struct{}, maxListings)
	answer := func(_ any, stream grpc.ServerStream) error {
		asked := &pb.RangeRequest{}
		if err := stream.RecvMsg(asked); err != nil {
			return err
		}
		select {
		case running <- struct{}{}:
			defer func() { <-running }()
			return list(etcd, asked, stream)
		default:
			return errors.New("too many listings at once")
		}
	}
	streams := []grpc.StreamDesc{{StreamName: "List", Handler: answer, ServerStreams: true}}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "meshgate.Listing", Streams: streams}, nil)
}
