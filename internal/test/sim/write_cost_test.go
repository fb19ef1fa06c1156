package sim

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/frontend/gateway"
)

// sumGatewayAllocations returns the totals of the memory profile for the gateways' transactions, without the simulation's own parts.
func sumGatewayAllocations() (objectCount, byteCount int64) {
	runtime.GC()
	runtime.GC() // the profile lags by up to two cycles
	recordCount, _ := runtime.MemProfile(nil, true)
	records := make([]runtime.MemProfileRecord, 2*recordCount)
	recordCount, _ = runtime.MemProfile(records, true)
	for _, record := range records[:recordCount] {
		frames := runtime.CallersFrames(record.Stack())
		for frame, hasMore := frames.Next(); hasMore && !strings.Contains(frame.Function, "/test/sim."); frame, hasMore = frames.Next() {
			if strings.Contains(frame.Function, "/frontend/gateway.") {
				objectCount, byteCount = objectCount+record.AllocObjects, byteCount+record.AllocBytes
				break
			}
		}
	}
	return objectCount, byteCount
}

// The memory profile is that of the process, so this test is not parallel.
func TestAllocationsOfWrites(t *testing.T) {
	s, client := startShardedRegion(t)
	remoteIDs := s.listRemoteAccounts(client)
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	for _, limit := range []struct {
		text                         string
		maxObjectCount, maxByteCount int64
	}{
		{"UPDATE accounts SET balance = $2 + 50 WHERE home = 'eu' AND id = $1", 66, 10_500},
		{"SELECT transfer('eu', $1, 'eu', $2, 1)", 104, 16_000},
	} {
		runWrite := func() {
			calls := s.buildCalls(limit.text, remoteIDs[0], remoteIDs[1])
			write := &sqlTransaction{sqlRequest: sqlRequest{calls: calls, mode: gateway.ReadFresh, timeout: statementTimeout}}
			client.startSQLTransaction(write)
			s.runUntil(func() bool { return write.isFinished })
			require.NoError(t, write.err)
		}
		runWrite()
		const runCount = 20
		runtime.MemProfileRate = 1
		earlierObjectCount, earlierByteCount := sumGatewayAllocations()
		for range runCount {
			runWrite()
		}
		objectCount, byteCount := sumGatewayAllocations()
		objectCount, byteCount = (objectCount-earlierObjectCount)/runCount, (byteCount-earlierByteCount)/runCount
		t.Logf("%d objects and %d bytes for %s", objectCount, byteCount, limit.text)
		require.Positive(t, objectCount)
		assert.LessOrEqual(t, objectCount, limit.maxObjectCount, limit.text)
		assert.LessOrEqual(t, byteCount, limit.maxByteCount, limit.text)
	}
}
