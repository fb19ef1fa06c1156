package workload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestManyDriversOfferALowRateFromTheStart(t *testing.T) {
	const driverCount, runSeconds = 24, 20
	var regions []Region
	for _, share := range regionShares {
		regions = append(regions, Region{Name: share.name})
	}
	operationCount := 0
	for _, region := range regions {
		for index := range driverCount {
			target := &Target{Regions: regions, DriverRegion: region.Name, DriverIndex: index, DriverCount: driverCount}
			source := operationSource{rate: globalWritesPerSecond * target.computeDriverShare(), phase: target.computeDriverPhase()}
			for slot := 0; source.computeDueSeconds(slot) < runSeconds; slot++ {
				operationCount++
			}
		}
	}
	require.InDelta(t, globalWritesPerSecond*runSeconds, operationCount, 2)
}
