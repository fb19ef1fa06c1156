package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/background"
)

func TestPanicsOfBackgroundWorkBecomeErrors(t *testing.T) {
	_, err := callWithTimeout(time.Minute, func() (int, error) { panic("call") })
	require.ErrorIs(t, err, background.ErrPanic)
	require.ErrorIs(t, visitConcurrently([]int{1}, func(*int) { panic("visit") }), background.ErrPanic)
	require.ErrorIs(t, runPipeline(t.Context(), func(func(int) error) error { panic("produce") }, nil), background.ErrPanic)
	require.ErrorIs(t, runPipeline(t.Context(), func(emit func(int) error) error { return emit(1) }, func(int) error { panic("consume") }), background.ErrPanic)
}
