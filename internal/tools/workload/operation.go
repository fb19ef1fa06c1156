package workload

import "time"

// statement is one SQL statement of the mix.
type statement struct{ name, sql string }

// operation is one scheduled execution of a statement.
type operation struct {
	statement *statement
	arguments []any
	// runBlock, if set, runs between BEGIN and COMMIT instead of statement. Its result becomes the reply's only value.
	runBlock func(*transactionBlock) int64
	// region indexes the region whose gateway runs the statement.
	region int
	// otherRegion indexes the second home of an operation of classCrossBorder or classForeignRead.
	otherRegion int
	class       class
	// roundTrip is the round-trip time from the gateway's region to the farthest home of the operation.
	roundTrip   time.Duration
	isCorporate bool
	// gatewayNumber is 1 plus the index of the gateway, once a connection has taken the operation.
	gatewayNumber int32
	due           time.Time
	// sendDelay is the time from due until a connection took the operation.
	sendDelay time.Duration
	// networkDelay is that connection's. A client in the gateway's region would not have it, so the latency excludes it.
	networkDelay time.Duration
	// finish is called exactly once, and reports whether the operation did work. reply is set if it committed.
	finish func(outcome status, reply result) bool
}

func (op *operation) computeLatency(endedAt time.Time) time.Duration {
	return endedAt.Sub(op.due) - op.networkDelay
}
