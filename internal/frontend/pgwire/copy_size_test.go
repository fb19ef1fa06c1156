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
	c, row := connection{session: &fakeSession{}}, strings.Repeat("\x00", columnCount)
	var size copySize
	for range rowCount {
		require.NoError(t, c.admitCopyRow(&size, row, arguments))
		c.enqueueCall(gateway.Call{Statement: insert, EncodedArguments: row}, nil, 0)
	}
	require.InEpsilon(t, rowCount*gateway.MeasureValues(arguments), c.pipeline.argumentBytes+c.pipeline.heldRowBytes, 0.05)
}
