package sim

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// openChangeLog gives n a change log in real files, which records every home from the era of the first DDL. Its goroutine has no
// effect on the schedule. Without Options.ChangeLogDirectory it does nothing.
func (n *node) openChangeLog() {
	s := n.simulation
	if s.options.ChangeLogDirectory == "" || n.changes != nil {
		return
	}
	directory, err := os.MkdirTemp(s.options.ChangeLogDirectory, "")
	n.check(err)
	n.changes = changelog.NewStore(changelog.Config{
		Directory: directory, MaxBytes: math.MaxInt64, Logger: slog.New(slog.DiscardHandler),
		Select: func(source workspace.Source) (selection changelog.Selection) {
			if global := source.(*globallog.Snapshot); global != nil && global.GetModifiedAt(catalog.RelationID) != (txn.Position{}) {
				selection.Homes = s.topology.GetHomes()
			}
			return selection
		},
	})
	n.changes.AddConsumer(func(txn.Home) (txn.Seal, bool) { return txn.Seal{}, true })
	s.changeLogStops = append(s.changeLogStops, n.changes.Start())
}

// listChanges returns the changes of home through limit, from the era of the first DDL.
func (s *serialState) listChanges(home txn.Home, limit txn.Seal) (changes []changelog.Change) {
	for _, key := range s.keys {
		var previous []byte
		for _, version := range s.versions[key] {
			isInRange := version.position.Era >= s.schemaPosition.Era && limit.Covers(version.position)
			if txn.Key(key).GetHome() == home && isInRange && (version.row != nil || previous != nil) {
				changes = append(changes, changelog.Change{Position: version.position, Key: txn.Key(key), Row: version.row, Previous: previous})
			}
			previous = version.row
		}
	}
	slices.SortFunc(changes, func(a, b changelog.Change) int { return a.GetCursor().Compare(b.GetCursor()) })
	return changes
}

// checkChangeLogs compares each range that a node claims to cover with serial execution.
func (s *simulation) checkChangeLogs(serial *serialState) error {
	if s.options.ChangeLogDirectory == "" || serial.schemaPosition.Era == 0 {
		return nil
	}
	start := changelog.NewSealCursor(txn.Seal{Era: serial.schemaPosition.Era})
	for _, n := range s.nodes {
		n.check(n.changes.Sync(nil)) // waits for the queued batches
	}
	for home := range s.topology.GetHomes().All() {
		expected := serial.listChanges(home, s.finalSeal)
		// getCursor returns the cursor that expected[index] follows.
		getCursor := func(index int) changelog.Cursor {
			if index == 0 {
				return start
			}
			return expected[index-1].GetCursor()
		}
		for _, n := range s.nodes {
			request := changelog.Request{Home: home, Buckets: placement.GetAllBuckets()}
			firstIndex := sort.Search(len(expected), func(index int) bool {
				request.After = getCursor(index)
				page := n.changes.Read(request)
				return !page.Buckets.IsEmpty()
			})
			if firstIndex == 0 {
				s.summary.CompleteChangeLogCount++
			}
			request.After = getCursor(firstIndex)
			if err := n.checkChanges(request, expected[firstIndex:]); err != nil {
				return fmt.Errorf("change log of home %d on node %d: %w", home, n.id, err)
			}
		}
	}
	return nil
}

// checkChanges reads from request.After until expected, which has the changes of all buckets, is exhausted.
func (n *node) checkChanges(request changelog.Request, expected []changelog.Change) error {
	for len(expected) > 0 {
		page := n.changes.Read(request)
		if page.IsFinal && page.Buckets.IsEmpty() && n.simulation.options.AddedSetCount > 0 {
			// A move has left the node without buckets.
			request.After, expected = expected[0].GetCursor(), expected[1:]
			continue
		}
		if !request.After.Less(page.Through) {
			return fmt.Errorf("the log ends at %v, below the change at %v", page.Through, expected[0].Position)
		}
		actual := page.Changes
		for ; len(expected) > 0 && !page.Through.Less(expected[0].GetCursor()); expected = expected[1:] {
			if !page.Buckets.Contains(expected[0].Key.GetBucket()) {
				continue
			}
			if len(actual) == 0 || !isEqualChange(&actual[0], &expected[0]) {
				return fmt.Errorf("the next change is %x, and serial execution gives %x", actual[:min(len(actual), 1)], expected[0])
			}
			actual = actual[1:]
			n.simulation.summary.ChangeCount++
		}
		if len(actual) > 0 && n.simulation.finalSeal.Covers(actual[0].Position) {
			return fmt.Errorf("the change %x is not in serial execution", actual[0])
		}
		request.After = page.Through
	}
	return nil
}

func isEqualChange(a, b *changelog.Change) bool {
	return a.GetCursor().Compare(b.GetCursor()) == 0 && bytes.Equal(a.Row, b.Row) && bytes.Equal(a.Previous, b.Previous)
}
