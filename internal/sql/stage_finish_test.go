package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMayFinishStageFindsTheCallInAProgram(t *testing.T) {
	d := newTestDatabase(t)
	d.isInternal = true
	for text, expected := range map[string]bool{NewStageFinish(1, StageDone).Text: true, "SELECT $1::int + $2::int": false} {
		run := d.startTransaction(text, Reconnaissance, "1", "1")
		require.Equal(t, expected, MayFinishStage(run.EncodeProgram(run.calls)), text)
	}
}
