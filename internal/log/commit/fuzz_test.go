package commit

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec/codectest"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func FuzzViews(f *testing.F) {
	codectest.Fuzz(f, nil,
		codectest.AdaptReader(DecodeViews),
		func(data []byte) { _, _ = DecodeProposal(&txn.Record{Program: data}) },
	)
}
