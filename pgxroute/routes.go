package pgxroute

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// probeTimeout bounds a health check, and a read of the map.
const probeTimeout = 2 * time.Second

// bucketOwner is a row of domicile.bucket_map.
type bucketOwner struct {
	Version       int64
	Zone, Address string
	Buckets       []int
}

// nodePools is the connections to one node. probe has a single one, so that a busy pool fails no health check.
type nodePools struct{ statements, probe *pgxpool.Pool }

// routeTable is immutable.
type routeTable struct {
	poolByBucket [txn.BucketCount]*pgxpool.Pool
	healthyNodes []*nodePools
}

func readBucketOffsets(ctx context.Context, pool *pgxpool.Pool) (map[string]int, error) {
	offsets, home, offset := map[string]int{}, "", 0
	rows, _ := pool.Query(ctx, "SELECT home, bucket_offset FROM domicile.homes") // rows has the error
	_, err := pgx.ForEachRow(rows, []any{&home, &offset}, func() error {
		offsets[home] = offset
		return nil
	})
	return offsets, err
}

// readBucketOwners returns no rows unless the map is newer than knownVersion. They are grouped by zone, starting with
// preferredZone, or with that of the connected node if it is nil.
func readBucketOwners(ctx context.Context, pool *pgxpool.Pool, knownVersion int64, preferredZone *string) ([]bucketOwner, error) {
	rows, _ := pool.Query(ctx, `SELECT version, zone, coalesce(sql_address, ''), buckets FROM domicile.bucket_map WHERE version > $1
		ORDER BY coalesce(zone = $2, is_local_zone) DESC, zone`, knownVersion, preferredZone)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[bucketOwner])
}

// refreshOwners keeps the old map if the node that it asks fails.
func (r *Router) refreshOwners(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	pool, knownVersion := r.defaultPool, r.owners[0].Version
	if nodes := r.routes.Load().healthyNodes; len(nodes) > 0 {
		pool = nodes[rand.IntN(len(nodes))].probe
	}
	if slices.ContainsFunc(r.owners, func(owner bucketOwner) bool { return owner.Address == "" }) {
		knownVersion-- // another node may know the address
	}
	if owners, err := readBucketOwners(ctx, pool, knownVersion, &r.owners[0].Zone); err == nil && len(owners) > 0 {
		r.owners = owners
	}
}

// buildRoutes gives each bucket to its first healthy owner. It probes a node only if that would get a bucket.
func (r *Router) buildRoutes(ctx context.Context) *routeTable {
	routes := &routeTable{}
	isUnrouted := func(bucket int) bool { return routes.poolByBucket[bucket] == nil }
	for remaining := r.owners; len(remaining) > 0; {
		nodeCount := 1
		for nodeCount < len(remaining) && remaining[nodeCount].Zone == remaining[0].Zone {
			nodeCount++
		}
		var probes sync.WaitGroup
		healthyNodes := make([]*nodePools, nodeCount)
		for index, owner := range remaining[:nodeCount] {
			if !slices.ContainsFunc(owner.Buckets, isUnrouted) {
				continue
			}
			if node, err := r.openNode(owner.Address); err == nil {
				probes.Go(func() {
					if node.isHealthy(ctx) {
						healthyNodes[index] = node
					}
				})
			}
		}
		probes.Wait()
		for index, node := range healthyNodes {
			if node != nil {
				routes.addNode(node, remaining[index].Buckets)
			}
		}
		remaining = remaining[nodeCount:]
	}
	return routes
}

func (t *routeTable) addNode(node *nodePools, buckets []int) {
	t.healthyNodes = append(t.healthyNodes, node)
	for _, bucket := range buckets {
		if t.poolByBucket[bucket] == nil {
			t.poolByBucket[bucket] = node.statements
		}
	}
}

// isHealthy reads the catalog, since a node that is catching up answers a ping, and one that is cut off from its region a constant.
func (n *nodePools) isHealthy(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := n.probe.Exec(ctx, "SELECT FROM pg_catalog.pg_database")
	return err == nil
}

// openNode returns the pools for address. They stay open until Close, since a caller may still hold one.
func (r *Router) openNode(address string) (*nodePools, error) {
	if node := r.nodes[address]; node != nil {
		return node, nil
	}
	config, node := r.config.Copy(), &nodePools{}
	err := replaceHosts(&config.ConnConfig.Config, address)
	if err != nil {
		return nil, err
	}
	probeConfig := config.Copy()
	probeConfig.MinConns, probeConfig.MinIdleConns, probeConfig.MaxConns = 0, 0, 1
	if node.probe, err = pgxpool.NewWithConfig(context.Background(), probeConfig); err != nil {
		return nil, err
	}
	if node.statements, err = pgxpool.NewWithConfig(context.Background(), config); err != nil {
		node.probe.Close()
		return nil, err
	}
	r.nodes[address] = node
	return node, nil
}

// replaceHosts makes config connect only to address, with the TLS attempts that its sslmode has for its first host.
func replaceHosts(config *pgconn.Config, address string) error {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return err
	}
	config.Fallbacks = slices.DeleteFunc(config.Fallbacks, func(fallback *pgconn.FallbackConfig) bool {
		return fallback.Host != config.Host || fallback.Port != config.Port
	})
	renameServer := func(tlsConfig *tls.Config) {
		if tlsConfig != nil && tlsConfig.ServerName == config.Host {
			tlsConfig.ServerName = host
		}
	}
	for _, fallback := range config.Fallbacks {
		renameServer(fallback.TLSConfig)
		fallback.Host, fallback.Port = host, uint16(port)
	}
	renameServer(config.TLSConfig)
	config.Host, config.Port = host, uint16(port)
	return nil
}
