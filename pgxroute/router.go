// Package pgxroute picks, for a partition, a pgxpool.Pool of the Domicile node that stores it. That saves a round trip between
// nodes. Every node serves every statement, so an outdated map or a wrong partition value costs only that round trip.
package pgxroute

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
)

// The nodes' health is checked at each probeInterval. The map, which costs its node more, is read at each probesPerMapRead-th check.
const probeInterval, probesPerMapRead = time.Second, 10

// Router holds one pool for each node that it uses. Its methods are goroutine-safe.
type Router struct {
	config      *pgxpool.Config
	defaultPool *pgxpool.Pool
	routes      atomic.Pointer[routeTable]
	// nodes is keyed by address. After New, only refreshPeriodically uses it and owners, until hasStopped is closed.
	nodes         map[string]*nodePools
	owners        []bucketOwner
	bucketOffsets map[string]int
	cancelRefresh context.CancelFunc
	hasStopped    chan struct{}
}

// New reads the bucket map through the hosts of config, which must all be in one region. Each node's pool gets a copy of config
// with that node's address. The Router prefers the zone of the host that answers first.
func New(ctx context.Context, config *pgxpool.Config) (*Router, error) {
	defaultPool, err := pgxpool.NewWithConfig(ctx, config.Copy())
	if err != nil {
		return nil, err
	}
	r := &Router{config: config.Copy(), defaultPool: defaultPool, nodes: map[string]*nodePools{}, hasStopped: make(chan struct{})}
	if r.bucketOffsets, err = readBucketOffsets(ctx, defaultPool); err == nil {
		r.owners, err = readBucketOwners(ctx, defaultPool, -1, nil)
	}
	if err != nil {
		defaultPool.Close()
		return nil, fmt.Errorf("pgxroute: read the bucket map: %w", err)
	}
	r.routes.Store(r.buildRoutes(ctx))
	refreshContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	r.cancelRefresh = cancel
	go r.refreshPeriodically(refreshContext)
	return r, nil
}

// SelectPool returns the pool of a node that stores the rows of home whose first key column after the home has partitionValue.
// That is an integer, a string for text, a []byte for bytea, or a [16]byte for uuid. For any other type, an unknown home, or a
// partition without a reachable node, it returns GetDefaultPool. Call it for each statement or transaction.
func (r *Router) SelectPool(home string, partitionValue any) *pgxpool.Pool {
	if offset, isKnown := r.bucketOffsets[home]; isKnown {
		if bucket, isSupported := computeBucket(offset, partitionValue); isSupported {
			if pool := r.routes.Load().poolByBucket[bucket]; pool != nil {
				return pool
			}
		}
	}
	return r.defaultPool
}

// GetDefaultPool returns the pool of the hosts that New was given.
func (r *Router) GetDefaultPool() *pgxpool.Pool { return r.defaultPool }

// Close closes all pools, and so waits until their connections have been released.
func (r *Router) Close() {
	r.cancelRefresh()
	<-r.hasStopped
	for _, node := range r.nodes {
		node.statements.Close()
		node.probe.Close()
	}
	r.defaultPool.Close()
}

func (r *Router) refreshPeriodically(ctx context.Context) {
	defer close(r.hasStopped)
	for probeCount := 1; ; probeCount++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(probeInterval):
			if probeCount%probesPerMapRead == 0 {
				r.refreshOwners(ctx)
			}
			r.routes.Store(r.buildRoutes(ctx))
		}
	}
}
