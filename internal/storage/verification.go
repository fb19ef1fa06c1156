package storage

import (
	"context"
	"errors"
	"syscall"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// verificationPageRowCount bounds the rows of one scan, which delays Close.
const verificationPageRowCount = 1024

// VerifyFiles reads all rows and personal values from the disk, whatever the caches hold. The store stays usable if that finds
// damage, until ReportDamage. It may run concurrently with any method.
func (s *ReplaceableStore) VerifyFiles(ctx context.Context) error {
	store := s.store.Load()
	if store == nil {
		return ErrCorrupt
	}
	err := store.verifyFiles(ctx)
	if isCorruption(err) || errors.Is(err, syscall.EIO) {
		store.damage.Store(&err)
	} else {
		store.damage.Store(nil)
	}
	return err
}

// ReportDamage makes the store corrupt if the last VerifyFiles of its present files found damage. It may run concurrently with any method.
func (s *ReplaceableStore) ReportDamage() {
	if store := s.store.Load(); store != nil {
		if damage := store.damage.Swap(nil); damage != nil {
			_ = s.recordCorruption(*damage)
		}
	}
}

// verifyFiles starts with the tables, because a scan that meets a corrupt block fails every later checkpoint.
func (s *Store) verifyFiles(ctx context.Context) error {
	if err := s.rows.VerifyTables(ctx); err != nil {
		return err
	}
	if err := s.personal.ReloadFiles(ctx); err != nil {
		return err
	}
	for span := (txn.Span{Start: txn.NewKey(0, 0), End: txn.NewKey(txn.Global, 0)}); !span.IsEmpty() && ctx.Err() == nil; {
		rowCount, nextStart := 0, span.End
		if err := s.Scan(span, false, true, func(stored KeyVersion) bool {
			if rowCount++; rowCount == verificationPageRowCount {
				nextStart = stored.Key.GetSuccessor()
			}
			return rowCount < verificationPageRowCount
		}); err != nil {
			return err
		}
		span.Start = nextStart
	}
	return ctx.Err()
}
