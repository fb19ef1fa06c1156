package background

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestCallReportsPanicsWithoutTheirValues(t *testing.T) {
	initialCount := GetPanicCount()
	require.Equal(t, io.EOF, Call(func() error { return io.EOF }))
	var errs []error
	err := Call(func() error { return errs[0] })
	require.ErrorIs(t, err, ErrPanic)
	require.Regexp(t, `index out of range .* at .*background_test\.go:\d+`, err.Error())
	err = Guard(func() error { panic("canary") })()
	require.ErrorIs(t, err, ErrPanic)
	require.NotContains(t, err.Error(), "canary")
	require.Equal(t, initialCount+2, GetPanicCount())
}

func TestSuperviseRestartsAJobUntilItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		var runCount int
		Supervise(t.Context(), slog.New(slog.NewTextHandler(&output, nil)), "sweep", func(context.Context) {
			if runCount++; runCount < 3 {
				panic(runCount)
			}
		})
		require.Equal(t, 3, runCount)
		require.Equal(t, 2, bytes.Count(output.Bytes(), []byte("job=sweep")))
	})
}
