package storage

import (
	"bytes"
	"errors"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// IsCorrupt reports whether the store has met corruption since it was opened.
func (s *ReplaceableStore) IsCorrupt() bool { return s.corruption.Load() != nil }

// FindDamagedValues reads about maxBytes of the rows in span, and returns at most maxKeyCount keys whose personal values fail
// their checksum. rest is the part of span that it has not read. An error means that more than values is damaged.
func (s *ReplaceableStore) FindDamagedValues(span txn.Span, maxBytes, maxKeyCount int) (keys []txn.Key, rest txn.Span, err error) {
	store := s.store.Load()
	if store == nil {
		return nil, span, ErrCorrupt
	}
	scanner := store.personal.OpenScanner(false)
	defer scanner.Close()
	rest = txn.Span{Start: span.End, End: span.End}
	err = store.rows.Scan(span.Start, span.End, false, func(key, value []byte) (bool, error) {
		if maxBytes <= 0 || len(keys) == maxKeyCount {
			rest.Start = bytes.Clone(key)
			return false, nil
		}
		var values personal.Values
		_, locator, err := decodeStoredVersion(key, value)
		if locator != (personal.Locator{}) {
			if values, err = scanner.Get(key, locator); errors.Is(err, personal.ErrInvalidSlot) {
				keys, err = append(keys, bytes.Clone(key)), nil
			}
		}
		maxBytes -= len(key) + len(value) + len(values)
		return err == nil, err
	})
	return keys, rest, err
}

// TryRepairValues is personal.Store.TryRewriteEntry for a key from FindDamagedValues.
func (s *ReplaceableStore) TryRepairValues(key txn.Key, values personal.Values) (bool, error) {
	store := s.store.Load()
	version, locator, err := store.readRow(key)
	if err != nil {
		return false, s.classifyError(err)
	}
	isWritten, err := store.personal.TryRewriteEntry(key, version.Row, locator, values)
	return isWritten, s.classifyError(err)
}

// Reopen forgets the corruption, and opens the files as after a restart.
func (s *ReplaceableStore) Reopen() error {
	if err := s.Close(); err != nil {
		s.options.Logger.Warn("failed to close the store that has been repaired", "error", err)
	}
	store, err := Open(s.options)
	if s.store.Store(store); err == nil {
		s.corruption.Store(nil)
	}
	return s.classifyError(err)
}
