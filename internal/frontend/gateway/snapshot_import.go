package gateway

import "github.com/domicile-db/domicile/internal/base/txn"

// SnapshotImporter is a Session that can read at the position of a replication slot.
type SnapshotImporter interface {
	// ImportSnapshot must directly follow Begin. position is at or below the session token.
	ImportSnapshot(position txn.Position)
}

// ImportSnapshot implements SnapshotImporter.
func (s *session) ImportSnapshot(position txn.Position) { s.interactive.importedPosition = position }
