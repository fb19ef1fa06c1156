package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

func TestWriteSetOutsideTheHomesOfItsRecordIsNotOffered(t *testing.T) {
	buildKeys := func(home txn.Home) []txn.KeyAccess {
		return []txn.KeyAccess{{Key: txn.NewKey(home, 1024).AppendInt(1), Mode: txn.Write}}
	}
	isOffered := func(readHome, writtenHome txn.Home) bool {
		var s submission
		s.attachResolution(&Submission{
			Record: txn.Record{Header: txn.Header{Homes: txn.NewHomeSet(0)}, Footprint: txn.Footprint{Keys: buildKeys(0)}},
			Speculation: &workspace.Speculation{
				ReadSet: txn.ReadSet{Reads: txn.Footprint{Keys: buildKeys(readHome)}}, Writes: txn.WriteSet{Keys: buildKeys(writtenHome)},
			},
		})
		return s.resolution.Record != nil
	}
	require.True(t, isOffered(0, 0))
	require.False(t, isOffered(1, 0))
	require.False(t, isOffered(0, 1))
}
