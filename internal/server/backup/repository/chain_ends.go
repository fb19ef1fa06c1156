package repository

import (
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A chain without its newest increments has the files of one whose writer was lost earlier. So the repository has an empty object
// whose name says how long each chain has been. It may lag, and never leads.

const (
	chainEndDirectory = "chains"
	chainEndFormat    = "%d-%d-%d"
)

// chainEnd states that the chain of home in the backup with backupNumber has had the increment lastNumber.
type chainEnd struct {
	backupNumber uint64
	home         txn.Home
	lastNumber   uint64
}

func parseChainEnd(element string) (e chainEnd, isValid bool) {
	_, err := fmt.Sscanf(element, chainEndFormat, &e.backupNumber, &e.home, &e.lastNumber)
	return e, err == nil
}

func (e chainEnd) isOfChain(b Backup, home txn.Home) bool {
	return e.backupNumber == b.Number && e.home == home
}

// RecordChainEnd follows the creation of the increment lastNumber in the chain of home in b.
func (r *Repository) RecordChainEnd(b Backup, home txn.Home, lastNumber uint64) (err error) {
	if clusterversion.GetActive() < 5 {
		return nil
	}
	for _, store := range r.copies {
		createErr := store.Create(path.Join(chainEndDirectory, fmt.Sprintf(chainEndFormat, b.Number, home, lastNumber)), nil)
		if err = errors.Join(err, createErr); createErr == nil {
			err = errors.Join(err, r.deleteChainEnds(store, func(e chainEnd) bool { return e.isOfChain(b, home) && e.lastNumber < lastNumber }))
		}
	}
	return err
}

// deleteChainEnds deletes those of store that isObsolete accepts, and those of removed backups.
func (r *Repository) deleteChainEnds(store Store, isObsolete func(chainEnd) bool) error {
	elements, err := store.List(chainEndDirectory)
	if elements = slices.DeleteFunc(elements, func(element string) bool {
		e, isValid := parseChainEnd(element)
		return !isValid || !isObsolete(e) && !readState(r, func(s *state) bool { return s.getBackup(e.backupNumber).IsRemoved() })
	}); len(elements) == 0 {
		return err
	}
	return store.Delete(chainEndDirectory, elements)
}

// ReadChainEnd returns the highest argument of RecordChainEnd that a copy has, or 0. It fails only if no copy can be read.
func (r *Repository) ReadChainEnd(b Backup, home txn.Home) (lastNumber uint64, _ error) {
	elements, err := r.copies.listObjects(chainEndDirectory)
	for _, element := range elements {
		if e, isValid := parseChainEnd(element); isValid && e.isOfChain(b, home) {
			lastNumber = max(lastNumber, e.lastNumber)
		}
	}
	return lastNumber, err
}
