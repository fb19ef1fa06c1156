package backup

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPipelineEndsBothStagesWithTheFirstError(t *testing.T) {
	failure := errors.New("failure")
	for _, failingStage := range []string{"none", "producer", "consumer", "context"} {
		ctx, cancel := context.WithCancelCause(t.Context())
		var consumed []int
		hasProducerEnded := false
		err := runPipeline(ctx, func(emit func(int) error) (err error) {
			defer func() { hasProducerEnded = true }()
			for i := 0; err == nil && (i < 3 || failingStage == "consumer" || failingStage == "context"); i++ {
				err = emit(i)
			}
			if failingStage == "producer" {
				return failure
			}
			return err
		}, func(item int) error {
			if consumed = append(consumed, item); item == 2 && failingStage == "consumer" {
				return failure
			} else if item == 2 && failingStage == "context" {
				cancel(failure)
			}
			return nil
		})
		cancel(nil)
		require.True(t, hasProducerEnded)
		if failingStage == "none" {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, failure, failingStage)
		}
		if failingStage != "producer" {
			require.Equal(t, []int{0, 1, 2}, consumed, failingStage)
		}
	}
}
