package resolver

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func buildKey(relation txn.RelationID, partition, id int64) txn.Key {
	return txn.NewKey(0, relation).AppendInt(partition).AppendInt(id)
}

func encodeRecord(keys ...txn.KeyAccess) []byte {
	return (&txn.Record{Footprint: txn.Footprint{Keys: keys}}).Encode()
}

func encodeReads(frontier txn.Seal, keys ...txn.KeyAccess) []byte {
	return (&txn.ReadSet{Era: frontier.Era, Frontier: frontier, Reads: txn.Footprint{Keys: keys}}).Encode()
}

func (r *Resolver) validateReads(readSet []byte) bool {
	newerRows, areKnown := r.FindNewerRows(readSet)
	return areKnown && newerRows == nil
}

func newFragment(seal txn.Seal, serial uint64, record, readSet []byte) *Fragment {
	return &Fragment{Verdict: txn.Verdict{Position: txn.NewCrossBorderPosition(seal, txn.ID{Serial: serial})}, Record: record, ReadSet: readSet}
}

// drawFootprint returns one key or span with mode, or an add whose bounds are below maxAmount.
func drawFootprint(random *rand.Rand, mode txn.Mode, maxAmount int64) txn.Footprint {
	key := buildKey(txn.RelationID(1+random.IntN(2)), random.Int64N(4), random.Int64N(3))
	switch choice := random.IntN(40); {
	case choice == 0:
		return txn.Footprint{Spans: []txn.SpanAccess{{Span: txn.NewPrefixSpan(key[:txn.KeyPrefixLength]), Mode: mode}}}
	case choice < 4:
		return txn.Footprint{Spans: []txn.SpanAccess{{Span: txn.NewPrefixSpan(key.PartitionPrefix()), Mode: mode}}}
	case choice < 15:
		return txn.Footprint{Keys: []txn.KeyAccess{{Key: key, Mode: mode}}}
	}
	bound := txn.AddBound{Field: random.IntN(2), Min: -random.Int64N(maxAmount), Max: random.Int64N(maxAmount)}
	return txn.Footprint{Keys: []txn.KeyAccess{{Key: key, Mode: txn.Add, Bounds: []txn.AddBound{bound}}}}
}

func getOnlySpan(footprint txn.Footprint) txn.Span {
	if len(footprint.Spans) > 0 {
		return footprint.Spans[0].Span
	}
	return txn.Span{Start: footprint.Keys[0].Key, End: footprint.Keys[0].Key.GetSuccessor()}
}

// hasConflict is the exact rule, for the footprints of drawFootprint.
func hasConflict(read txn.Footprint, writes []txn.Footprint) bool {
	var sum txn.AddBound
	return slices.ContainsFunc(writes, func(write txn.Footprint) bool {
		if !getOnlySpan(read).Overlaps(getOnlySpan(write)) {
			return false
		}
		if len(read.Keys) == 0 || len(write.Keys) == 0 || read.Keys[0].Mode != txn.Add || write.Keys[0].Mode != txn.Add {
			return true
		}
		slack, bound := read.Keys[0].Bounds[0], write.Keys[0].Bounds[0]
		sum.Min, sum.Max = sum.Min+bound.Min, sum.Max+bound.Max
		return slack.Field != bound.Field || sum.Min < slack.Min || sum.Max > slack.Max
	})
}

func TestValidationNeverMissesAConflict(t *testing.T) {
	for historyBytes, minAcceptedShare := range map[int]float64{64: 0.5, DefaultHistoryBytes: 0.9} {
		random, r := rand.New(rand.NewPCG(1, 0)), New(txn.Seal{}, txn.Seal{}, historyBytes)
		const batchCount, maxFragmentLead = 5000, 10
		writesByBatch := make([][]txn.Footprint, batchCount+maxFragmentLead)
		validCount, acceptedCount := 0.0, 0.0
		for batch := 1; batch < batchCount; batch++ {
			fragment, position := drawFootprint(random, txn.Write, 10), batch+random.IntN(maxFragmentLead)
			r.AddFragment(newFragment(txn.Seal{Time: txn.Time(2*position - 1)}, uint64(batch), (&txn.Record{Footprint: fragment}).Encode(), nil))
			writesByBatch[position] = append(writesByBatch[position], fragment)
			r.StartBatch(txn.Seal{Time: txn.Time(2 * batch)})
			for range random.IntN(4) {
				seen := max(batch-1-random.IntN([]int{4, 200}[random.IntN(2)]), 0)
				readSet := txn.ReadSet{Frontier: txn.Seal{Time: txn.Time(2 * seen)}, Reads: drawFootprint(random, txn.Read, 30)}
				isValid := !hasConflict(readSet.Reads, slices.Concat(writesByBatch[seen+1:batch+1]...))
				if r.validateReads(readSet.Encode()) {
					require.True(t, isValid, "batch %d accepts %+v", batch, readSet)
					acceptedCount++
				}
				if isValid {
					validCount++
				}
				write := drawFootprint(random, txn.Write, 10)
				r.RecordWrites((&txn.Record{Footprint: write}).Encode())
				writesByBatch[batch] = append(writesByBatch[batch], write)
			}
		}
		require.Greater(t, acceptedCount/validCount, minAcceptedShare, "historyBytes %d", historyBytes)
	}
}

func TestForgottenWritesCountAsConflicts(t *testing.T) {
	read := txn.KeyAccess{Key: buildKey(1, 1, 1), Mode: txn.Add, Bounds: []txn.AddBound{{Min: -10, Max: 10}}}
	write := txn.KeyAccess{Key: read.Key, Mode: txn.Write}
	buildAdd := func(key txn.Key, amount int64) txn.KeyAccess {
		return txn.KeyAccess{Key: key, Mode: txn.Add, Bounds: []txn.AddBound{{Max: amount}}}
	}
	startBatches := func(r *Resolver, count int) {
		for range count {
			r.StartBatch(txn.Seal{Time: r.getSeal().Time + 1})
		}
	}
	for name, change := range map[string]func(*Resolver){
		"new era":          func(r *Resolver) { r.StartBatch(txn.Seal{Era: 1, Time: 3}) },
		"old frontier":     func(r *Resolver) { startBatches(r, maxSealCount) },
		"malformed record": func(r *Resolver) { r.RecordWrites([]byte{1}) },
		"large record": func(r *Resolver) {
			r.RecordWrites(encodeRecord(slices.Repeat([]txn.KeyAccess{write}, maxExactKeyCount+1)...))
		},
		"large fragment": func(r *Resolver) {
			r.AddFragment(newFragment(txn.Seal{Time: 3}, 1, bytes.Repeat([]byte{0}, maxFragmentBytes+1), nil))
		},
		"overflowing sum": func(r *Resolver) {
			r.RecordWrites(encodeRecord(buildAdd(read.Key, math.MaxInt64), buildAdd(read.Key, math.MaxInt64), buildAdd(read.Key, 3)))
		},
		"dropped generation": func(r *Resolver) {
			r.RecordWrites(encodeRecord(buildAdd(read.Key, 11)))
			startBatches(r, maxGenerationCount*generationBatchCount)
		},
		"full generation": func(r *Resolver) {
			for id := range int64(maxGenerationKeyCount) {
				r.RecordWrites(encodeRecord(buildAdd(buildKey(2, id, 0), 1)))
			}
			r.RecordWrites(encodeRecord(buildAdd(read.Key, 11)))
		},
		"wrapped batch number": func(r *Resolver) {
			r.RecordWrites(encodeRecord(write))
			r.current = math.MaxUint32
			startBatches(r, 2)
		},
	} {
		frontier := txn.Seal{Time: 1}
		r := New(frontier, txn.Seal{}, DefaultHistoryBytes)
		startBatches(r, 1)
		require.True(t, r.validateReads(encodeReads(frontier, read)), name)
		change(r)
		require.False(t, r.validateReads(encodeReads(frontier, read)), name)
	}
}

func TestFrontierMustLieBetweenFloorAndCurrentBatch(t *testing.T) {
	r := New(txn.Seal{Time: 10}, txn.Seal{Time: 25}, DefaultHistoryBytes)
	for _, sealTime := range []txn.Time{20, 30, 40} {
		r.StartBatch(txn.Seal{Time: sealTime})
	}
	read := txn.KeyAccess{Key: buildKey(1, 1, 1)}
	for frontier, expected := range map[txn.Time]bool{9: false, 10: false, 24: false, 25: true, 39: true, 40: false} {
		require.Equal(t, expected, r.validateReads(encodeReads(txn.Seal{Time: frontier}, read)), frontier)
	}
	// A frontier that stops below a fragment of the old era may have a later time than the new era's seals.
	r.StartBatch(txn.Seal{Era: 1, Time: 50})
	r.StartBatch(txn.Seal{Era: 1, Time: 60})
	require.False(t, r.validateReads((&txn.ReadSet{Era: 1, Frontier: txn.Seal{Time: 55}, Reads: txn.Footprint{Keys: []txn.KeyAccess{read}}}).Encode()))
}

// BenchmarkResolveRecord validates and records transactions that read five random keys, assign three and add to one.
func BenchmarkResolveRecord(b *testing.B) {
	const recordCount, recordsPerBatch, lagBatchCount = 1 << 18, 2500, 3
	random, records, readSets := rand.New(rand.NewPCG(1, 0)), make([][]byte, recordCount), make([][]byte, recordCount)
	for i := range records {
		var reads, writes []txn.KeyAccess
		for relation := range txn.RelationID(5) {
			key := buildKey(relation, random.Int64N(10_000_000), 0)
			reads, writes = append(reads, txn.KeyAccess{Key: key}), append(writes, txn.KeyAccess{Key: key, Mode: txn.Write})
		}
		writes[3].Mode, writes[3].Bounds = txn.Add, []txn.AddBound{{Max: 1}}
		records[i], readSets[i] = encodeRecord(writes[:4]...), encodeReads(txn.Seal{Time: txn.Time(max(i/recordsPerBatch+1-lagBatchCount, 0))}, reads...)
	}
	var r *Resolver
	index, resolvedCount := 0, 0
	for b.Loop() {
		if index == 0 {
			r = New(txn.Seal{}, txn.Seal{}, DefaultHistoryBytes)
		}
		if index%recordsPerBatch == 0 {
			r.StartBatch(txn.Seal{Time: txn.Time(index/recordsPerBatch + 1)})
		}
		if r.validateReads(readSets[index]) {
			resolvedCount++
		}
		r.RecordWrites(records[index])
		index = (index + 1) % recordCount
	}
	b.ReportMetric(100*float64(resolvedCount)/float64(b.N), "%resolved")
}

func TestReadsOutliveAnEraThatChangesNothingOfThem(t *testing.T) {
	defer clusterversion.OverrideActive(clusterversion.Max)()
	fares := txn.NewKey(txn.Global, txn.FirstUserRelationID)
	changedFare, otherFare := slices.Clone(fares).AppendInt(1), slices.Clone(fares).AppendInt(2)
	var changes txn.GlobalChanges
	r, frontier := New(txn.Seal{Time: 10}, txn.Seal{}, DefaultHistoryBytes), txn.Seal{Time: 10}
	r.GetGlobalChanges = func(txn.Era) *txn.GlobalChanges { return &changes }
	isValid := func(era txn.Era, globalReads txn.GlobalBits, key txn.Key) bool {
		readSet := txn.ReadSet{Era: era, UnreadGlobalBits: ^globalReads, Frontier: frontier, Reads: txn.Footprint{Keys: []txn.KeyAccess{{Key: key}}}}
		return r.validateReads(readSet.Encode())
	}
	written, unwritten := buildKey(1, 1, 1), buildKey(1, 2, 1)
	r.StartBatch(txn.Seal{Time: 20})
	r.RecordWrites(encodeRecord(txn.KeyAccess{Key: written, Mode: txn.Write}))
	changes.RecordChange(changedFare, 1)
	r.StartBatch(txn.Seal{Era: 1, Time: 30})

	require.True(t, isValid(0, otherFare.GetKeyBit(), unwritten))
	require.True(t, isValid(1, changedFare.GetKeyBit(), unwritten))
	require.False(t, isValid(0, 0, written), "the write precedes the new era")
	require.False(t, isValid(0, changedFare.GetKeyBit(), unwritten))
	require.False(t, isValid(0, otherFare.GetRelationBit(), unwritten), "a scan covers the changed row")
	require.False(t, isValid(2, 0, unwritten))
	restore := clusterversion.OverrideActive(5)
	require.False(t, r.validateReads((&txn.ReadSet{}).Encode()) || isValid(1, 0, unwritten))
	restore()

	changes.RecordChange(txn.NewKey(txn.Global, 1), 2)
	r.StartBatch(txn.Seal{Era: 2, Time: 40})
	require.False(t, isValid(1, 0, unwritten))
	require.False(t, isValid(2, 0, unwritten), "the frontier precedes the change of the catalog")
}
