package storage

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec/codectest"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func FuzzStoredVersion(f *testing.F) {
	codectest.Fuzz(f, nil,
		func(data []byte) { _, _, _ = decodeStoredVersion(txn.NewKey(0, 1), data) },
	)
}
