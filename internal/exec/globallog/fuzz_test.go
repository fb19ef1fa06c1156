package globallog

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec/codectest"
)

func FuzzHistory(f *testing.F) {
	codectest.Fuzz(f, nil,
		codectest.AdaptReader(DecodeHistory),
	)
}
