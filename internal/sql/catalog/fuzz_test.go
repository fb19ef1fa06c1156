package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A definition that decodes is stored again without a change.
func FuzzDefinitionRow(f *testing.F) {
	f.Add(encodeDefinition(&Table{Name: "t", Columns: []Column{{Name: "a"}}, Indexes: []*Index{{Name: "i", Columns: []int{0}}}}))
	f.Add(encodeDefinition(&Routine{Name: "f", Parameters: []Parameter{{Name: "p"}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, pair := range [][2]any{{&Table{}, &Table{}}, {&Routine{}, &Routine{}}, {&Role{}, &Role{}}, {&Sequence{}, &Sequence{}}} {
			if _, err := decodeRow(encodeRow(1, data), pair[0]); err == nil {
				_, err = decodeRow(encodeRow(1, encodeDefinition(pair[0])), pair[1])
				require.NoError(t, err)
				require.Equal(t, encodeDefinition(pair[0]), encodeDefinition(pair[1]))
			}
		}
	})
}
