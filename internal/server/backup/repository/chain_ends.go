package repository

import (
	"fmt"
	"path"
	"slices"

	"github.com/domicile-db/domicile/internal/base/background"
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

// chainEndWriter identifies the goroutine that writes the ends of one chain to one copy.
type chainEndWriter struct {
	backupNumber uint64
	home         txn.Home
	copyIndex    int
}

// RecordChainEnd follows the creation of the increment lastNumber in the chain of home in b. It writes in the background, so a
// stalled copy delays neither the caller nor the other copy.
func (r *Repository) RecordChainEnd(b Backup, home txn.Home, lastNumber uint64) {
	if clusterversion.GetActive() < 5 {
		return
	}
	r.chainEndMutex.Lock()
	defer r.chainEndMutex.Unlock()
	for copyIndex := range r.copies {
		writer := chainEndWriter{b.Number, home, copyIndex}
		pendingNumber, isRunning := r.pendingChainEnds[writer]
		if r.pendingChainEnds[writer] = max(pendingNumber, lastNumber); !isRunning {
			go r.writeChainEnds(writer, b, lastNumber)
		}
	}
}

// writeChainEnds writes lastNumber, and then the element of pendingChainEnds until that stops growing.
func (r *Repository) writeChainEnds(writer chainEndWriter, b Backup, lastNumber uint64) {
	for store, isPending := r.copies[writer.copyIndex], true; isPending; {
		// The next increment repeats a failed write, and the purge reports an unwritable copy.
		_ = background.Call(func() error {
			if err := store.Create(path.Join(chainEndDirectory, fmt.Sprintf(chainEndFormat, b.Number, writer.home, lastNumber)), nil); err != nil {
				return err
			}
			return r.deleteChainEnds(store, func(e chainEnd) bool { return e.isOfChain(b, writer.home) && e.lastNumber < lastNumber })
		})
		r.chainEndMutex.Lock()
		if isPending, lastNumber = lastNumber < r.pendingChainEnds[writer], r.pendingChainEnds[writer]; !isPending {
			delete(r.pendingChainEnds, writer)
		}
		r.chainEndMutex.Unlock()
	}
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
