package salvage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/hometransfer"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/lsm"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// valueFinder looks up the personal values of one home. A reference never changes its value, so any file that has it will do.
type valueFinder struct {
	home   txn.Home
	logged map[txn.Reference][]byte
	// holders has the keys under which replayed programs have read a reference. A plain entry without a seed is valid only under its key.
	holders map[txn.Reference][]txn.Key
	// stores index the personal files of a node at their first call.
	stores []func() (*personal.Salvage, error)
}

func (j *job) newValueFinder(nodes []storedNode) *valueFinder {
	f := &valueFinder{home: j.region, logged: map[txn.Reference][]byte{}, holders: map[txn.Reference][]txn.Key{}}
	for i, n := range nodes {
		if !n.isLocal {
			continue
		}
		f.stores = append(f.stores, sync.OnceValues(func() (*personal.Salvage, error) {
			index := lsm.Options{FS: vfs.Default, Directory: filepath.Join(j.scratchDirectory, fmt.Sprint("references-", i)), Logger: slog.New(slog.DiscardHandler)}
			store, err := personal.OpenSurvivingValues(storage.GetPersonalPath(n.directory), index, n.cipher)
			if err == nil {
				j.closers = append(j.closers, store.Close)
			}
			return store, err
		}))
	}
	return f
}

// addSections takes the result of feed.EncodePersonal for batch.
func (f *valueFinder) addSections(batch *txn.Batch, encoded []byte) {
	r := codec.NewReader(encoded)
	for i := 0; i < len(batch.Entries) && len(encoded) > 0; i++ {
		section := personal.Values(r.GetBytes())
		if hometransfer.IsCommand(batch.Entries[i].Record) {
			continue
		}
		for reference, value := range section.All() {
			if !personal.IsLost(value) {
				f.logged[reference] = value
			}
		}
	}
}

func (f *valueFinder) addHolders(record *txn.Record, inputs *workspace.Inputs) {
	addRow := func(key txn.Key, input row.Row) {
		for reference := range input.IterateReferences() {
			if keys := f.holders[reference]; key.GetHome() == f.home && (keys == nil || !bytes.Equal(keys[len(keys)-1], key)) {
				f.holders[reference] = append(keys, key)
			}
		}
	}
	for i, input := range inputs.Keys {
		addRow(record.Footprint.Keys[i].Key, input.Row)
	}
	for _, input := range inputs.SpanRows {
		addRow(input.Key, input.Row)
	}
}

// addWrittenHolders is addHolders for a write set, which may copy a reference from any row that it replaces in the same bucket.
func (f *valueFinder) addWrittenHolders(record *txn.Record, effects []workspace.Effect) {
	keys := record.Footprint.Keys
	if len(keys) > workspace.MaxCopyingKeyCount {
		return
	}
	for targetIndex, target := range effects {
		for reference := range target.Row.IterateReferences() {
			for index, effect := range effects {
				if key := keys[index].Key; effect.IsWritten && index != targetIndex && f.logged[reference] == nil && key.GetHome() == f.home &&
					key.GetBucket() == keys[targetIndex].Key.GetBucket() {
					f.holders[reference] = append(f.holders[reference], slices.Clone(key))
				}
			}
		}
	}
}

// findValue returns the encoded value of a reference in the row at key, or nil.
func (f *valueFinder) findValue(key txn.Key, reference txn.Reference) ([]byte, error) {
	if value := f.logged[reference]; value != nil {
		return value, nil
	}
	var unverifiedValues [][]byte
	for _, openStore := range f.stores {
		store, err := openStore()
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		value, unverified, err := store.FindValue(key, reference)
		for holders := f.holders[reference]; unverified != nil && len(holders) > 0; holders = holders[1:] {
			value, unverified, err = store.FindValue(holders[0], reference)
		}
		if value != nil || err != nil {
			return value, err
		}
		// Two disks do not have the same damage.
		if unverified != nil && slices.ContainsFunc(unverifiedValues, func(other []byte) bool { return bytes.Equal(other, unverified) }) {
			return unverified, nil
		}
		unverifiedValues = append(unverifiedValues, unverified)
	}
	return nil, nil
}
