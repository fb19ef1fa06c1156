package snapshot

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// If the source may lack personal values, the receiver's old files may hold their only copy. It then keeps those files
// until the end of the transfer, and takes the missing values from them.

// SalvageableStore is implemented by storage.ReplaceableStore.
type SalvageableStore interface {
	HasAllValues() bool
	ResetKeepingValues() (*personal.Salvage, error)
}

type salvageState struct {
	*personal.Salvage
	// unverified holds the keys of the rows whose values are in the old files only under other keys.
	unverified map[txn.Reference][]txn.Key
	lostCount  int
	// confirmation is set while the replicas are asked about unverified.
	confirmation *valueConfirmation
}

// Close releases the files of an unfinished transfer.
func (e *Endpoint) Close() error {
	salvage := e.salvage
	if e.salvage = nil; salvage == nil {
		return nil
	}
	return salvage.Close()
}

func (e *Endpoint) resetStore(mayLackValues bool) error {
	if err := e.Close(); err != nil {
		return err
	}
	store, isSalvageable := e.config.Store.(SalvageableStore)
	if !mayLackValues || !isSalvageable {
		return e.config.Store.Reset()
	}
	salvage, err := store.ResetKeepingValues()
	if err == nil {
		e.salvage = &salvageState{Salvage: salvage, unverified: map[txn.Reference][]txn.Key{}}
	}
	return err
}

// replaceLostValues gives each reference that stored has no value for the result of findValue, unless that is nil.
func replaceLostValues(stored *storage.KeyVersion, findValue func(txn.Key, txn.Reference) ([]byte, error)) error {
	var values personal.Values
	for _, reference := range stored.Personal.ListMissing(stored.Row) {
		if found, err := findValue(stored.Key, reference); err != nil {
			return err
		} else if found != nil {
			values = values.Append(reference, found)
		}
	}
	stored.Personal = append(values, stored.Personal...).SelectReferenced(stored.Row)
	return nil
}

func (s *salvageState) findOldValue(key txn.Key, reference txn.Reference) ([]byte, error) {
	value, unverified, err := s.FindValue(key, reference)
	if value == nil {
		s.lostCount++
	}
	if unverified != nil {
		s.unverified[reference] = append(s.unverified[reference], slices.Clone(key))
	}
	return value, err
}

func (e *Endpoint) completeValues(rows []storage.KeyVersion) (err error) {
	if e.rebuild != nil {
		e.rebuild.addLoggedValues(e.home, rows)
	}
	for i := 0; i < len(rows) && e.salvage != nil && err == nil; i++ {
		if e.isRowIncomplete(&rows[i]) {
			err = replaceLostValues(&rows[i], e.salvage.findOldValue)
		}
	}
	return err
}

func (e *Endpoint) getHomeSpan() txn.Span {
	return txn.Span{Start: txn.NewKey(e.home, 0), End: txn.NewKey(e.home+1, 0)}
}

// completeCopies gives the rows that copied a value after the old checkpoint that of its earlier holder.
func (e *Endpoint) completeCopies() error {
	s, store := e.salvage, e.config.Store
	if len(s.unverified) == 0 {
		return nil
	}
	values := map[txn.Reference][]byte{}
	err := store.Scan(e.getHomeSpan(), false, true, func(holder storage.KeyVersion) bool {
		for reference, value := range holder.Personal.All() {
			if s.unverified[reference] != nil && !personal.IsLost(value) {
				values[reference] = slices.Clone(value)
			}
		}
		return len(values) < len(s.unverified)
	})
	if err != nil {
		return err
	}
	return e.storeFoundValues(values)
}

// storeFoundValues writes values to the rows that salvageState.unverified has for them.
func (e *Endpoint) storeFoundValues(values map[txn.Reference][]byte) (err error) {
	s, store := e.salvage, e.config.Store
	var keys []string
	for reference := range values {
		for _, key := range s.unverified[reference] {
			keys, s.lostCount = append(keys, string(key)), s.lostCount-1
		}
		delete(s.unverified, reference)
	}
	slices.Sort(keys)
	checkpoint := storage.Checkpoint{State: []byte(storage.IncompleteState)}
	deletions := checkpoint
	for _, key := range slices.Compact(keys) {
		stored := storage.KeyVersion{Key: txn.Key(key)}
		if stored.Version, err = store.Get(stored.Key); err == nil {
			err = replaceLostValues(&stored, func(_ txn.Key, reference txn.Reference) ([]byte, error) { return values[reference], nil })
		}
		if err != nil {
			return err
		}
		checkpoint.Rows, deletions.Rows = append(checkpoint.Rows, stored), append(deletions.Rows, storage.KeyVersion{Key: stored.Key})
	}
	// A row that is only replaced would keep its stored txn.LostValue.
	if err := store.WriteCheckpoint(deletions); err != nil {
		return err
	}
	return store.WriteCheckpoint(checkpoint)
}

// finishSalvage stores the state of a transfer whose rows are durable.
func (e *Endpoint) finishSalvage(now txn.Time, t *incomingTransfer) (isInstalled bool, err error) {
	e.incoming = nil
	if r := e.rebuild; r != nil {
		converted, err := r.convertCheckpoint(t.state)
		if err != nil {
			e.config.Logger.Warn("cannot rebuild from this checkpoint, and waits for a later one", "source", r.Source, "reason", err)
			r.rejectedAt = now
			return false, nil
		}
		t.state, t.personalState = converted.State, converted.PersonalState
	}
	if err := e.completeCopies(); err != nil {
		return false, err
	}
	if len(e.salvage.unverified) > 0 {
		e.startConfirmation(now, t)
		return false, nil
	}
	return e.installSalvagedCheckpoint(t)
}

func (e *Endpoint) installSalvagedCheckpoint(t *incomingTransfer) (isInstalled bool, _ error) {
	checkpoint, salvage, description := storage.Checkpoint{State: t.state, PersonalState: t.personalState}, e.salvage, "installed a snapshot"
	if e.rebuild != nil {
		description = "rebuilt the checkpoint from another region"
	}
	e.salvage = nil
	if err := salvage.RemoveFiles(); err != nil {
		return false, err
	}
	if err := e.config.Store.WriteCheckpoint(checkpoint); err != nil {
		return false, err
	}
	e.config.Logger.Warn(description, "source", t.source, "lost_value_count", salvage.lostCount)
	e.rebuild, e.attemptCount = nil, 0
	return true, nil
}
