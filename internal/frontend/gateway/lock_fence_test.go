package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func TestGlobalRecordFailsBehindTheFenceOfItsHold(t *testing.T) {
	engine, era := sql.NewEngine([]string{"eu"}), &eraState{catalog: catalog.NewEmpty()}
	store := workspace.NewBuffer(globallog.NewEmptySnapshot())
	replayUnderHolds := func(internal sql.InternalCall, tickets ...int64) (isCommitted bool) {
		s := newSession(&Gateway{Config: Config{Engine: engine}}, &Settings{})
		s.inheritedLockTickets = tickets
		call, err := parseInternalCall(internal)
		require.NoError(t, err)
		write := &transaction{sql: engine.NewTransaction(sql.Environment{}), calls: []Call{call}, bound: make([]*sql.Call, 1), isGlobal: true}
		require.NoError(t, s.writer.bindCall(write, era, 0))
		calls, err := s.writer.listRecordCalls(write, era)
		require.NoError(t, err)
		_, isCommitted, err = engine.Replay(era.catalog, store, write.sql.EncodeProgram(calls), true)
		require.NoError(t, err)
		return isCommitted
	}
	write := sql.NewCounterReset(1, 100, true)
	require.True(t, replayUnderHolds(write, 7, 8))
	require.True(t, replayUnderHolds(sql.NewLockFence(8, txn.Time(1))))
	require.True(t, replayUnderHolds(sql.NewLockFence(9, txn.Time(2))))
	require.False(t, replayUnderHolds(write, 7, 8))
	require.True(t, replayUnderHolds(write, 7))
}
