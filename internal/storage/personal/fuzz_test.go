package personal

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec/codectest"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func FuzzValuesAndLocator(f *testing.F) {
	codectest.Fuzz(f, [][]byte{Values{}.Append(txn.Reference{Slot: 1}, []byte("value"))},
		func(data []byte) { Values(data).Find(txn.Reference{Slot: 1}) },
		codectest.AdaptReader(DecodeLocator),
	)
}
