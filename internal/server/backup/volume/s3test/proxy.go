package s3test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
)

// Fault answers a request instead of a Proxy. server is the S3 server.
type Fault func(w http.ResponseWriter, request *http.Request, server http.Handler)

// Proxy is an HTTP proxy on loopback in front of a Server.
type Proxy struct {
	// Location is that of the bucket, through the proxy.
	Location string
	rule     atomic.Pointer[faultRule]
}

type faultRule struct {
	method, pattern string
	remainingCount  atomic.Int64
	fault           Fault
}

// StartProxy returns a Proxy to the bucket at location, which runs until the end of the test.
func (s *Server) StartProxy(location string) *Proxy {
	target, err := url.Parse(s.endpoint)
	require.NoError(s.t, err)
	p, server := &Proxy{}, httputil.NewSingleHostReverseProxy(target)
	listener := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if rule := p.rule.Load(); rule != nil && strings.Contains(request.Method, rule.method) && strings.Contains(request.RequestURI, rule.pattern) && rule.remainingCount.Add(-1) >= 0 {
			rule.fault(w, request, server)
		} else {
			server.ServeHTTP(w, request)
		}
	}))
	s.t.Cleanup(listener.Close)
	p.Location = strings.Replace(location, s.endpoint, listener.URL, 1)
	return p
}

// SetFault applies fault to the next count requests with method whose URI contains pattern. An empty method matches all.
// It replaces the previous fault.
func (p *Proxy) SetFault(method, pattern string, count int64, fault Fault) {
	rule := &faultRule{method: method, pattern: pattern, fault: fault}
	rule.remainingCount.Store(count)
	p.rule.Store(rule)
}

// ClearFault undoes SetFault.
func (p *Proxy) ClearFault() { p.rule.Store(nil) }

// NewStatusFault returns a Fault that answers with status and a page of its own, without reaching the server.
func NewStatusFault(status int) Fault {
	return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		http.Error(w, "<html><body>proxy</body></html>", status)
	}
}

// DropResponse is a Fault that applies the request, and answers 500.
func DropResponse(w http.ResponseWriter, request *http.Request, server http.Handler) {
	server.ServeHTTP(httptest.NewRecorder(), request)
	w.WriteHeader(http.StatusInternalServerError)
}

// TruncateResponse is a Fault that closes the connection after half of the body.
func TruncateResponse(w http.ResponseWriter, request *http.Request, server http.Handler) {
	response := httptest.NewRecorder()
	server.ServeHTTP(response, request)
	for name, values := range response.Header() {
		w.Header()[name] = values
	}
	w.WriteHeader(response.Code)
	_, _ = w.Write(response.Body.Bytes()[:response.Body.Len()/2]) // the client may be gone
	_ = http.NewResponseController(w).Flush()
	panic(http.ErrAbortHandler)
}

// NewRacingCreationFault returns a Fault for PUT that tests If-None-Match before it writes, without a lock. So each request that
// arrives during another one for its object succeeds.
func NewRacingCreationFault() Fault {
	const writeDuration = time.Second
	var runningPaths sync.Map
	return func(w http.ResponseWriter, request *http.Request, server http.Handler) {
		if _, isConcurrent := runningPaths.LoadOrStore(request.URL.Path, nil); isConcurrent {
			w.Header().Set("ETag", `"concurrent"`)
			return
		}
		time.Sleep(writeDuration)
		runningPaths.Delete(request.URL.Path)
		server.ServeHTTP(w, request)
	}
}

// SetCredentials puts the server's credentials into the environment until the end of the test.
func (s *Server) SetCredentials() {
	s.t.Setenv("AWS_ACCESS_KEY_ID", AccessKeyID)
	s.t.Setenv("AWS_SECRET_ACCESS_KEY", SecretAccessKey)
	s.t.Setenv("AWS_SESSION_TOKEN", "")
}
