package purge

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec/codectest"
)

func FuzzPoint(f *testing.F) {
	codectest.Fuzz(f, nil,
		func(data []byte) { _, _, _, _ = decodeReport(data) },
	)
}
