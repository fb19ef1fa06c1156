package workload

import (
	"math/rand/v2"
	"slices"
	"time"
)

// selector draws keys with the workload's skew, from the riders and drivers that belong to this driver of the load.
// It is not goroutine-safe.
type selector struct {
	*rand.Rand
	target  *Target
	data    dataset
	regions distribution
	// foreignRegions[i] is the distribution of the regions other than i. It is empty with a single region.
	foreignRegions []distribution
}

func newSelector(target *Target, data dataset, seed, stream uint64) *selector {
	shares := target.computeShares()
	s := &selector{
		Rand:    rand.New(rand.NewPCG(seed, (stream*uint64(len(regionShares))+uint64(target.findDriverRegion()))*maxDriverCount+uint64(target.DriverIndex))),
		target:  target,
		data:    data,
		regions: newDistribution(target.computeDrivenShares()),
	}
	for i := 0; i < len(shares) && len(shares) > 1; i++ {
		others := slices.Clone(shares)
		others[i] = 0
		s.foreignRegions = append(s.foreignRegions, newDistribution(others))
	}
	return s
}

func (s *selector) selectHome() homeDataset { return s.data[s.regions.selectIndex(s.Float64())] }

// selectCounterpart returns another home than home with probability foreignFraction, if there is one, and else home.
func (s *selector) selectCounterpart(home homeDataset, foreignFraction float64) homeDataset {
	if len(s.foreignRegions) == 0 || s.Float64() >= foreignFraction {
		return home
	}
	return s.data[s.foreignRegions[home.index].selectIndex(s.Float64())]
}

// countOwnedIDs returns how many of the IDs 1 to idCount satisfy isOwnedBy.
func (s *selector) countOwnedIDs(idCount int64) int64 {
	return (idCount - int64(s.target.DriverIndex) + int64(s.target.DriverCount) - 1) / int64(s.target.DriverCount)
}

func (s *selector) getOwnedID(index int64) int64 {
	return index*int64(s.target.DriverCount) + int64(s.target.DriverIndex) + 1
}

// selectRider spreads the busy riders over the key space, so that they do not share storage blocks.
func (s *selector) selectRider(home homeDataset) int64 {
	count := s.countOwnedIDs(home.riderCount)
	busyCount := (count + busyRiderStride - 1) / busyRiderStride
	if s.Float64() < busyRiderTrafficFraction {
		return s.getOwnedID(s.Int64N(busyCount) * busyRiderStride)
	}
	index := s.Int64N(count - busyCount)
	return s.getOwnedID(index + index/(busyRiderStride-1) + 1)
}

// selectHotProfileRider draws from the first busy riders, so that profile changes meet trips. Drivers of the load
// divide the hot-profile riders, and have at least one each.
func (s *selector) selectHotProfileRider(home homeDataset) int64 {
	hotCount := max(1, s.countOwnedIDs(hotProfileRidersPerRegion))
	stride := min(busyRiderStride, max(1, s.countOwnedIDs(home.riderCount)/hotCount))
	return s.getOwnedID(s.Int64N(hotCount) * stride)
}

func (s *selector) selectDriver(home homeDataset) int64 {
	return s.getOwnedID(s.Int64N(s.countOwnedIDs(home.countDrivers())))
}

// selectTripDriver is selectDriver for a trip. Each region has its own drivers of the load with Target.DriverRegion, so the
// first foreignFraction of a home's IDs is then divided among the other regions, by their shares of the traffic.
func (s *selector) selectTripDriver(home homeDataset, foreignFraction float64) int64 {
	if s.target.DriverRegion == "" || len(s.data) == 1 {
		return s.selectDriver(home)
	}
	low, high := foreignFraction, 1.0
	if own, bounds := s.target.findDriverRegion(), s.foreignRegions[home.index]; own != home.index {
		if low, high = 0, foreignFraction*bounds[own]; own > 0 {
			low = foreignFraction * bounds[own-1]
		}
	}
	offset, end := int64(low*float64(home.countDrivers())), int64(high*float64(home.countDrivers()))
	if ownedCount := s.countOwnedIDs(end - offset); ownedCount > 0 {
		return offset + s.getOwnedID(s.Int64N(ownedCount))
	}
	// The dataset is too small to divide, so a request may find its driver busy.
	return s.selectDriver(home)
}

func (s *selector) selectCity() int64 { return int64(cityDistribution.selectIndex(s.Float64()) + 1) }

func (s *selector) selectCell(home homeDataset) int64 { return s.selectBetween(1, home.countCells()) }

func (s *selector) selectProduct() string { return products[s.IntN(len(products))] }

func (s *selector) selectBetween(low, high int64) int64 { return low + s.Int64N(high-low+1) }

// getRoundTrip returns 0 within one region.
func (s *selector) getRoundTrip(a, b homeDataset) time.Duration {
	if a.index == b.index {
		return 0
	}
	return s.target.GetRoundTrip(a.name, b.name)
}
