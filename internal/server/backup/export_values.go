package backup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/valuesearch"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// The personal store has no snapshots. So an export takes values from the newest checkpoint, or from its
// watcher if a checkpoint has replaced them. It writes the rows of the latter out of key order, with each pass of
// the purge, so that no erased value stays in memory after that pass.

// pendingWriteTimeout bounds a wait under segmentMutex, which delays the purge.
const pendingWriteTimeout = 2 * time.Second

var errValueLost = errors.New("a personal value has left this node before it was written: a table may have been dropped or truncated during the backup")

func (e *export) setErasureObserver(observe shard.ErasureObserver) {
	e.Runner.Update(func(x *executor.Executor, _ txn.Time) { x.SetErasureObserver(observe) })
}

// keepErasedValues is needed because deleting or reassigning a row with an owner link also drops the values of its old
// versions, which no checkpoint may have. Those of erased subjects have no secret, and so are not written.
func (e *export) keepErasedValues(key txn.Key, version storage.Version) {
	e.erasedMutex.Lock()
	defer e.erasedMutex.Unlock()
	if len(version.Personal) > 0 {
		e.erasedValues[string(key)] = append(e.erasedValues[string(key)], version.Personal...)
	}
}

func (e *export) getErasedValues(key txn.Key) personal.Values {
	e.erasedMutex.Lock()
	defer e.erasedMutex.Unlock()
	return e.erasedValues[string(key)]
}

// addValuesLocked sets the Values of added to those that its row refers to, as far as this node has them. It adds to
// lostReferences those for which this node has txn.LostValue.
func (e *export) addValuesLocked(reader *storage.VersionReader, added *archive.Row, lostReferences map[txn.Reference]bool) error {
	if added.Key.GetHome() != e.region || !added.Row.HasReference() {
		added.Values = nil
		return nil
	}
	// A checkpoint gives the watcher a value before it replaces it, so this order misses none.
	current, err := reader.Get(added.Key)
	if err != nil {
		return err
	}
	available := slices.Concat(added.Values, current.Personal, e.replaced.TakeReplacedValues(added.Key))
	added.Values = make(personal.Values, 0, len(available))
	for reference := range added.Row.IterateReferences() {
		if _, isAdded := added.Values.Find(reference); isAdded {
			continue
		}
		if value, _ := available.Find(reference); !personal.IsLost(value) {
			added.Values = added.Values.Append(reference, value)
		} else if string(value) == txn.LostValue {
			lostReferences[reference] = true
		}
	}
	return nil
}

// loadBatchLocked returns a nonempty prefix of rows with all their values. It has one home, and about maxBytes at most.
func (e *export) loadBatchLocked(rows []archive.Row, maxBytes int) (batch []archive.Row, err error) {
	var recoveries []valuesearch.Recovery
	var rowIndexes []int
	lostReferences := map[txn.Reference]bool{}
	reader := e.watcher.OpenVersionReader()
	defer reader.Close()
	batch = make([]archive.Row, 0, min(len(rows), scanPageBytes/typicalRowBytes*2))
	for i := 0; i < len(rows) && rows[i].Key.GetHome() == rows[0].Key.GetHome() && maxBytes > 0 && len(recoveries) < valuesearch.MaxRecoveryCount; i++ {
		next := rows[i]
		if err := e.addValuesLocked(reader, &next, lostReferences); err != nil {
			return nil, err
		}
		if next.Key.GetHome() == e.region {
			for _, reference := range next.Values.ListMissing(next.Row) {
				recoveries, rowIndexes = append(recoveries, valuesearch.Recovery{Key: next.Key, Reference: reference}), append(rowIndexes, i)
			}
		}
		batch, maxBytes = append(batch, next), maxBytes-len(next.Key)-len(next.Row)-len(next.Values)
	}
	if err := e.recoverValues(recoveries); err != nil {
		return nil, err
	}
	for i, r := range recoveries {
		if err := e.addRecoveredValue(&batch[rowIndexes[i]], r, lostReferences[r.Reference]); err != nil {
			return nil, err
		}
	}
	return batch, nil
}

// addRecoveredValue adds the result of r to holder. isLost means that this node had txn.LostValue for it.
func (e *export) addRecoveredValue(holder *archive.Row, r valuesearch.Recovery, isLost bool) error {
	if r.Status == valuesearch.ValueSuperseded {
		if !isLost {
			// A watcher that has overflowed keeps no replaced value.
			_, err := e.replaced.ListReplacedKeys()
			return cmp.Or(err, errValueLost)
		}
		// A recovery of the region had lost the value before it was overwritten.
		r.Data = []byte(txn.LostValue)
	} else if err := r.CheckFound(e.catalog, e.directory.Region, table.Stored{Key: holder.Key, Row: holder.Row}); err != nil {
		return err
	}
	if _, isAdded := holder.Values.Find(r.Reference); !isAdded {
		holder.Values = holder.Values.Append(r.Reference, r.Data)
	}
	return nil
}

// recoverValues asks the other zones for values that this node has lost, until no status is valuesearch.ValuePending.
func (a *Agent) recoverValues(recoveries []valuesearch.Recovery) error {
	isPending := func(r valuesearch.Recovery) bool { return r.Status == valuesearch.ValuePending }
	for startedAt := time.Now(); len(recoveries) > 0; time.Sleep(pollInterval) {
		if err := a.Gateway.NewValueFinder().RecoverValues(recoveries); err != nil || !slices.ContainsFunc(recoveries, isPending) {
			return err
		}
		if time.Since(startedAt) > pendingWriteTimeout {
			return fmt.Errorf("this node has lost a personal value, and a write to its row has been pending for %v", pendingWriteTimeout)
		}
	}
	return nil
}

// takeReplacedRowsLocked returns the own rows of the snapshot that are not written yet and have lost a value. The caller must write them.
func (e *export) takeReplacedRowsLocked() (rows []archive.Row, _ error) {
	keys, err := e.replaced.ListReplacedKeys()
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		var stored row.Row
		// During a move, the snapshot has rows of other owners, which may be older than the seal.
		if e.ownsKey(key) && !e.writtenKeys[string(key)] && bytes.Compare(key, e.writtenThrough[string(key[:txn.KeyPrefixLength])]) > 0 {
			if stored, err = e.readRowAtSeal(key); err != nil {
				return nil, err
			}
		}
		if stored == nil || e.catalog.GetTable(key.GetRelation()) == nil {
			e.replaced.TakeReplacedValues(key)
		} else {
			rows, e.writtenKeys[string(key)] = append(rows, archive.Row{Key: key, Row: stored}), true
		}
	}
	return rows, nil
}

// flushExport reports whether the running export, if any, has written all values that checkpoints have replaced.
func (a *Agent) flushExport() bool {
	a.segmentMutex.Lock()
	defer a.segmentMutex.Unlock()
	e := a.runningExport
	if e == nil || e.encrypters == nil {
		return e == nil
	}
	rows, err := e.takeReplacedRowsLocked()
	if err == nil {
		err = e.writeRowsLocked(rows)
	}
	if err != nil {
		e.job.cancel(err)
	}
	return err == nil
}
