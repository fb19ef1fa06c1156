package repository

import (
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// state is the result of applying a prefix of the ledger.
type state struct {
	lastNumber  uint64
	lastPayload []byte
	// listedNumber is the highest number that existed before the first batch was read. An absent lower one is lost.
	listedNumber uint64

	epoch        uint64
	raisedAt     txn.Time
	owner        string
	isTakingOver bool
	// takeOverNumber is that of the batch which has made owner the owner.
	takeOverNumber uint64
	// lastOwnNumbers holds, by cluster ID, the number of the last batch during a completed ownership of that cluster.
	lastOwnNumbers map[string]uint64

	// backups is in the order of Backup.Number, and includes the removed ones.
	backups      []Backup
	removedCount int

	// erasures holds the committed ones in the ledger's order, and erasureIndexes their indexes by ID.
	erasures       []Erasure
	erasureIndexes map[string]int
	erasedThrough  map[holder.Target]Stamp
	// erasedAsFormerThrough is erasedThrough for the erasures at which the target was not the last holder of its key.
	erasedAsFormerThrough map[holder.Target]Stamp
	// keptBackups holds the Backup.Number of those that still have the changes of an erased target.
	keptBackups map[holder.Target][]uint64
	// indexesByKey has the indexes of the erasures that name a target with a given holder.ID.Key.
	indexesByKey map[string][]int
	// attempts holds the last attempt of each deferred call that is not settled.
	attempts map[txn.ID]attemptState
}

type attemptState struct {
	Attempt
	epoch    uint64
	erasures []Erasure
}

func newState() *state {
	return &state{
		lastOwnNumbers: map[string]uint64{}, erasureIndexes: map[string]int{}, erasedThrough: map[holder.Target]Stamp{},
		erasedAsFormerThrough: map[holder.Target]Stamp{}, indexesByKey: map[string][]int{}, attempts: map[txn.ID]attemptState{},
		keptBackups: map[holder.Target][]uint64{},
	}
}

func (s *state) checkOwner(clusterID string) error {
	if s.owner == "" {
		return fmt.Errorf("%w: its ledger is empty", ErrNotOwner)
	} else if s.owner != clusterID {
		return fmt.Errorf("%w: cluster %s does", ErrNotOwner, s.owner)
	}
	return nil
}

func (s *state) applyBatch(b *batch) {
	s.lastNumber++
	if b.Epoch != nil {
		s.startEpoch(*b.Epoch)
	}
	if s.isTakingOver = s.isTakingOver && !b.CompletesTakeOver; !s.isTakingOver {
		s.lastOwnNumbers[s.owner] = s.lastNumber
	}
	if b.Backup != nil {
		s.putBackup(*b.Backup)
	}
	for i := range b.erasures {
		b.erasures[i].Number = s.lastNumber
	}
	if b.Attempt != nil {
		s.attempts[b.Attempt.Transaction] = attemptState{*b.Attempt, s.epoch, b.erasures}
	} else {
		for _, erasure := range b.erasures {
			s.addErasure(erasure)
		}
	}
	if b.SettledThrough != 0 {
		maps.DeleteFunc(s.attempts, func(_ txn.ID, attempt attemptState) bool { return s.isSettled(attempt, b.SettledThrough) })
	}
}

// isSettled is false for an attempt of an earlier epoch, whose commit may have been lost.
func (s *state) isSettled(attempt attemptState, through txn.Time) bool {
	return attempt.epoch == s.epoch && attempt.CommitDeadline <= through
}

// startEpoch abandons the backups that the former owner can no longer complete, and those whose position may be of either epoch.
func (s *state) startEpoch(start epochStart) {
	isTakeOver := start.Owner != s.owner
	for _, b := range s.backups {
		if b.Phase == Created || isTakeOver && b.Phase < Complete && !b.IsConverted() {
			b.Phase = Abandoned
			s.putBackup(b)
		}
	}
	if isTakeOver {
		s.takeOverNumber = s.lastNumber
	}
	s.epoch, s.raisedAt, s.owner, s.isTakingOver = s.epoch+1, start.RaisedAt, start.Owner, s.isTakingOver || isTakeOver
}

func (s *state) putBackup(b Backup) {
	index, exists := s.searchBackup(b.Number)
	if !exists {
		s.backups = slices.Insert(s.backups, index, b)
	}
	if b.IsRemoved() {
		b.Tables = nil
		s.removedCount++
	} else if b.Tables == nil {
		b.Tables = s.backups[index].Tables
	}
	s.backups[index] = b
}

func (s *state) searchBackup(number uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(s.backups, number, func(b Backup, number uint64) int { return int(int64(b.Number - number)) })
}

// getBackup returns a backup with the zero Phase if there is none with that number.
func (s *state) getBackup(number uint64) Backup {
	if index, exists := s.searchBackup(number); exists {
		return s.backups[index]
	}
	return Backup{}
}

func (s *state) findBackup(id string) Backup {
	for _, b := range slices.Backward(s.backups) {
		if b.ID == id {
			return b
		}
	}
	return Backup{}
}

func (s *state) addErasure(e Erasure) {
	index := len(s.erasures)
	s.erasures, s.erasureIndexes[e.ID] = append(s.erasures, e), index
	for _, target := range e.Selected {
		s.updateKeptBackups(e, target)
		s.erasedThrough[target] = maxStamp(s.erasedThrough[target], e.Stamp)
		if target.Holder != e.Last.Holder {
			s.erasedAsFormerThrough[target] = maxStamp(s.erasedAsFormerThrough[target], e.Stamp)
		}
	}
	for _, target := range slices.Concat(e.Selected, e.Spared) {
		s.indexesByKey[target.Holder.Key] = slices.Compact(append(s.indexesByKey[target.Holder.Key], index))
	}
	s.indexesByKey[e.Subject.Key] = slices.Compact(append(s.indexesByKey[e.Subject.Key], index))
}
