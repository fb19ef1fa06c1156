package value

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestArenaCopiesAreIndependent(t *testing.T) {
	var arena Arena
	var copies [][]byte
	for length := range 2 * maxArenaCopy {
		copies = append(copies, arena.CopyBytes(bytes.Repeat([]byte{byte(length)}, length)))
	}
	for length, data := range copies {
		require.Equal(t, length, cap(data), "an append would overwrite the next copy")
		require.Equal(t, length, bytes.Count(data, []byte{byte(length)}))
	}
}

func TestStoredReferenceEqualsNewReference(t *testing.T) {
	reference := txn.Reference{Owner: txn.ID{Origin: 300, Serial: 7}, Slot: 200}
	key := txn.NewKey(1, 2).AppendInt(3)
	actual := new(Arena).NewStoredReference(row.Row{}.AppendReference(reference), key, 4)
	require.Equal(t, NewReference(Reference{Reference: reference, Key: key, Subject: 4}), actual)
}
