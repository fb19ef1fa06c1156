// Package storage keeps a node's checkpoints: the newest version of each row, and the executor's
// state that goes with them.
package storage

import (
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// Version is a row as one transaction wrote it. Row is nil if the row is absent.
type Version struct {
	Position txn.Position
	Row      row.Row
	// Personal holds the values of Row's references. It is nil outside the row's home.
	Personal personal.Values
}

// KeyVersion is a Version with its key.
type KeyVersion struct {
	Key txn.Key
	Version
}

// Checkpoint is everything that changed since the previous one. It is stored atomically.
type Checkpoint struct {
	// Rows has distinct keys in any order.
	Rows []KeyVersion
	// IsInserted is parallel to a prefix of Rows. An element may be set if the previous checkpoint has no row at that key, which spares a read.
	IsInserted []bool
	// State replaces the previous checkpoint's. It is opaque and holds no personal value.
	State []byte
	// PersonalState is the opaque part of the state that holds personal values.
	PersonalState []byte
	// HasAllValues records that no stored row lacks a personal value which another zone has.
	HasAllValues bool
}

// Reader reads checkpointed rows. Results are immutable and may be retained. While a checkpoint is
// being written, what it returns for that checkpoint's keys is unspecified. A node cannot continue
// after a read error, because it would diverge from the other replicas.
type Reader interface {
	// Get returns the version at key, with its personal values, or the zero Version.
	Get(key txn.Key) (Version, error)
	// GetShared is Get without Version.Personal.
	GetShared(key txn.Key) (Version, error)
	// Scan calls visit for the rows in span, in key order or its reverse, until visit returns false.
	// It sets Version.Personal only if withPersonal is true.
	Scan(span txn.Span, reverse, withPersonal bool, visit func(KeyVersion) bool) error
	// OpenSnapshot returns the rows of the newest checkpoint. The caller must close it.
	OpenSnapshot() (RowSnapshot, error)
	// EstimateBytes returns about what the rows in span and their personal values take in the files.
	EstimateBytes(span txn.Span) (int, error)
	// IsReadingDisk reports whether recent reads have waited for the disk. A caller that must not block then reads on another goroutine.
	IsReadingDisk() bool
}
