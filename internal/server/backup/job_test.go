package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFinishedJobKeepsItsResultAfterAnotherHasStarted(t *testing.T) {
	var runner jobRunner
	for _, id := range []string{"first", "second"} {
		require.NoError(t, runner.startJob(&Request{JobID: id}, func(context.Context, *job) error { return nil }))
		<-runner.last.done
	}
	response, err := runner.controlJob(&Request{Command: GetStatus, JobID: "first"})
	require.NoError(t, err)
	require.True(t, response.IsDone)
}
