package pgwire

import (
	"bufio"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func TestCopyThatStartsABlockTakesItsSnapshotAfterTheLastRow(t *testing.T) {
	server := startTestServer(t)
	runScript(t, fmt.Sprintf("> Query BEGIN\n< BEGIN | Ready T\n> Query COPY t (id) FROM STDIN | CopyData %q | CopyDone"+
		"\n< CopyInResponse | COPY %d | Ready T\n= begin, execute %[2]d\n> Query COMMIT\n< COMMIT | Ready I", strings.Repeat("1\n", maxPipelineLength+1), maxPipelineLength+1), server.url, server.fake)
}

func TestQueuedCopyRowIsAboutAsLargeAsItsInput(t *testing.T) {
	const columnCount = 200
	long := strings.Repeat("x", 300)
	line := long + `,""` + strings.Repeat(",", columnCount-2) + "\n"
	target := copyTarget{
		format:  copyFormat{isCSV: true, delimiter: ',', quote: '"', escape: '"'},
		columns: make([]sql.Column, columnCount), types: slices.Repeat([]value.Type{value.NewType(value.Text)}, columnCount),
	}
	row, err := (&copyDecoder{format: &target.format, input: bufio.NewReader(strings.NewReader(line))}).readEncodedRow()
	require.NoError(t, err)
	require.InDelta(t, len(line), len(row), 4)

	arguments := slices.Repeat([]value.Value{value.NewInt(1)}, columnCount)
	require.NoError(t, target.decodeRow(row, arguments))
	require.Equal(t, append([]value.Value{value.NewText(long), value.NewText("")}, make([]value.Value, columnCount-2)...), arguments)
}
