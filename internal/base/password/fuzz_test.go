package password

import (
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec/codectest"
)

func FuzzVerifier(f *testing.F) {
	codectest.Fuzz(f, [][]byte{[]byte("SCRAM-SHA-256$4096:c2FsdA==$c3RvcmVk:c2VydmVy")},
		func(data []byte) { _, _ = ParseVerifier(string(data)) },
	)
}
