package shard

import "github.com/domicile-db/domicile/internal/exec/shard/versionlog"

// ListInsertions returns storage.Checkpoint.IsInserted for the result of ListRows, which must precede it.
func (s *Snapshot) ListInsertions() []bool { return versionlog.ListInsertions(s.changes...) }
