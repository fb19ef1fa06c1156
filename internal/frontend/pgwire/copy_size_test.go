package pgwire

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func TestCopyRowsAreNotChargedForTheirSharedText(t *testing.T) {
	const rowCount, columnCount = 1000, 100
	insert := &gateway.Statement{Parsed: &parser.Statement{Text: strings.Repeat(`"column", $1, `, columnCount)}}
	arguments := make([]value.Value, columnCount)
	var c connection
	for range rowCount {
		c.enqueueCall(gateway.Call{Statement: insert, Arguments: arguments}, nil, 0)
	}
	require.InEpsilon(t, rowCount*gateway.MeasureValues(arguments), c.pipeline.argumentBytes, 0.05)
}
