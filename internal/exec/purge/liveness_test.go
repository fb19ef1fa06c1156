package purge

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// In twoNodeZones, nodes 1, 3 and 5 own the even buckets.
var (
	twoNodeZones    = placement.NewUniformTopology([]string{"eu"}, 1, 2)
	loggedReference = txn.Reference{Owner: txn.ID{Origin: 1, Serial: 1}}
)

// isScrubbed reports whether a scrub at time 100 empties loggedReference in a record of buckets at time 10.
func isScrubbed(t *testing.T, mark OwnerMarker, buckets ...txn.Bucket) bool {
	return isScrubbedWithMap(t, newInitialMapGetter(twoNodeZones), 0, mark, buckets...)
}

func newInitialMapGetter(topology *placement.Topology) func() *placement.ZoneMap {
	zone := placement.NewBucketMaps(topology).GetZoneMap(1, 0)
	return func() *placement.ZoneMap { return zone }
}

// isScrubbedWithMap is isScrubbed for a scrub in era. The record is in era 0.
func isScrubbedWithMap(t *testing.T, getZoneMap func() *placement.ZoneMap, era txn.Era, mark OwnerMarker, buckets ...txn.Bucket) bool {
	header := txn.Header{ID: loggedReference.Owner, Position: txn.Position{Time: 10}, Buckets: buckets}
	section := personal.Values{}.Append(loggedReference, []byte("value"))
	scrubber := LogScrubber{GetZoneMap: getZoneMap, ScrubSections: func(_ txn.Seal, scrub func(*txn.Header, []byte) []byte) error {
		section = scrub(&header, section)
		return nil
	}}
	_, err := scrubber.RemoveDeadValues(txn.Seal{Era: era, Time: 100}, mark)
	require.NoError(t, err)
	value, _ := section.Find(loggedReference)
	return len(value) == 0
}

func TestWriteHistoryProvesAValueDeadOnlyIfItIsComplete(t *testing.T) {
	// Report number n covers the times up to 10*n.
	newReport := func(number uint64, id int64, written row.Row) WriteReport {
		end := txn.Time(10 * number)
		report := WriteReport{Number: number, Floor: txn.Seal{Time: end - 10}, ExecutedThrough: txn.Seal{Time: end}}
		report.AddWrite(txn.NewKey(0, 1).AppendInt(id), txn.Position{Time: end}, written)
		return report
	}
	holder := row.Row(nil).AppendReference(loggedReference)
	insertion, erasure, duplication := newReport(1, 1, holder), newReport(2, 1, nil), newReport(2, 2, holder)
	restarted, pending, late := erasure, erasure, newReport(11, 1, nil)
	restarted.StartedAt, pending.ExecutedThrough.Time, late.Number = 1, 15, 2
	pendingElsewhere, pendingHere, pendingEverywhere := pending, pending, pending
	pendingElsewhere.Frontier.Time, pendingHere.Frontier.Time, pendingEverywhere.Frontier.Time = 20, 20, 20
	bucket := txn.NewKey(0, 1).AppendInt(1).GetBucket()
	pendingElsewhere.PendingBuckets.AddBuckets([]txn.Bucket{bucket ^ 1})
	pendingHere.PendingBuckets.AddBuckets([]txn.Bucket{bucket, 0})
	pendingEverywhere.PendingBuckets.AddBuckets(nil)
	for name, test := range map[string]struct {
		reports    []WriteReport
		buckets    []txn.Bucket
		maxBytes   int
		isScrubbed bool
	}{
		"erased":                    {reports: []WriteReport{insertion, erasure}, isScrubbed: true},
		"both holders erased":       {reports: []WriteReport{insertion, duplication, newReport(3, 1, nil), newReport(4, 2, nil)}, isScrubbed: true},
		"live":                      {reports: []WriteReport{insertion}},
		"second holder":             {reports: []WriteReport{insertion, duplication, newReport(3, 1, nil)}},
		"lost report":               {reports: []WriteReport{insertion, newReport(3, 1, nil)}},
		"restarted owner":           {reports: []WriteReport{insertion, restarted}},
		"pending transaction":       {reports: []WriteReport{insertion, pending}},
		"pending in another bucket": {reports: []WriteReport{insertion, pendingElsewhere}, isScrubbed: true},
		"pending in the bucket":     {reports: []WriteReport{insertion, pendingHere}},
		"pending in all buckets":    {reports: []WriteReport{insertion, pendingEverywhere}},
		"erasure above own log":     {reports: []WriteReport{insertion, late}},
		"owner without reports":     {reports: []WriteReport{insertion, erasure}, buckets: []txn.Bucket{0}},
		"insertion over maxBytes":   {reports: []WriteReport{insertion, newReport(2, 2, nil)}, maxBytes: 2 * insertion.measureBytes()},
	} {
		history := NewWriteHistory(1, twoNodeZones, cmp.Or(test.maxBytes, 1<<20))
		file := WriteHistoryFile{History: history, FS: vfs.NewMem(), Path: "reports"}
		for _, report := range test.reports {
			require.NoError(t, history.Receive(message.Message{From: 2, Public: report.Encode()}))
			require.NoError(t, file.SaveReports())
		}
		file.History = NewWriteHistory(1, twoNodeZones, cmp.Or(test.maxBytes, 1<<20))
		require.NoError(t, file.LoadReports())
		require.Equal(t, test.isScrubbed, isScrubbed(t, file.History.MarkReferences, append(test.buckets, 1)...), "%s, after a restart", name)
		require.Equal(t, test.isScrubbed, isScrubbed(t, history.MarkReferences, append(test.buckets, 1)...), name)
	}
}

func TestEvidenceFromAnotherOwnershipProvesNoValueDead(t *testing.T) {
	// Node 1 gets bucket 1 in era 2.
	moved := placement.NewBucketMaps(twoNodeZones).ApplyStep(1, 1, placement.MapStep{Phase: placement.Copying, Target: placement.NewModuloOwners(1)}).
		ApplyStep(1, 2, placement.MapStep{Version: 1, Phase: placement.Switched})
	getZoneMap := func() *placement.ZoneMap { return moved.GetZoneMap(1, 2) }
	newCheckpointMarker := func(era txn.Era) OwnerMarker {
		return func(txn.NodeID, txn.Seal, ReferenceSet) SealRange {
			return SealRange{Through: txn.Seal{Era: era, Time: 50}}
		}
	}
	require.True(t, isScrubbedWithMap(t, getZoneMap, 2, newCheckpointMarker(2), 1))
	require.False(t, isScrubbedWithMap(t, getZoneMap, 2, newCheckpointMarker(1), 1), "checkpoint before the switch")

	history, report := NewWriteHistory(1, twoNodeZones, 1<<20), WriteReport{ExecutedThrough: txn.Seal{Era: 2, Time: 100}}
	require.NoError(t, history.Receive(message.Message{From: 1, Public: report.Encode()}))
	require.False(t, isScrubbedWithMap(t, getZoneMap, 2, history.MarkReferences, 1), "writes of the new owner")

	var frontierEra txn.Era
	require.False(t, isScrubbedWithMap(t, func() *placement.ZoneMap { return moved.GetZoneMap(1, frontierEra) }, 0, func(_ txn.NodeID, seal txn.Seal, _ ReferenceSet) SealRange {
		frontierEra = 2
		return SealRange{Through: seal}
	}, 1), "switch during the scrub")
}

func TestCheckpointOfAnyReplicaProvesAValueDead(t *testing.T) {
	// Node 2 is silent, node 4 refuses, and node 6 has the checkpoint.
	for name, test := range map[string]struct {
		checkpointTime     txn.Time
		isLive, isScrubbed bool
	}{
		"dead":                     {checkpointTime: 20, isScrubbed: true},
		"live":                     {checkpointTime: 20, isLive: true},
		"checkpoint before record": {checkpointTime: 9},
		"no checkpoint":            {},
	} {
		var nodes [7]*CheckpointQueries
		for _, self := range twoNodeZones.ListRegionNodes(0) {
			nodes[self] = NewCheckpointQueries(QueryConfig{
				Topology: twoNodeZones, Timeout: time.Hour, IsSilent: func(node txn.NodeID) bool { return node == 2 },
				ReadFrontier: func() txn.Seal { return txn.Seal{Time: 100} },
				Send: func(m message.Message) {
					m.From = self
					assert.NoError(t, nodes[m.To].Receive(m))
				},
				ScanCheckpoint: func(_ context.Context, _ txn.NodeID, _ txn.Seal, visit func(txn.Reference)) txn.Seal {
					if self != 6 {
						return txn.Seal{}
					}
					if test.isLive {
						visit(loggedReference)
					}
					return txn.Seal{Time: test.checkpointTime}
				},
			})
			go func() { _ = nodes[self].AnswerQueries(t.Context()) }()
		}
		mark := func(owner txn.NodeID, seal txn.Seal, dead ReferenceSet) SealRange {
			return nodes[1].MarkReferences(t.Context(), owner, seal, dead)
		}
		require.Equal(t, test.isScrubbed, isScrubbed(t, mark, 1), name)
		require.False(t, isScrubbed(t, mark), "%s: the record has all buckets", name)
	}
}

func TestReturningNodeServesOnceItHasScrubbedItsLogs(t *testing.T) {
	old := txn.Seal{Time: startTime.Add(-time.Hour)}
	n := newTestNode(t, LocalState{Checkpoint: Point{Through: old}, OldestSegment: 5, NewestSegment: 6, IsCaughtUp: true, LogsScrubbedThrough: old.Time})
	for range 5 {
		n.frontier.Time, n.state.Checkpoint.Through.Time = n.now, n.now
		n.runRound()
		require.True(t, n.mustPurgeFirst())
	}
	n.state.LogsScrubbedThrough = n.now
	n.runRound()
	require.False(t, n.mustPurgeFirst())
}
