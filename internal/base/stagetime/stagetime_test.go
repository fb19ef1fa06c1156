package stagetime

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeterCountsTurnsAndTheFirstWaitOfEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin = time.Now().Add(-time.Nanosecond)
		var m Meter
		m.EndTurn()
		for range 2 {
			m.NoteQueued()
			time.Sleep(time.Second)
		}
		m.StartTurn()
		time.Sleep(3 * time.Second)
		require.Equal(t, 3*time.Second, m.GetReading("", "").BusyTime, "the turn in progress counts")
		m.EndTurn()
		time.Sleep(time.Minute)
		m.StartTurn()
		time.Sleep(time.Second)
		m.EndTurn()
		require.Equal(t, Reading{Stage: "engine", Part: "eu", BusyTime: 4 * time.Second, WaitTime: 2 * time.Second, WaitCount: 1}, m.GetReading("engine", "eu"))
	})
}
