package sql

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/eval"
)

// newUndecidedDatabase returns a database with erasureCount erasures that are undecided for its backup "nightly".
func newUndecidedDatabase(t *testing.T, erasureCount int) *testDatabase {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE riders (id int PRIMARY KEY, name personal.text)")
	d.registerBackup("nightly", "first-id")
	for id := range erasureCount {
		d.mustExecute(fmt.Sprintf("CALL domicile.erase('riders', 'eu', %d)", id))
	}
	for _, key := range d.listKeys(NewPendingErasureSpan(0)) {
		stored, err := d.store.Get(key, 0)
		require.NoError(t, err)
		require.NoError(t, d.store.Put(key, nil))
		erasure := DecodeErasure(stored)
		reach := erasure.DecodeReach()
		reach.undecidedBackupIDs = []string{"first-id"}
		erasure.reach, erasure.AcknowledgedAt = reach.encode(), testNow-1
		require.NoError(t, erasure.putRow(&eval.Context{Store: d.store}, 0, pendingErasureRelation))
	}
	return d
}

func TestUndecidedErasureIgnoresANewBackupOfTheSameName(t *testing.T) {
	d := newUndecidedDatabase(t, 1)
	report := NewPurgeReport(d.listKeys(NewPendingErasureSpan(0)))
	require.Equal(t, "CALL", d.executeInternal(report))
	require.Len(t, d.listKeys(NewPendingErasureSpan(0)), 1)
	d.registerBackup("nightly", "second-id")
	require.Equal(t, "CALL", d.executeInternal(report))
	require.Empty(t, d.listKeys(NewPendingErasureSpan(0)))
}

func TestPurgeReportDecidesErasuresWithoutAScan(t *testing.T) {
	const erasureCount = 5
	d, span := newUndecidedDatabase(t, erasureCount), NewPendingErasureSpan(0)
	for id := range erasureCount - 1 {
		d.mustExecute(fmt.Sprintf("CALL domicile.erase_reused_key('riders', 'eu', %d, 'current')", id))
	}
	report := NewPurgeReport(d.listKeys(span))
	d.isInternal = true
	store, _, err := d.replayRun(d.startTransaction(report.Text, Reconnaissance, report.Arguments[0].FormatText(nil)))
	require.NoError(t, err)
	scanCount := 0
	for _, access := range store.Accesses {
		if bytes.Equal(access.Span.Start, span.Start) {
			scanCount++
		}
	}
	require.Zero(t, scanCount)
	require.Len(t, d.listKeys(span), 1)
}

func TestErasureInARecreatedTableDecidesAnUndecidedOne(t *testing.T) {
	d := newUndecidedDatabase(t, 1)
	d.mustExecute("DROP TABLE riders")
	d.registerBackup("nightly", "first-id")
	d.mustExecute("CREATE TABLE riders (id int PRIMARY KEY, name personal.text)")
	d.mustExecute("CALL domicile.erase_reused_key('riders', 'eu', 0, 'both')")
	require.Equal(t, "CALL", d.executeInternal(NewPurgeReport(d.listKeys(NewPendingErasureSpan(0)))))
	require.Empty(t, d.listKeys(NewPendingErasureSpan(0)))
}
