package workload

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/domicile-db/domicile/internal/base/txn"
)

var errUnknownOwner = errors.New("no gateway has the sql_address of an owner")

// regionRoutes is one region's bucket map as of the start of a run.
type regionRoutes struct {
	bucketOffset int
	// ownerSets has each distinct list of the gateways that own a bucket, as indexes in Region.GatewayURLs.
	ownerSets        [][]int
	ownerSetByBucket [txn.BucketCount]int
}

func readRegionRoutes(ctx context.Context, target *Target, regionIndex int) (*regionRoutes, error) {
	s, region, gatewayIndexes := newSession(target, regionIndex, 0, ""), target.Regions[regionIndex], map[string]int{}
	defer s.close()
	for index, url := range region.GatewayURLs {
		config, err := pgconn.ParseConfig(url)
		if err != nil {
			return nil, err
		}
		gatewayIndexes[net.JoinHostPort(config.Host, strconv.Itoa(int(config.Port)))] = index
	}
	rows, err := s.query(ctx, `SELECT sql_address, bucket, bucket_offset FROM domicile.bucket_map, unnest(buckets) bucket, domicile.homes
		WHERE home = $1`, region.Name)
	if err != nil {
		return nil, err
	}
	routes, ownersByBucket := &regionRoutes{}, make([][]int, txn.BucketCount)
	for _, row := range rows {
		if index, isGateway := gatewayIndexes[row.getText(0)]; isGateway {
			ownersByBucket[row.getInt(1)], routes.bucketOffset = append(ownersByBucket[row.getInt(1)], index), int(row.getInt(2))
		}
	}
	for bucket, owners := range ownersByBucket {
		if owners == nil {
			return nil, fmt.Errorf("route bucket %d in region %s: %w", bucket, region.Name, errUnknownOwner)
		}
		index := slices.IndexFunc(routes.ownerSets, func(other []int) bool { return slices.Equal(other, owners) })
		if index < 0 {
			index, routes.ownerSets = len(routes.ownerSets), append(routes.ownerSets, owners)
		}
		routes.ownerSetByBucket[bucket] = index
	}
	return routes, nil
}

// selectPool returns the pool that sends op. A local read is routed if its arguments start with its home and an integer.
func (l *eventLoop) selectPool(op *operation) *pool {
	p := l.pools[op.region*int(classCount)+int(op.class)]
	if p.ownerPools == nil || len(op.arguments) < 2 {
		return p
	}
	partitionValue, isInteger := op.arguments[1].(int64)
	if !isInteger {
		return p
	}
	return p.ownerPools[l.routes[op.region].findOwnerSet(partitionValue)]
}

// findOwnerSet returns an index in r.ownerSets.
func (r *regionRoutes) findOwnerSet(partitionValue int64) int {
	return r.ownerSetByBucket[(getPartitionBucket(partitionValue)+r.bucketOffset)%txn.BucketCount]
}
