// A member that is sent its leader's database is sent that one's damage too. So it is no second witness, until its
// supervisor has seen every member agree with it.
package main

import (
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// The supervisor's data.rs removes it.
func copyMark(etcd *etcdserver.EtcdServer) string {
	return filepath.Join(etcd.Cfg.MemberDir(), "copied")
}

func isCopy(etcd *etcdserver.EtcdServer) bool {
	_, err := os.Stat(copyMark(etcd))
	return !errors.Is(err, fs.ErrNotExist)
}

// Takes no database before the mark is on the disk.
func markCopies(etcd *etcdserver.EtcdServer, peers http.Handler) http.Handler {
	return http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
		if request.URL.Path == rafthttp.RaftSnapshotPrefix {
			err := keepIfDisputed(etcd)
			if err == nil {
				err = touch(copyMark(etcd))
			}
			if err != nil {
				http.Error(reply, err.Error(), http.StatusInternalServerError)
				return
			}
		}
		peers.ServeHTTP(reply, request)
	})
}

// A database that differs from the leader's may be the only sound one. The names are those of data.rs.
func keepIfDisputed(etcd *etcdserver.EtcdServer) error {
	if _, err := os.Stat(filepath.Join(etcd.Cfg.MemberDir(), "disputed")); err != nil || isCopy(etcd) {
		return nil
	}
	dir := filepath.Dir(filepath.Clean(etcd.Cfg.DataDir))
	kept := filepath.Join(dir, fmt.Sprintf("db.disputed-%d", time.Now().UnixMilli()))
	if err := os.Link(etcd.Cfg.BackendPath(), kept); err != nil {
		log.Printf("cannot keep the disputed database, so the leader's is refused: %v", err)
		return err
	}
	log.Printf("the leader's database takes the place of a disputed one, which is kept as %s", kept)
	return syncFolder(dir)
}

func touch(path string) error {
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(path))
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	defer folder.Close()
	return folder.Sync()
}
