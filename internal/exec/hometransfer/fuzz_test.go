package hometransfer

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/codec/codectest"
)

func FuzzCommands(f *testing.F) {
	codectest.Fuzz(f, nil,
		codectest.AdaptReader(func(r *codec.Reader) *survey { return decodeSurvey(r, 3) }),
		codectest.AdaptReader(func(r *codec.Reader) pageRequest { return decodePageRequest(r, 3) }),
		codectest.AdaptReader(func(r *codec.Reader) summary { return decodeSummary(r, 3) }),
		codectest.AdaptReader(decodePage),
	)
}
