package sql

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/parser"
)

// replayAsVersion1 replays text, which has no personal value, as a program of version 1 and returns its outcome.
func (d *testDatabase) replayAsVersion1(text string) string {
	return d.replayConverted(d.gateway.version1, convertToVersion1, text)
}

// replayConverted compiles text with engine, replays the result of convert for its program, and returns the outcome.
func (d *testDatabase) replayConverted(engine *Engine, convert func(program []byte) []byte, text string) string {
	statements, err := parser.Parse(text)
	require.NoError(d.t, err)
	c := d.loadCatalog()
	prepared, err := engine.Prepare(c, statements[0], nil)
	require.NoError(d.t, err, text)
	run := &dryRun{store: d.cloneStore(d.home), Transaction: d.gateway.NewTransaction(Environment{Now: testNow, Seed: 1, Role: d.role})}
	call, err := run.Bind(prepared, nil)
	require.NoError(d.t, err, text)
	program := run.EncodeProgram([]*Call{call})
	program = convert(program)
	encoded, commit, err := d.replica.Replay(c, run.store, program, true)
	require.NoError(d.t, err, text)
	if commit {
		d.store = run.store
	}
	results, err := run.DecodeResults([]*Call{call}, encoded)
	return formatOutcome(run, results, err)
}

// The expected outcomes were recorded with the last build whose programs had version 1, and must never change.
func TestVersion1KeepsItsEvaluation(t *testing.T) {
	content, err := os.ReadFile("testdata/version1/evaluation.txt")
	require.NoError(t, err)
	d := newTestDatabaseAt(t, 4)
	for text := range strings.SplitSeq(strings.TrimSpace(string(content)), "\n\n") {
		input, expected, _ := strings.Cut(text, "\n----\n")
		assert.Equal(t, expected, d.replayAsVersion1(input), input)
	}
	// These routines could not be created now, and still run.
	assert.Contains(t, d.mustExecute("SELECT clear_v(2), claim_row()"), "> 2 | 1")
}
