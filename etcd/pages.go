package main

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
)

const (
	maxHeadBytes = 32 << 10
	// Between one gathering of the metrics and the next. Each takes megabytes.
	gatherPause = 100 * time.Millisecond
	// Further ones get 503. A check can outlast its connection, so the lobby does not limit them.
	maxHealthChecks = 256
	// The same for requests that wait for the metrics. Their context would not do: one with a body outlasts its caller.
	maxWaiting = 256
)

// Anybody may call here, so nobody may cost the member much.
func pageServer(etcd *etcdserver.EtcdServer) *http.Server {
	metrics, health, pages := http.NewServeMux(), http.NewServeMux(), http.NewServeMux()
	etcdhttp.HandleMetrics(metrics)
	etcdhttp.HandleHealth(etcd.Logger(), health, etcd)
	pages.Handle(etcdhttp.PathMetrics, &sharedPage{source: metrics, waiting: make(chan struct{}, maxWaiting)})
	checks := make(chan struct{}, maxHealthChecks)
	pages.HandleFunc("/", func(answer http.ResponseWriter, request *http.Request) {
		select {
		case checks <- struct{}{}:
			defer func() { <-checks }()
			health.ServeHTTP(answer, request)
		default:
			http.Error(answer, "too many health checks at once", http.StatusServiceUnavailable)
		}
	})
	server := &http.Server{Handler: pages, MaxHeaderBytes: maxHeadBytes}
	server.SetKeepAlivesEnabled(false)
	return server
}

// Gathers the metrics once for all who are waiting. No answer is older than its request.
type sharedPage struct {
	source  http.Handler
	waiting chan struct{}

	lock         sync.Mutex
	began, ended time.Time
	last         *httptest.ResponseRecorder
}

func (p *sharedPage) ServeHTTP(answer http.ResponseWriter, _ *http.Request) {
	select {
	case p.waiting <- struct{}{}:
	default:
		http.Error(answer, "too many wait for the metrics", http.StatusServiceUnavailable)
		return
	}
	page := p.since(time.Now())
	maps.Copy(answer.Header(), page.Header())
	answer.WriteHeader(page.Code)
	answer.Write(page.Body.Bytes())
}

func (p *sharedPage) since(asked time.Time) *httptest.ResponseRecorder {
	defer func() { <-p.waiting }()
	p.lock.Lock()
	defer p.lock.Unlock()
	if p.began.Before(asked) {
		time.Sleep(gatherPause - time.Since(p.ended))
		p.began, p.last = time.Now(), httptest.NewRecorder()
		p.source.ServeHTTP(p.last, httptest.NewRequest(http.MethodGet, etcdhttp.PathMetrics, nil))
		p.ended = time.Now()
	}
	return p.last
}
