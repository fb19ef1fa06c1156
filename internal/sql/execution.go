package sql

import (
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	// maxSequencedResultBytes bounds the result rows of a sequenced transaction, which travel to the
	// gateway in one message.
	maxSequencedResultBytes = 64 << 20
	// maxRetainedBytes and maxRetainedValues bound each buffer of a pooled execution.
	maxRetainedBytes  = 64 << 10
	maxRetainedValues = 2048
)

// rowSink says what an execution does with result rows. It never affects the outcome.
type rowSink uint8

const (
	discardRows rowSink = iota
	collectRows
	encodeRows
)

// execution is the state of one Run or Replay. Executions are pooled with their buffers.
type execution struct {
	eval.Context
	interpreter plpgsql.State
	// emit is receiveRow, bound once.
	emit plan.Emit
	// committedCatalog is the catalog that the transaction started with.
	committedCatalog *catalog.Catalog
	// seesVersion4Roles is Engine.SeesVersion4Roles.
	seesVersion4Roles bool
	// resultBytes is the size of the transaction's result rows so far.
	resultBytes int
	// hasWrites means that a statement so far may have written.
	hasWrites bool

	// These fields describe the statement in progress.
	statement   *compiledStatement
	sink        rowSink
	rowCount    int
	rowValues   []value.Value // the collected rows, concatenated
	encodedRows codec.Writer
	definition  definitionResult
	// lockedRows becomes lockingCursor.lockedRows.
	lockedRows [][]eval.LockedRow

	// These are the buffers of Replay.
	programStatements []*compiledStatement
	encodedResults    codec.Writer
	previousRole      string
}

func newExecution() *execution {
	x := &execution{}
	x.emit = x.receiveRow
	x.interpreter.Reset()
	return x
}

func (e *Engine) acquireExecution(c *catalog.Catalog, store kv.Store, mode eval.Mode) *execution {
	x := e.executions.Get().(*execution)
	x.Store, x.Mode, x.RegionNames, x.Host, x.Catalog = store, mode, e.regionNames, &x.interpreter, c
	x.ListPendingNodes, x.FindUnrecordedErasures, x.ListBucketOwners = e.ListPendingNodes, e.FindUnrecordedErasures, e.ListBucketOwners
	x.committedCatalog, x.CompileRowExpression, x.seesVersion4Roles = c, ddl.CompileRowExpression, e.SeesVersion4Roles
	x.CompileKeptViolationTest = plan.CompileKeptViolationTest
	x.Meter = &x.Context
	if c != nil {
		x.ClusterVersion = c.ClusterVersion
	}
	return x
}

func (e *Engine) releaseExecution(x *execution) {
	if cap(x.encodedRows) > maxRetainedBytes || cap(x.encodedResults) > maxRetainedBytes || cap(x.rowValues) > maxRetainedValues {
		return
	}
	x.Reset()
	x.interpreter.Reset()
	clear(x.programStatements)
	x.programStatements, x.encodedResults = x.programStatements[:0], x.encodedResults[:0]
	clear(x.rowValues)
	x.lockedRows = nil
	x.resultBytes, x.hasWrites, x.committedCatalog, x.statement, x.rowValues = 0, false, nil, nil, x.rowValues[:0]
	e.executions.Put(x)
}

// runStatement runs s with the arguments in x.Slots, and returns the row count of its command tag.
func (x *execution) runStatement(s *compiledStatement, sink rowSink) (tagCount int64, err error) {
	defer recoverAsError(&err)
	x.statement, x.sink, x.rowCount, x.encodedRows, x.definition = s, sink, 0, x.encodedRows[:0], definitionResult{}
	x.Notices, x.MemoryBytes = nil, 0
	if x.ClusterVersion >= 5 {
		x.TakeSteps() // a reconnaissance has an execution for each statement, so a replay must carry no steps over either
	}
	if err := x.ChargeStep(); err != nil {
		return 0, err
	}
	if err := s.authorizeRole(x.Catalog, x.Role); err != nil {
		return 0, err
	}
	for i := 0; s.effects.WritesGlobal && i < len(s.dependencies.tables); i++ {
		if err := s.dependencies.tables[i].CheckWritable(); err != nil {
			return 0, err
		}
	}
	tagCount, err = s.run(x)
	// A transaction that never writes is not logged, and so may compare anything.
	x.hasWrites = x.hasWrites || s.effects.HasWrites()
	if refusal := x.Oracle.GetComparisonError(); refusal != nil && x.hasWrites && (err == nil || eval.FindRecoverableError(err) != nil) {
		return 0, refusal
	}
	if failure, isSQL := errors.AsType[*sqlerr.Error](err); isSQL && len(x.Notices) > 0 {
		withNotices := *failure // the original may be shared between executions
		withNotices.Notices = x.Notices
		return tagCount, &withNotices
	}
	return tagCount, err
}

func (x *execution) receiveRow(row []value.Value) error {
	if x.statement.returnsPersonal {
		if err := x.checkReferences(row); err != nil {
			return err
		}
	}
	byteCount := rowOverheadBytes
	for _, v := range row {
		byteCount += v.GetSize()
	}
	if err := x.ReserveMemory(byteCount); err != nil {
		return err
	}
	if x.Mode != eval.ReadOnly {
		if x.resultBytes += byteCount; x.resultBytes > maxSequencedResultBytes {
			return sqlerr.New(sqlerr.ProgramLimitExceeded, "write transaction returns more than %d MiB", maxSequencedResultBytes>>20)
		}
	}
	x.rowCount++
	if x.statement.effects.LocksRows && x.Portal.IsPartial() {
		x.lockedRows, x.LockedRows = append(x.lockedRows, x.LockedRows), nil
	}
	if x.rowCount == int(x.Portal.RowLimit) && x.statement.command == "SELECT" {
		x.IsPastRowLimit = true
	}
	switch x.sink {
	case collectRows:
		x.rowValues = append(x.rowValues, row...)
	case encodeRows:
		encodeRow(&x.encodedRows, row)
	}
	return nil
}

// rowOverheadBytes is the size of a slice header.
const rowOverheadBytes = 24

// takeRows returns the collected rows, in memory that x does not reuse.
func (x *execution) takeRows() [][]value.Value {
	if cap(x.rowValues) > maxRetainedValues {
		return splitRows(x.rowValues, x.rowCount) // releaseExecution discards x
	}
	// A row without columns is never nil, whether or not x has been used before.
	return splitRows(append([]value.Value{}, x.rowValues...), x.rowCount)
}

// splitRows divides values into rowCount rows of equal width. It returns nil for no row.
func splitRows(values []value.Value, rowCount int) [][]value.Value {
	if rowCount == 0 {
		return nil
	}
	rows, width := make([][]value.Value, rowCount), len(values)/rowCount
	for i := range rows {
		rows[i], values = values[:width:width], values[width:]
	}
	return rows
}

// checkReferences refuses a row that Reveal could not present. Doing so during execution keeps a
// transaction from committing and then failing at the gateway.
func (x *execution) checkReferences(row []value.Value) error {
	for i, v := range row {
		if !v.IsReference() {
			continue
		}
		switch column, key := x.statement.columns[i], v.GetReference().Key; {
		case key == nil || key.GetHome() == x.Home:
		case x.IsDump:
			return sqlerr.New(sqlerr.InsufficientPrivilege, `column "%s" holds a personal value of home %q, which cannot be dumped in region %q`,
				column.Name, x.GetHomeName(key.GetHome()), x.GetHomeName(x.Home)).WithHint("Use 'domicile backup', or give pg_dump --schema-only or --exclude-table-data.")
		case !column.Type.Kind.IsText():
			return sqlerr.New(sqlerr.InsufficientPrivilege, `column "%s" holds a personal value of home %q, which cannot be read in region %q`,
				column.Name, x.GetHomeName(key.GetHome()), x.GetHomeName(x.Home)).WithHint("Select domicile.ref(%s) to get its reference.", column.Name)
		}
	}
	return nil
}

func encodeRow(w *codec.Writer, row []value.Value) {
	for _, v := range row {
		v.Encode(w)
	}
}

// computeDigest returns the digest of what a client saw of one statement.
func computeDigest(tag string, encodedRows []byte, notices []*sqlerr.Error) uint64 {
	var w codec.Writer
	w.PutString(tag)
	w.PutFixed64(xxhash.Sum64(encodedRows))
	codec.PutList(&w, notices, (*sqlerr.Error).Encode)
	return xxhash.Sum64(w)
}
