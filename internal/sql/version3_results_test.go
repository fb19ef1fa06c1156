package sql

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The expected outcomes were recorded with release v0.3, whose programs had version 3, and must never change.
func TestVersion3KeepsItsResults(t *testing.T) {
	content, err := os.ReadFile("testdata/version3/results.txt")
	require.NoError(t, err)
	d := newTestDatabaseAt(t, 4)
	setVersion := func(program []byte) []byte { return append([]byte{3}, program[1:]...) }
	for text := range strings.SplitSeq(strings.TrimSpace(string(content)), "\n\n") {
		input, expected, _ := strings.Cut(text, "\n----\n")
		assert.Equal(t, expected, d.replayConverted(d.gateway.version3, setVersion, input), input)
	}
}
