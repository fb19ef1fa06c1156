package shard

import (
	"math"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// The homes divide the row cache in proportion to what they have recently inserted. So a row stays for about as long
// in each version log, as it would in a shared one, and a single busy home can use nearly all the memory. Only the region's own
// home, which serves nearly all reads, keeps what it has inserted up to a third of the cache.

// evenShareDivisor sets the fraction of the cache that is divided evenly, for the hot rows of homes that insert nothing.
const evenShareDivisor = 16

// ownShareDivisor sets the fraction of the cache of which other homes take nothing from the region's own.
const ownShareDivisor = 3

// cacheShare is one home's part of the row cache.
type cacheShare struct {
	// countedBytes is homeSummary.insertedBytes at the last Tick, and growthBytes its increase since the one before.
	countedBytes, growthBytes int
	// demandBytes is the sum of growthBytes, which decays while the sum over all homes exceeds the cache.
	demandBytes   float64
	capacityBytes int
}

// YieldCache shrinks the row cache by sessionBytes, which the node's gateway holds, and by the exchanged inputs.
func (e *Engine) YieldCache(sessionBytes int) {
	const minCacheFraction = 4
	heldBytes, retainedBytes := e.largeInputs.measureBelow(txn.Position{Era: math.MaxUint32})
	retainedBytes += e.largeInputs.getLaggingBytes()
	e.cacheCapacityBytes = max(e.CacheBytes-sessionBytes-heldBytes-retainedBytes, e.CacheBytes/minCacheFraction)
}

// divideCache sets the capacityBytes of each home.
func (e *Engine) divideCache() {
	totalDemandBytes := 0.0
	for home := range e.links {
		link := &e.links[home]
		link.countedBytes, link.growthBytes = link.summary.insertedBytes, max(link.summary.insertedBytes-link.countedBytes, 0)
		link.demandBytes += float64(link.growthBytes)
		totalDemandBytes += link.demandBytes
	}
	dividedBytes := float64(e.cacheCapacityBytes - e.cacheCapacityBytes/evenShareDivisor)
	reservedBytes := min(e.links[e.region].demandBytes, float64(e.cacheCapacityBytes/ownShareDivisor))
	decay := min(dividedBytes/max(totalDemandBytes, 1), 1)
	ownBytes := e.links[e.region].demandBytes
	if decay*ownBytes < reservedBytes {
		decay = (dividedBytes - reservedBytes) / (totalDemandBytes - ownBytes)
	}
	evenShareBytes := (e.cacheCapacityBytes - int(min(totalDemandBytes, dividedBytes))) / len(e.links)
	for home := range e.links {
		link := &e.links[home]
		if link.demandBytes *= decay; txn.Home(home) == e.region {
			link.demandBytes = max(link.demandBytes, reservedBytes)
		}
		link.capacityBytes = int(link.demandBytes) + evenShareBytes
	}
}
