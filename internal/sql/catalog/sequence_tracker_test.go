package catalog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func TestSequenceTrackerVisitsOnlyTheChangedSequences(t *testing.T) {
	store, c := kvtest.NewStore(0), catalog.NewEmpty()
	for i := range 20 {
		name := fmt.Sprint("table", i)
		c = addTable(t, store, c, name, "")
		change := c.NewChange()
		change.PutSequence(&catalog.Sequence{ID: change.AllocateID(), Schema: catalog.PublicSchema, Name: name + "_seq", CounterID: int64(i), OwnerTable: c.FindTable("", name).ID})
		var err error
		c, err = change.Save(store)
		require.NoError(t, err)
	}
	tracker, err := catalog.NewSequenceTracker(workspace.NewBuffer(store))
	require.NoError(t, err)
	rows, sequences := workspace.NewBuffer(store), c.ListSequences()
	checkChange := func(replacedCount int, edit func(*catalog.Change)) {
		previous, change, written := c.ListSequenceEntries(), c.NewChange(), workspace.NewBuffer(rows)
		edit(change)
		c, err = change.Save(written)
		require.NoError(t, err)
		var writes []workspace.Write
		written.VisitWrites(func(write workspace.Write) {
			writes = append(writes, write)
			require.NoError(t, rows.Put(write.Key, write.Row))
		})
		replaced, err := tracker.ApplyWrites(writes)
		require.NoError(t, err)
		require.Len(t, replaced, replacedCount)
		require.Subset(t, previous, replaced)
		require.ElementsMatch(t, c.ListSequenceEntries(), tracker.ListEntries(func(int64) bool { return true }))
		require.Equal(t, c.Version, tracker.Version)
	}
	checkChange(0, func(change *catalog.Change) {
		change.PutRoutine(&catalog.Routine{Schema: catalog.PublicSchema, Name: "f"})
	})
	checkChange(0, func(change *catalog.Change) {
		change.PutSequence(&catalog.Sequence{Schema: catalog.PublicSchema, Name: "added"})
	})
	checkChange(1, func(change *catalog.Change) { change.DropSequence(sequences[0]) })
	checkChange(1, func(change *catalog.Change) {
		restarted := *sequences[1]
		restarted.CounterID = 100
		change.PutSequence(&restarted)
	})
	checkChange(1, func(change *catalog.Change) {
		renamed := c.FindTable("", "table2").Clone()
		renamed.Name = "renamed"
		change.PutTable(renamed)
	})
}
