package jsonb

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/value/decimal"
)

func TestNumbersHaveTheOrderOfDecimals(t *testing.T) {
	numbers, err := Parse("[0, -0, -0.00, 1e-3, 1, 1.0, 1.05, 1.5, 1.50, 9, 10, 1e1, 100.001, -1, -1.00, -1.5, -9, -10, -0.001]")
	require.NoError(t, err)
	for _, a := range numbers.Children {
		for _, b := range numbers.Children {
			require.Equal(t, decimal.Compare(a.ToDecimal(), b.ToDecimal()), Compare(a, b), "%s and %s", a.Text, b.Text)
		}
	}
}
