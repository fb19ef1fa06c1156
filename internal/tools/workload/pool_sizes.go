package workload

import (
	"context"
	"math"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxPoolGrowth is the ratio of a pool's largest size to its first. Beyond it, operations queue in the generator.
	maxPoolGrowth = 16
	// minPoolSize covers bursts at low rates.
	minPoolSize             = 3
	reservedDescriptorCount = 256
)

// readConnectionLimit returns how many connections this driver may have in all.
func (r *runner) readConnectionLimit(ctx context.Context) (int, error) {
	switch {
	case r.options.MaxConnections > 0:
		return r.options.MaxConnections, nil
	case r.target.IsPostgres:
		return readPostgresConnectionLimit(ctx, r.target)
	}
	var descriptors unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors)
	return int(min(descriptors.Cur, math.MaxInt32)) - reservedDescriptorCount, err
}

// readPostgresConnectionLimit returns this driver's share of max_connections, less a reserve for other clients.
func readPostgresConnectionLimit(ctx context.Context, target *Target) (int, error) {
	s := newSession(target, 0, 0, "")
	defer s.close()
	rows, err := s.query(ctx, "SELECT current_setting('max_connections')")
	if err != nil {
		return 0, err
	}
	limit, err := strconv.Atoi(rows[0].getText(0))
	return max(1, int(float64(limit-10)*target.computeDriverShare())), err
}

// computePoolLatencies returns the latency for which the pools of each class are first sized, by Little's law.
func (r *runner) computePoolLatencies() [classCount]time.Duration {
	var longestRoundTrip time.Duration
	for i, a := range r.target.Regions {
		for _, b := range r.target.Regions[:i] {
			longestRoundTrip = max(longestRoundTrip, r.target.GetRoundTrip(a.Name, b.Name))
		}
	}
	latencies := [classCount]time.Duration{
		classLocal:       3 * classLocal.getLatencyLimit(0),
		classCrossBorder: 3 * classCrossBorder.getLatencyLimit(longestRoundTrip),
		classGlobalWrite: 4 * time.Second,
		classErasure:     time.Second,
		classLocalRead:   3 * classLocalRead.getLatencyLimit(0),
		classForeignRead: classForeignRead.getLatencyLimit(longestRoundTrip),
	}
	if r.traffic.isLocalBehindCrossBorder {
		latencies[classLocal] = max(latencies[classLocal], classCrossBorder.getLatencyLimit(longestRoundTrip))
		latencies[classLocalRead] = max(latencies[classLocalRead], longestRoundTrip)
	}
	return latencies
}

// createPools gives l its share of the pools, which together never exceed connectionLimit unless each has one connection.
func (l *eventLoop) createPools(connectionLimit int) {
	latencies := l.computePoolLatencies()
	var totalSize, usedCount int
	newPool := func(regionIndex int, c class, gatewayIndexes []int, rate float64) *pool {
		p := &pool{loop: l, regionIndex: regionIndex, class: c, gatewayIndexes: gatewayIndexes, growthCounts: make([]int, len(gatewayIndexes))}
		if len(l.traffic.statements[c]) == 0 || !l.target.isDriven(regionIndex) && rate == 0 {
			return p
		}
		if p.size = minPoolSize; l.target.isDriven(regionIndex) {
			p.size = max(p.size, len(gatewayIndexes))
		}
		p.size += int(math.Ceil(rate * latencies[c].Seconds() / float64(l.loopCount)))
		p.regularCount = p.size
		p.size += int(math.Ceil(rate * 3 * l.options.NetworkAllowance.Seconds() / float64(l.loopCount)))
		totalSize, usedCount = totalSize+p.size, usedCount+1
		return p
	}
	var allOwnerPools []*pool
	for i, region := range l.target.Regions {
		allGateways := make([]int, len(region.GatewayURLs))
		for index := range allGateways {
			allGateways[index] = index
		}
		for c := range classCount {
			rate, ownerPools := l.traffic.rates[i][c], []*pool(nil)
			if routes := l.routes[i]; routes != nil && c == classLocalRead {
				for _, owners := range routes.ownerSets {
					ownerPools = append(ownerPools, newPool(i, c, owners, rate/float64(len(routes.ownerSets))))
				}
				rate, allOwnerPools = 0, append(allOwnerPools, ownerPools...)
			}
			p := newPool(i, c, allGateways, rate)
			p.ownerPools, l.pools = ownerPools, append(l.pools, p)
		}
	}
	l.pools = append(l.pools, allOwnerPools...)
	for _, p := range l.pools {
		p.maxSize = min(maxPoolGrowth*p.size, 1+p.size*max(0, connectionLimit/l.loopCount-usedCount)/totalSize)
		p.size = min(p.size, p.maxSize)
	}
}
