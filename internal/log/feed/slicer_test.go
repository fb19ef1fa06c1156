package feed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func generateBatch(random *rand.Rand, nodeCount, recordCount int) (batch txn.Batch, sections [][]byte) {
	drawBuckets := func() (buckets []txn.Bucket) {
		for range random.IntN(4) {
			buckets = append(buckets, txn.Bucket(random.IntN(txn.BucketCount)))
		}
		return buckets
	}
	drawNumber := func() uint64 { return random.Uint64() >> random.IntN(64) }
	for i := range recordCount {
		record := txn.Record{Header: txn.Header{
			ID: txn.ID{Origin: txn.NodeID(random.IntN(nodeCount + 2)), Serial: random.Uint64()}, Buckets: drawBuckets(), Expiry: txn.Time(drawNumber()),
			Homes: txn.HomeSet(drawNumber()), View: txn.ViewNumber(drawNumber()), Position: txn.Position{Era: txn.Era(drawNumber()), Time: txn.Time(drawNumber()), TieBreak: drawNumber()},
		}}
		batch.Entries, sections = append(batch.Entries, txn.Entry{Index: uint32(i), Record: record.Encode()}), append(sections, fmt.Append(nil, "personal-", i))
		if i < 3 {
			batch.Verdicts = append(batch.Verdicts, txn.Verdict{Position: record.Position, Buckets: drawBuckets()})
			batch.RepairedResults = append(batch.RepairedResults, txn.RepairedResult{ID: record.ID})
		}
	}
	return batch, sections
}

func buildResponses(encoded EncodedBatch, nodeIndexes []int) (responses []outgoingResponse) {
	shared := response{batches: []EncodedBatch{encoded}}
	for _, index := range nodeIndexes {
		responses = append(responses, outgoingResponse{response: shared, recipient: txn.NodeID(index + 1)})
	}
	return responses
}

func isInSlice(maps *placement.BucketMaps, node txn.NodeID, header *txn.Header) bool {
	return header.Buckets == nil || header.ID.Origin == node ||
		slices.ContainsFunc(header.Buckets, func(bucket txn.Bucket) bool { return maps.GetZoneMap(node, 0).GetOwner(bucket) == node })
}

func TestSlicerAgreesWithTheTopology(t *testing.T) {
	var locations []placement.Location
	for zone, size := range []int{5, 2, 3} {
		locations = append(locations, slices.Repeat([]placement.Location{{Zone: zone}}, size)...)
	}
	topology, err := placement.NewTopology([]string{"eu"}, 1, locations)
	require.NoError(t, err)
	random, s, maps := rand.New(rand.NewPCG(1, 2)), newSlicer(topology), placement.NewBucketMaps(topology)
	for range 200 {
		batch, sections := generateBatch(random, len(locations), random.IntN(20))
		responses := buildResponses(EncodeBatch(&batch, sections), random.Perm(len(locations))[random.IntN(len(locations)):])
		require.NoError(t, s.replaceBatches(responses))
		for _, outgoing := range responses {
			var expected txn.Batch
			var expectedSections [][]byte
			for i, entry := range batch.Entries {
				header, err := txn.DecodeHeader(entry.Record)
				if require.NoError(t, err); isInSlice(maps, outgoing.recipient, &header) {
					expected.Entries, expectedSections = append(expected.Entries, entry), append(expectedSections, sections[i])
				}
			}
			expected.Verdicts = slices.DeleteFunc(slices.Clone(batch.Verdicts), func(verdict txn.Verdict) bool {
				return !isInSlice(maps, outgoing.recipient, &txn.Header{Buckets: verdict.Buckets})
			})
			expected.RepairedResults = slices.DeleteFunc(slices.Clone(batch.RepairedResults), func(repaired txn.RepairedResult) bool { return repaired.ID.Origin != outgoing.recipient })
			require.Equal(t, []EncodedBatch{EncodeBatch(&expected, expectedSections)}, outgoing.batches)
		}
	}
}

func TestSlicerAllocatesNothingForARecord(t *testing.T) {
	const zoneSize, recordCount = 6, 3000
	random, s := rand.New(rand.NewPCG(1, 2)), newSlicer(placement.NewUniformTopology([]string{"eu"}, 1, zoneSize))
	batch, sections := generateBatch(random, zoneSize, recordCount)
	encoded := EncodeBatch(&batch, sections)
	require.Less(t, testing.AllocsPerRun(5, func() { require.NoError(t, s.replaceBatches(buildResponses(encoded, random.Perm(zoneSize)))) }), 20.0*zoneSize)
}

// A cross-border record and its verdict keep the owners of their own era in a batch that is sealed after a switch (F732).
func TestSliceOfTheOldOwnerHasTheRecordsBelowASwitch(t *testing.T) {
	const oldOwner, newOwner, switchEra = 0, 1, 5
	topology, target := placement.NewUniformTopology([]string{"eu", "us"}, 1, 2), placement.NewModuloOwners(2)
	target[0] = newOwner
	maps := placement.NewBucketMaps(topology).ApplyStep(1, switchEra-1, placement.MapStep{Phase: placement.Copying, Target: target}).
		ApplyStep(1, switchEra, placement.MapStep{Version: 1, Phase: placement.Switched})
	s := newSlicer(topology)
	s.getKnownOwners = func() (*placement.BucketMaps, txn.Era) { return maps, switchEra }
	for era, expectedIndex := range map[txn.Era]int{switchEra - 1: oldOwner, switchEra: newOwner} {
		record := txn.Record{Header: txn.Header{Homes: txn.NewHomeSet(0, 1), View: txn.InitialView, Buckets: []txn.Bucket{0}, Position: txn.Position{Era: era, Time: 1}}}
		encoded := EncodeBatch(&txn.Batch{
			Seal: txn.Seal{Era: switchEra, Time: 2}, Entries: []txn.Entry{{Record: record.Encode()}}, Verdicts: []txn.Verdict{{Position: record.Position, Buckets: record.Buckets}},
		}, nil)
		responses := buildResponses(encoded, []int{oldOwner, newOwner})
		require.NoError(t, s.replaceBatches(responses))
		require.Equal(t, []EncodedBatch{encoded}, responses[expectedIndex].batches, "era %d", era)
	}
}
