package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// convertToVersion2 returns program with the version byte of release v0.2.
func convertToVersion2(program []byte) []byte { return append([]byte{2}, program[1:]...) }

// replayAsVersion2 replays text, which has no personal value, as a program of version 2 and returns its outcome.
func (d *testDatabase) replayAsVersion2(text string) string {
	return d.replayConverted(d.gateway.version2, convertToVersion2, text)
}

func TestVersion2DoesNotUseTheEvaluatorOfVersion1(t *testing.T) {
	d := newTestDatabaseAt(t, 4)
	const text = "SELECT count(*) FROM (SELECT 1 / (2 - n) FROM generate_series(1, 2) n) s"
	assert.Contains(t, d.replayAsVersion1(text), "22012")
	assert.Contains(t, d.replayAsVersion2(text), "> 2")
}
