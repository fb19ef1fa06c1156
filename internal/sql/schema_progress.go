package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Progress is how far one home has come in a pass over the rows of tables. It is stored with the rows
// that each step writes, so any node can run the next step.
type Progress struct {
	// ID is that of a staged change, or the DroppedPersonalCount of a table.
	ID    int64
	State StageState
	// Failure is set in StageFailed.
	Failure *sqlerr.Error
	// Draws holds the last draws of the home's fills.
	Draws eval.FillDraws
	// validationCount counts the finished ones of Catalog.ListDroppedValidations, which precede the tables.
	validationCount int64
	table           int64
	cursor          []byte
}

// DecodeProgress returns the progress of the pass id in stored, which may be absent or of an earlier pass.
func DecodeProgress(stored row.Row, id int64) Progress {
	var p Progress
	var data row.Field
	rest := decodeIntegers(stored, &p.ID, (*int64)(&p.State), &p.table).DecodeNext(&data)
	if p.ID != id {
		return Progress{ID: id}
	}
	for rest = decodeIntegers(rest, &p.validationCount); len(rest) > 0; {
		var draw eval.FillDraw
		var definitionCount int64
		rest = decodeIntegers(rest, &draw.CounterID, &draw.Value, (*int64)(&draw.Order.Now), &definitionCount)
		draw.Order.DefinitionCount = int(definitionCount)
		p.Draws = append(p.Draws, draw)
	}
	if p.cursor = data.Bytes; p.State == StageFailed {
		r := codec.NewReader(data.Bytes)
		p.Failure = sqlerr.DecodeError(&r)
	}
	return p
}

func (p *Progress) encode() row.Row {
	encoded := row.Row{}.AppendInt(p.ID).AppendInt(int64(p.State)).AppendInt(p.table).AppendString(string(p.cursor))
	if p.validationCount == 0 && len(p.Draws) == 0 {
		return encoded // as before program version 3
	}
	encoded = encoded.AppendInt(p.validationCount)
	for _, draw := range p.Draws {
		encoded = encoded.AppendInt(draw.CounterID).AppendInt(draw.Value).AppendInt(int64(draw.Order.Now)).AppendInt(int64(draw.Order.DefinitionCount))
	}
	return encoded
}

// updateProgress calls advance with the progress of the pass id at key, if that is running, and stores it.
func updateProgress(c *eval.Context, key txn.Key, id int64, advance func(*Progress) error) (Progress, error) {
	stored, err := c.Store.Get(key, kv.ForWrite)
	p := DecodeProgress(stored, id)
	if err != nil || p.State != StageRunning {
		return p, err
	}
	if err := advance(&p); err != nil {
		return p, err
	}
	return p, putSystemRow(c, key, p.encode())
}

// BuildStageProgressKey returns the key of the Progress of home on the staged change.
func BuildStageProgressKey(home txn.Home) txn.Key {
	return txn.NewKey(home, progressRelation).AppendInt(0)
}

// BuildClearingProgressKey returns the key of the Progress of home on the dropped columns of a table.
func BuildClearingProgressKey(home txn.Home, id txn.RelationID) txn.Key {
	return txn.NewKey(home, progressRelation).AppendInt(int64(id))
}

const (
	stageStepText        = "SELECT domicile.advance_change($1, $2)"
	clearingStepText     = "SELECT domicile.clear_dropped_fields($1)"
	spanClearingStepText = "SELECT domicile.clear_dropped_span($1)"
	rowClearingStepText  = "CALL domicile.clear_dropped_rows($1, $2)"
)

// IsPassStep reports whether text is that of NewStageStep, or of a step that clears dropped columns. Writers do a pass's work on the
// rows that they change, so they can add only reads to the footprint of a step.
func IsPassStep(text string) bool {
	return text == stageStepText || text == clearingStepText || text == spanClearingStepText || text == rowClearingStepText
}

// NewStageStep returns the query that does the next step of the change id in home. It returns the
// encoded Progress.
func NewStageStep(id int64, home txn.Home) InternalCall {
	return newIntegerCall(stageStepText, id, int64(home))
}

func advanceChange(c *eval.Context, arguments []value.Value) (value.Value, error) {
	stage, err := findStage(c, arguments[0])
	if err != nil {
		return value.Null, err
	}
	home, visible := txn.Home(arguments[1].GetInt()), c.Catalog
	c.Catalog = stage.Next
	defer func() { c.Catalog = visible }()
	p, err := updateProgress(c, BuildStageProgressKey(home), stage.ID, func(p *Progress) (err error) {
		if validations := stage.Next.ListDroppedValidations()[p.validationCount:]; len(validations) > 0 {
			return p.advanceValidation(c, stage, validations[0], home)
		}
		c.FillDraws = p.Draws
		remaining := slices.DeleteFunc(stage.Next.ListPendingTables(), func(t *catalog.Table) bool { return int64(t.ID) < p.table || !t.MayHaveRowsIn(home) })
		if len(remaining) > 0 {
			if p.cursor, err = ddl.CompleteStep(c, remaining[0], stage.Base.GetTable(remaining[0].ID), home, p.cursor); p.cursor == nil {
				p.table, remaining = int64(remaining[0].ID)+1, remaining[1:]
			}
		}
		if !c.IsBeforeVersion3 {
			p.Draws = c.FillDraws
		}
		if len(remaining) == 0 {
			p.State = StageDone
		}
		return err
	})
	return value.NewBytea(p.encode()), err
}

// advanceValidation does the next step of validation, one of c.Catalog, in home. It replaces c.Catalog.
func (p *Progress) advanceValidation(c *eval.Context, stage *catalog.Stage, validation *catalog.DroppedValidation, home txn.Home) (err error) {
	if validation.Table.MayHaveRowsIn(home) {
		c.Catalog = c.Catalog.BuildValidationCatalog(validation)
		p.cursor, err = ddl.CompleteStep(c, validation.Table, stage.Base.GetTable(validation.Table.ID), home, p.cursor)
	}
	if len(p.cursor) == 0 {
		p.validationCount++
	}
	return err
}

// NewStageFailure returns the call that records why home cannot do its work on the change id.
func NewStageFailure(id int64, home txn.Home, failure *sqlerr.Error) InternalCall {
	var w codec.Writer
	failure.Encode(&w)
	return InternalCall{"CALL domicile.fail_change($1, $2, $3)", []value.Value{value.NewInt(id), value.NewInt(int64(home)), value.NewBytea(w)}}
}

func failChange(c *eval.Context, arguments []value.Value) (value.Value, error) {
	stage, err := findStage(c, arguments[0])
	if err == nil {
		_, err = updateProgress(c, BuildStageProgressKey(txn.Home(arguments[1].GetInt())), stage.ID, func(p *Progress) error {
			p.State, p.cursor = StageFailed, arguments[2].GetBytes()
			return nil
		})
	}
	return value.Null, err
}

// NewClearingStep returns the query that deletes some values of a table's dropped personal columns in
// the gateway's home. It returns the encoded Progress.
func NewClearingStep(id txn.RelationID) InternalCall {
	return newIntegerCall(clearingStepText, int64(id))
}

func clearDroppedFields(c *eval.Context, arguments []value.Value) (value.Value, error) {
	t := c.Catalog.GetTable(txn.RelationID(arguments[0].GetInt()))
	if t == nil {
		return value.Null, newCatalogConflictError()
	}
	key := BuildClearingProgressKey(c.Home, t.ID)
	// This drops no value. It makes each node's purge.Point list the step while it is pending, like an erasure.
	if err := c.Store.Erase(txn.NewPrefixSpan(key)); err != nil {
		return value.Null, err
	}
	p, err := updateProgress(c, key, int64(t.DroppedPersonalCount), func(p *Progress) (err error) {
		if p.cursor, err = table.ClearDroppedFields(c, t, p.BuildUnclearedSpan(c.Home, t.ID)); p.cursor == nil {
			p.State = StageDone
		}
		return err
	})
	return value.NewBytea(p.encode()), err
}

// BuildUnclearedSpan returns the rows of the table id in home that the pass of NewClearingStep has yet to visit.
func (p *Progress) BuildUnclearedSpan(home txn.Home, id txn.RelationID) txn.Span {
	return table.BuildRemainingSpan(home, id, p.cursor)
}

// NewSpanClearingStep returns the query that does the work of NewClearingStep on the first rows of span, which lies in one table,
// and stores no Progress. It returns the key up to which it has cleared span. It needs cluster version 5.
func NewSpanClearingStep(span txn.Span) InternalCall {
	var w codec.Writer
	span.Encode(&w)
	return InternalCall{spanClearingStepText, []value.Value{value.NewBytea(w)}}
}

func clearDroppedSpan(c *eval.Context, arguments []value.Value) (value.Value, error) {
	span := txn.DecodeSpan(new(codec.NewReader(arguments[0].GetBytes())))
	t := c.Catalog.GetTable(span.Start.GetRelation())
	if t == nil {
		return value.Null, newCatalogConflictError()
	}
	cursor, err := table.ClearDroppedFields(c, t, span)
	if cursor == nil {
		return value.NewBytea(span.End), err
	}
	return value.NewBytea(table.BuildRemainingSpan(c.Home, t.ID, cursor).Start), err
}

// NewRowClearingStep returns the call that does the work of NewClearingStep on the rows of the table id at keys, and stores no
// Progress. It needs cluster version 5.
func NewRowClearingStep(id txn.RelationID, keys []txn.Key) InternalCall {
	var w codec.Writer
	codec.PutList(&w, keys, func(key txn.Key, w *codec.Writer) { w.PutBytes(key) })
	return InternalCall{rowClearingStepText, []value.Value{value.NewInt(int64(id)), value.NewBytea(w)}}
}

func clearDroppedRows(c *eval.Context, arguments []value.Value) (value.Value, error) {
	t := c.Catalog.GetTable(txn.RelationID(arguments[0].GetInt()))
	if t == nil {
		return value.Null, newCatalogConflictError()
	}
	keys := codec.GetList(new(codec.NewReader(arguments[1].GetBytes())), func(r *codec.Reader) txn.Key { return r.GetBytes() })
	return value.Null, table.FindDroppedFields(t).ClearRows(c, keys)
}
