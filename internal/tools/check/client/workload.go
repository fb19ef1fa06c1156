// Package client runs the fault test's workloads through the PostgreSQL protocol, and records a history.
package client

import (
	"context"
	_ "embed" // for the schema
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

var (
	//go:embed schema.sql
	schemaSQL string
	//go:embed routines.sql
	routinesSQL string
)

// formatRoutines returns the routines' DDL. Versions differ only in the result of get_version.
func formatRoutines(version int64) string {
	return strings.ReplaceAll(routinesSQL, "{version}", strconv.FormatInt(version, 10))
}

// Gateway is a node as a client sees it.
type Gateway struct{ Name, Region, URL string }

// Config configures a Workload.
type Config struct {
	Gateways []Gateway
	Seed     uint64
	// MaxFaultDuration is the longest time for which a gateway may be paused or cut off.
	MaxFaultDuration time.Duration
	// PostgresIsolation, if set, says that the gateways are one stock PostgreSQL database, and names the
	// isolation level. Only the list workload then runs, without tokens and read modes.
	PostgresIsolation string
	// DropsSessionTokens plants a defect: a session's next gateway does not get its token.
	DropsSessionTokens bool
}

// Workload is the clients of one run.
type Workload struct {
	config    Config
	regions   []string
	gateways  map[string][]Gateway // by region
	startedAt time.Time
	lastID    atomic.Int64
	// appendCounts holds the number of appends that were sent to each home. It moves the active lists on.
	appendCounts map[string]*atomic.Int64
	// setupToken covers the schema and the opening rows.
	setupToken string
	// finalToken covers the deferred calls, once they have all run.
	finalToken string
	feeds      []*feed
	isStopping atomic.Bool
	clients    sync.WaitGroup

	mutex   sync.Mutex
	history history.History
}

// New returns a workload that has not connected yet.
func New(config Config) *Workload {
	w := &Workload{
		config: config, gateways: map[string][]Gateway{}, startedAt: time.Now(),
		appendCounts: map[string]*atomic.Int64{history.GlobalHome: {}, history.WorldHome: {}},
	}
	for _, gateway := range config.Gateways {
		if w.gateways[gateway.Region] == nil {
			w.regions, w.appendCounts[gateway.Region] = append(w.regions, gateway.Region), new(atomic.Int64)
		}
		w.gateways[gateway.Region] = append(w.gateways[gateway.Region], gateway)
	}
	return w
}

// ReadClock returns the time on the history's clock.
func (w *Workload) ReadClock() time.Duration { return time.Since(w.startedAt) }

func (w *Workload) isPostgres() bool { return w.config.PostgresIsolation != "" }

// allocateID returns a positive number that no other call returns.
func (w *Workload) allocateID() int64 { return w.lastID.Add(1) }

func (w *Workload) addOperation(o *history.Operation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	o.Index = len(w.history.Operations)
	w.history.Operations = append(w.history.Operations, o)
}

// CountOperations returns the number of operations that have ended.
func (w *Workload) CountOperations() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.history.Operations)
}

// Start starts the clients. Setup must have succeeded.
func (w *Workload) Start(ctx context.Context) {
	clientCount := uint64(0)
	start := func(c client, runOnce func(*client, context.Context)) {
		clientCount++
		c.Workload, c.random = w, rand.New(rand.NewPCG(w.config.Seed, clientCount))
		w.clients.Go(func() { c.run(ctx, runOnce) })
	}
	for _, region := range w.regions {
		// A local client never waits for another region, so it keeps up the load during a cut.
		local, mixed := client{region: region}, client{region: region, foreignPercent: 50}
		roaming := client{region: region, foreignPercent: 30, changesRegion: true}
		for _, c := range []client{local, local, mixed, mixed, roaming} {
			start(c, (*client).runListTransaction)
		}
		if w.isPostgres() {
			continue
		}
		start(mixed, (*client).runListRead)
		start(mixed, (*client).runEraRead)
		start(roaming, (*client).runGlobalListTransaction)
		start(mixed, (*client).runIdempotentAppend)
		start(mixed, (*client).runDeferredAppend)
		for _, c := range []client{local, mixed, roaming} {
			start(c, (*client).runBankOperation)
		}
		start(mixed, (*client).runItemOperation)
		start(mixed, (*client).drawSequenceValue)
		for _, c := range []client{local, local, mixed} {
			start(c, (*client).runSecretOperation)
		}
	}
	if !w.isPostgres() {
		start(client{region: w.regions[0], foreignPercent: 50, changesRegion: true}, (*client).runDDL)
	}
	for i, f := range w.feeds {
		go func() {
			f.result <- w.consumeFeed(ctx, f, rand.New(rand.NewPCG(w.config.Seed, clientCount+1+uint64(i))))
		}()
	}
}

// Stop waits for the operations in progress, and returns the history.
func (w *Workload) Stop() *history.History {
	w.isStopping.Store(true)
	w.clients.Wait()
	return &w.history
}
