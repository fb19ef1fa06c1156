package repository

import (
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// Phase is the progress of a backup, which only rises. The values are stored.
type Phase int

const (
	// Unknown is the phase of a backup that the ledger lacks.
	Unknown Phase = iota
	// Created means that the backup has its epoch, and no position yet.
	Created
	// Started means that it has its position and tables, and that the ledger has every erasure below that position.
	Started
	// Registered means that the key store has all of its holders.
	Registered
	// Complete means that it can be restored.
	Complete
	// Abandoned means that it will never be complete.
	Abandoned
	// Deleted means that the operator has deleted it.
	Deleted
)

// Backup is what the ledger knows of a backup.
type Backup struct {
	// Number is that of its first batch.
	Number   uint64
	Name, ID string
	Phase    Phase
	Stamp    Stamp
	// IsContinuous means that the key store has the secrets for its changes.
	IsContinuous bool `json:",omitempty"`
	// Tables must not be modified.
	Tables []catalog.BackupTable `json:",omitempty"`
}

// IsRemoved reports whether b needs no secret any more.
func (b Backup) IsRemoved() bool { return b.Phase >= Abandoned }

// IsConverted reports whether b was first written in an earlier format.
func (b Backup) IsConverted() bool { return b.Phase != Unknown && b.Stamp.Epoch == 0 }

func (b Backup) checkPhase(minimum Phase) error {
	switch {
	case b.Phase == Unknown:
		return errors.New("the repository's ledger does not list the backup")
	case b.IsRemoved():
		return fmt.Errorf("backup %q was deleted, or abandoned because of a stalled node, a take-over or a recovery", b.Name)
	case b.Phase < minimum:
		return fmt.Errorf("backup %q is in phase %d, expected at least %d", b.Name, b.Phase, minimum)
	}
	return nil
}

// FindBackup returns the backup with id, whose Phase is Unknown if the ledger lacks it.
func (r *Repository) FindBackup(id string) Backup {
	return readState(r, func(s *state) Backup { return s.findBackup(id) })
}

// ListBackups returns the backups that are not removed, in the ledger's order.
func (r *Repository) ListBackups() []Backup { return readState(r, (*state).listBackups) }

func (s *state) listBackups() []Backup {
	return slices.DeleteFunc(slices.Clone(s.backups), Backup.IsRemoved)
}

// CreateBackup must precede the choice of the backup's position. Like the other steps, it may be repeated.
func (r *Repository) CreateBackup(name, id string) error {
	if err := r.verifyLedger(); err != nil {
		return err
	}
	return r.appendAsOwner(func(s *state) (*batch, error) {
		if s.isTakingOver {
			return nil, errors.New("the take-over of this cluster is not complete; run 'domicile backup take-over'")
		} else if s.findBackup(id).Phase != Unknown {
			return nil, nil
		}
		return &batch{Backup: &Backup{Number: s.lastNumber + 1, Name: name, ID: id, Phase: Created, Stamp: Stamp{Epoch: s.epoch}}}, nil
	})
}

// StartBackup gives a backup its position. The caller must have recorded every erasure that seal covers.
func (r *Repository) StartBackup(id string, seal txn.Seal, tables []catalog.BackupTable) (Backup, error) {
	err := r.advanceBackup(id, Started, func(b *Backup) { b.Stamp.Position, b.Tables = seal.GetLastPosition(), tables })
	return r.FindBackup(id), err
}

// StartConversion is CreateBackup and StartBackup for a backup of an earlier format, which precedes every erasure of the ledger.
func (r *Repository) StartConversion(name, id string, seal txn.Seal, tables []catalog.BackupTable) (Backup, error) {
	err := r.appendAsOwner(func(s *state) (*batch, error) {
		if b := s.findBackup(id); b.Phase != Unknown {
			return nil, b.checkPhase(Started)
		}
		return &batch{Backup: &Backup{Number: s.lastNumber + 1, Name: name, ID: id, Phase: Started, Stamp: Stamp{Position: seal.GetLastPosition()}, Tables: tables}}, nil
	})
	return r.FindBackup(id), err
}

// MarkRegistered follows the RegisterTargets of all nodes.
func (r *Repository) MarkRegistered(id string) error {
	return r.advanceBackup(id, Registered, func(*Backup) {})
}

// CompleteBackup follows the backup's manifest.
func (r *Repository) CompleteBackup(id string) error {
	return r.advanceBackup(id, Complete, func(*Backup) {})
}

func (r *Repository) advanceBackup(id string, phase Phase, update func(*Backup)) error {
	return r.appendAsOwner(func(s *state) (*batch, error) {
		b := s.findBackup(id)
		if err := b.checkPhase(phase - 1); err != nil || b.Phase >= phase {
			return nil, err
		}
		b.Phase, b.Tables = phase, nil
		update(&b)
		return &batch{Backup: &b}, nil
	})
}

// AddTables lists tables in the continuous backup id, whose changes are about to have their values or definitions. It keeps the
// entry of a table that could have values already, and adds another for each name and each set of predecessors, since a restore
// may return any of them.
func (r *Repository) AddTables(id string, tables []catalog.BackupTable) error {
	build := func(s *state) (added *batch, _ error) {
		b := s.findBackup(id)
		b.Tables = slices.Clone(b.Tables)
		for _, t := range tables {
			index := slices.IndexFunc(b.Tables, func(other catalog.BackupTable) bool {
				return other.TableSummary == t.TableSummary && slices.Equal(other.Predecessors, t.Predecessors)
			})
			if index < 0 {
				b.Tables, added = append(b.Tables, t), &batch{Backup: &b}
			} else if !b.Tables[index].MayHaveValues() && t.MayHaveValues() {
				b.Tables[index], added = t, &batch{Backup: &b}
			}
		}
		return added, b.checkPhase(Started)
	}
	// Most calls add nothing, and must not wait for the second copy.
	if readState(r, func(s *state) bool {
		added, err := build(s)
		return added == nil && err == nil
	}) {
		return nil
	}
	return r.appendAsOwner(build)
}

// IsInCurrentEpoch reports whether neither a take-over nor a recovery has followed b.
func (r *Repository) IsInCurrentEpoch(b Backup) bool {
	return readState(r, func(s *state) bool { return s.epoch == b.Stamp.Epoch })
}

// AbandonBackup has no effect on a complete backup.
func (r *Repository) AbandonBackup(id string) error { return r.removeBackup(id, Registered, Abandoned) }

// AbandonPredecessors abandons the backups that were created before the backup id and have not registered their holders.
func (r *Repository) AbandonPredecessors(id string) error {
	err := r.Refresh()
	for _, b := range r.ListBackups() {
		if err == nil && b.Phase < Registered && !b.IsConverted() && b.Number < r.FindBackup(id).Number {
			err = r.removeBackup(b.ID, Started, Abandoned)
		}
	}
	return err
}

// DeleteBackup lets the purge destroy the secrets that only this backup needs.
func (r *Repository) DeleteBackup(id string) error {
	err := r.removeBackup(id, Abandoned, Deleted)
	for i := 0; i < len(r.copies) && err == nil && r.FindBackup(id).IsContinuous; i++ {
		err = r.deleteChainEnds(r.copies[i], func(chainEnd) bool { return false })
	}
	return err
}

func (r *Repository) removeBackup(id string, maxPhase, phase Phase) error {
	return r.appendAsOwner(func(s *state) (*batch, error) {
		b := s.findBackup(id)
		if b.Phase == Unknown || b.Phase > maxPhase {
			return nil, nil
		}
		b.Phase, b.Tables = phase, nil
		return &batch{Backup: &b}, nil
	})
}

// HasContinuousBackup reports whether erasures must reach the changes of a backup.
func (r *Repository) HasContinuousBackup() bool { return readState(r, (*state).hasContinuousBackup) }

func (s *state) hasContinuousBackup() bool {
	return slices.ContainsFunc(s.backups, func(b Backup) bool { return b.IsContinuous && !b.IsRemoved() })
}
