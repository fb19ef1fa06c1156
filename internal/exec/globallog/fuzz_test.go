package globallog

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/codec/codectest"
	"github.com/domicile-db/domicile/internal/base/placement"
)

func FuzzHistory(f *testing.F) {
	codectest.Fuzz(f, nil,
		codectest.AdaptReader(func(r *codec.Reader) *History {
			return DecodeHistory(r, placement.NewUniformTopology([]string{"eu"}, 1, 1))
		}),
	)
}
