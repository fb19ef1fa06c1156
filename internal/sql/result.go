package sql

import (
	"slices"
	"strconv"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Result is the outcome of one statement.
type Result struct {
	Columns []Column
	Rows    [][]value.Value
	Tag     string
	// Notices have the severity WARNING if their code is of class 01, and else NOTICE.
	Notices []*sqlerr.Error
	// MayDisclose means that Rows may hold results of domicile.disclose, which have no origin.
	MayDisclose bool
	// PersonalOrigins is for the gateway to set, from ListPersonalOrigins, if rows may be sent later.
	PersonalOrigins []PersonalOrigin

	tagCount int64
	// partial and cursor may be nil.
	partial *partialResult
	cursor  *lockingCursor
	// oracle is nil unless the transaction has copied a value to another partition.
	oracle *eval.Oracle
}

// PersonalOrigin says that a row of a Result has a personal value that derives from stored data.
type PersonalOrigin struct {
	RowIndex int
	// Key is a row of the value's data subject. It is nil if the value derives from several subjects.
	Key txn.Key
}

// ListPersonalOrigins returns the origins of the values of home, in row order. It must precede Reveal.
func (r *Result) ListPersonalOrigins(home txn.Home) (origins []PersonalOrigin) {
	for i, row := range r.Rows {
		for _, v := range row {
			if !v.IsReference() {
				continue
			}
			if reference := v.GetReference(); reference.Key != nil && reference.Key.GetHome() == home {
				origins = append(origins, PersonalOrigin{RowIndex: i, Key: r.oracle.FindOrigin(reference)})
			}
		}
	}
	return origins
}

// singleRowTags spares the most frequent tags an allocation.
var singleRowTags = map[string]string{"SELECT": "SELECT 1", "INSERT 0": "INSERT 0 1", "UPDATE": "UPDATE 1", "DELETE": "DELETE 1"}

func (s *compiledStatement) formatTag(tagCount int64, definition *definitionResult) string {
	switch {
	case s.isDefinition():
		return definition.tag
	case !s.tagHasRowCount:
		return s.command
	case tagCount == 1:
		return singleRowTags[s.command]
	}
	return s.command + " " + strconv.FormatInt(tagCount, 10)
}

func (p *Prepared) newResult(tagCount int64, definition *definitionResult, rows [][]value.Value, notices []*sqlerr.Error) *Result {
	return &Result{
		Columns: p.Columns, Rows: rows, Tag: p.compiled.formatTag(tagCount, definition), Notices: notices,
		MayDisclose: p.compiled.effects.Discloses, tagCount: tagCount,
	}
}

// The results of a replay are resultsVersion and then one entry for each statement that ran:
//
//	entryResult, tag count, notices, [DDL: tag], row count, values
//	entryError, the error that ended the transaction, the notices of its statement
//
// Before them, entryGatewayCallCount has the number of uses of eval.Context.CallGateway, unless that is 0.
const (
	resultsVersion = 1

	entryResult           = 0
	entryError            = 1
	entryGatewayCallCount = 2
)

// insertGatewayCallCount adds count to encoded results that lack it.
func insertGatewayCallCount(results []byte, count int) []byte {
	if count == 0 {
		return results
	}
	entry := codec.Writer{entryGatewayCallCount}
	entry.PutUint(uint64(count))
	return slices.Insert(results, 1, entry...)
}

// CountGatewayCalls returns how many calls of session functions the replay that returned results has reached.
func CountGatewayCalls(results []byte) int {
	r := codec.NewReader(results)
	if r.GetByte() != resultsVersion || r.GetByte() != entryGatewayCallCount {
		return 0
	}
	return int(r.GetUint())
}

// encodeResult appends the result of the statement that just ran, and its rows if includesRows.
func (x *execution) encodeResult(tagCount int64, includesRows bool) {
	w := &x.encodedResults
	encodeResultHeader(w, tagCount, x.Notices)
	if x.statement.isDefinition() {
		w.PutString(x.definition.tag)
	}
	if !includesRows {
		w.PutUint(0)
		return
	}
	w.PutUint(uint64(x.rowCount))
	*w = append(*w, x.encodedRows...)
}

func encodeResultHeader(w *codec.Writer, tagCount int64, notices []*sqlerr.Error) {
	w.PutByte(entryResult)
	w.PutInt(tagCount)
	codec.PutList(w, notices, (*sqlerr.Error).Encode)
}

// EncodeResults takes the results of the reconnaissance of calls since Restart, and returns what Replay would return on the same
// rows. It returns nil unless all calls have succeeded and a replay has nothing to check beyond the reads with kv.DeclareOnly.
func (t *Transaction) EncodeResults(calls []*Call, results []*Result) []byte {
	if len(results) != len(calls) || t.attempt.budget.HasSkippedError || t.attempt.budget.HasDeferredChecks() {
		return nil
	}
	w := append(make(codec.Writer, 0, 32), resultsVersion)
	for i, result := range results {
		if calls[i].hasDigest || calls[i].Prepared.compiled.isDefinition() {
			return nil
		}
		encodeResultHeader(&w, result.tagCount, result.Notices)
		w.PutUint(uint64(len(result.Rows)))
		for _, row := range result.Rows {
			encodeRow(&w, row)
		}
	}
	return insertGatewayCallCount(w, t.attempt.budget.GatewayCallCount)
}

func decodeResult(r *codec.Reader, p *Prepared) *Result {
	tagCount, notices := r.GetInt(), codec.GetList(r, sqlerr.DecodeError)
	var definition definitionResult
	if p.compiled.isDefinition() {
		definition.tag = r.GetString()
	}
	return p.newResult(tagCount, &definition, decodeRows(r, len(p.Columns)), notices)
}

func decodeRows(r *codec.Reader, width int) [][]value.Value {
	// A row may have no column and so no byte, but each value has one.
	rowCount := r.GetUint()
	if rowCount > maxSequencedResultBytes/rowOverheadBytes || int(rowCount)*width > len(r.GetRemaining()) {
		r.Fail()
		return nil
	}
	return splitRows(decodeValues(r, int(rowCount)*width), int(rowCount))
}

func decodeValues(r *codec.Reader, count int) []value.Value {
	values := make([]value.Value, count)
	for i := range values {
		values[i] = value.Decode(r)
	}
	return values
}

// DecodeResults decodes what Replay returned for the program of calls: the results of the statements
// that ran, and then the *sqlerr.Error that ended the transaction, if one did. The Result of a call
// that was passed to ExpectResult has no rows, since the client has them already.
func (t *Transaction) DecodeResults(calls []*Call, data []byte) ([]*Result, error) {
	r := codec.NewReader(data)
	if r.GetByte() != resultsVersion {
		r.Fail()
	}
	results := make([]*Result, 0, len(calls))
	var failure error
	for failure == nil && len(r.GetRemaining()) > 0 {
		switch entry := r.GetByte(); {
		case entry == entryGatewayCallCount:
			r.GetUint()
		case entry == entryError:
			decoded := sqlerr.DecodeError(&r)
			decoded.Notices = codec.GetList(&r, sqlerr.DecodeError)
			failure = decoded
		case entry == entryResult && len(results) < len(calls):
			results = append(results, decodeResult(&r, calls[len(results)].Prepared))
		default:
			r.Fail()
		}
	}
	if r.Finish() != nil || failure == nil && len(results) < len(calls) {
		return nil, newCorruptError("result")
	}
	return results, failure
}

func newCorruptError(object string) error {
	return sqlerr.New(sqlerr.DataCorrupted, "the encoded %s of a transaction is malformed, or of an unknown version", object)
}
