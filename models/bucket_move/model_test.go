// Package bucketmove_test searches every state of the handoff of one row from a source to a destination. The source writes and
// deletes the row until the switch, and one write may still be pending then. Either side may restart at any time.
package bucketmove_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/models/statespace"
)

// Each mutation removes one rule of the protocol.
const (
	skipChangeTracking  = "skip change tracking"
	keepEarlierRows     = "keep the rows of an earlier session"
	ignorePendingWrite  = "ignore the pending write"
	resumeAfterRestart  = "resume a session after a restart of the source"
	listPendingWhenSent = "list the pending writes after reading the rows"
)

// valueCount includes 0, which is an absent row.
const valueCount = 3

type page struct {
	isStarted, isRead, isScan, hasChangedKey, isFinal, listsPendingWrite bool
	value                                                                int
}

type state struct {
	sourceValue, destinationValue int
	isSwitched, hasPendingWrite   bool
	// These are the source's session.
	isScanned, isChanged bool
	page                 page
	// isReleased is set once the destination executes transactions on the row.
	isReleased bool
}

func (s state) listWrites(mutation string) (successors []state) {
	for value := 0; value < valueCount && (!s.isSwitched || s.hasPendingWrite); value++ {
		next := s
		next.sourceValue, next.hasPendingWrite, next.isChanged = value, false, mutation != skipChangeTracking
		successors = append(successors, next)
	}
	for _, hasPendingWrite := range []bool{false, true} {
		if next := s; !s.isSwitched {
			next.isSwitched, next.hasPendingWrite = true, hasPendingWrite
			successors = append(successors, next)
		}
	}
	return successors
}

func (s state) advancePage(mutation string) state {
	switch p := &s.page; {
	case !p.isStarted:
		*p = page{isStarted: true, isScan: !s.isScanned, hasChangedKey: s.isChanged, isFinal: s.isScanned && s.isSwitched, listsPendingWrite: s.hasPendingWrite}
		s.isScanned, s.isChanged = true, false
	case !p.isRead:
		p.isRead, p.value = true, s.sourceValue
	default:
		if p.hasChangedKey || p.isScan && p.value != 0 {
			s.destinationValue = p.value
		}
		if mutation == listPendingWhenSent {
			p.listsPendingWrite = s.hasPendingWrite
		}
		s.isReleased, *p = p.isFinal && (!p.listsPendingWrite || mutation == ignorePendingWrite), page{}
	}
	return s
}

func (s state) restartSession(mutation string) state {
	s.page, s.isChanged = page{}, false
	if mutation == resumeAfterRestart {
		return s
	}
	if s.isScanned = false; mutation != keepEarlierRows {
		s.destinationValue = 0
	}
	return s
}

// countReleases returns the number of states in which the destination has released the final row, and of those with another row.
func countReleases(mutation string) (correctCount, wrongCount int) {
	space := statespace.New(state{})
	for index := 0; index < len(space.States); index++ {
		switch s := space.States[index]; {
		case !s.isReleased:
			for _, next := range append(s.listWrites(mutation), s.advancePage(mutation), s.restartSession(mutation)) {
				space.AddState(next, index)
			}
		case s.hasPendingWrite || s.destinationValue != s.sourceValue:
			wrongCount++
		default:
			correctCount++
		}
	}
	return correctCount, wrongCount
}

func TestDestinationReleasesOnlyTheFinalRow(t *testing.T) {
	correctCount, wrongCount := countReleases("")
	require.Positive(t, correctCount)
	require.Zero(t, wrongCount)
}

func TestEveryMutationReleasesAWrongRow(t *testing.T) {
	for _, mutation := range []string{skipChangeTracking, keepEarlierRows, ignorePendingWrite, resumeAfterRestart, listPendingWhenSent} {
		_, wrongCount := countReleases(mutation)
		require.Positive(t, wrongCount, mutation)
	}
}
