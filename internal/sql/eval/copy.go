package eval

// Copy is the state that the rows of a COPY FROM, which are separate statements, pass on to its last row.
type Copy struct {
	// IsRunning is set while one of its rows runs. RowCount includes that row.
	IsRunning bool
	RowCount  int
	// PostponedChecks holds the foreign keys that a later row may still satisfy.
	PostponedChecks []PostponedCheck
	// Snapshot has the rows from before its first row. It is nil if no row has needed one.
	Snapshot *Snapshot
}

// PostponedCheck is a constraint of the row of a COPY with RowNumber, which counts from 1.
type PostponedCheck struct {
	RowNumber int
	Run       func(*Context) error
}
