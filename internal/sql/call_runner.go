package sql

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	// MaxRemoteResultBytes bounds the result of a remote call.
	MaxRemoteResultBytes = 64 << 10
	rowCountBytes        = 4
	dataRowType          = 'D'
)

// ErrNeedsTransaction ends a remote call whose outcome only a Transaction can give. SQL cannot catch it.
var ErrNeedsTransaction = errors.New("the statement cannot run as a remote call")

// A remote call ends at the first poll of its Interrupt, which comes after eval.InterruptInterval steps.
func stopRemoteCall() error { return ErrNeedsTransaction }

// CallRunner runs remote calls one after another, and writes their rows in the client's wire format. It has no Transaction and
// builds no Result.
type CallRunner struct {
	engine *Engine
	store  kv.Store
	region txn.Home
	// execution.emit is appendDataRow.
	execution execution
	flat      *plan.FlatRunner

	// role, zoneName and zone are those of the last call, which the next one mostly shares.
	role, zoneName string
	zone           *time.Location

	formats value.Formats
	slots   []value.Value
	columns []Column
	// output has the result from resultOffset on.
	output       []byte
	resultOffset int
}

// NewCallRunner returns a CallRunner that reads store in region.
func (e *Engine) NewCallRunner(store kv.Store, region txn.Home) *CallRunner {
	r := &CallRunner{engine: e, store: store, region: region}
	r.execution.emit = r.appendDataRow
	r.flat = plan.NewFlatRunner(&r.execution.Context, r.execution.emit)
	return r
}

// SplitRemoteResult returns the parts of a result of RunCall, and false if it is too short to be one.
func SplitRemoteResult(result []byte) (dataRows []byte, rowCount int, isValid bool) {
	if len(result) < rowCountBytes {
		return nil, 0, false
	}
	return result[rowCountBytes:], int(binary.BigEndian.Uint32(result)), true
}

// RunCall runs the output of EncodeRemoteCall in c, and returns output with the result appended, or unchanged after an error.
func (r *CallRunner) RunCall(c *catalog.Catalog, encoded, output []byte) ([]byte, error) {
	r.output, r.resultOffset = binary.BigEndian.AppendUint32(output, 0), len(output)
	rowCount, err := r.runStatement(c, encoded)
	if err == nil {
		output = r.output
		binary.BigEndian.PutUint32(output[r.resultOffset:], uint32(rowCount))
	}
	r.output = nil
	r.execution.Reset()
	return output, err
}

func (r *CallRunner) runStatement(c *catalog.Catalog, encoded []byte) (rowCount int64, err error) {
	defer recoverAsError(&err)
	x := &r.execution
	s, err := r.decodeCall(c, encoded)
	if err == nil {
		err = s.authorizeRole(c, r.role)
	}
	if err != nil {
		return 0, err
	}
	x.Store, x.Catalog, x.RegionNames, x.Home, x.Interrupt = r.store, c, r.engine.regionNames, r.region, stopRemoteCall
	x.Role, x.TimeZone, x.Slots, r.columns = r.role, r.zone, r.slots, s.columns
	if flat := s.locality.Flat; flat != nil {
		if rowCount, hasRun, err := r.flat.Run(flat); hasRun {
			return rowCount, err
		}
	}
	if rowCount, err = s.run(x); err == nil && len(x.Notices) > 0 {
		err = ErrNeedsTransaction
	}
	return rowCount, err
}

func (r *CallRunner) decodeCall(c *catalog.Catalog, encoded []byte) (*compiledStatement, error) {
	reader := codec.NewReader(encoded)
	s, err := r.engine.findFingerprinted(c, reader.GetBytes())
	if err != nil {
		return nil, err
	} else if s.locality == nil {
		return nil, ErrNeedsTransaction
	}
	r.execution.Now = txn.Time(reader.GetInt())
	if role := reader.GetBytes(); string(role) != r.role {
		r.role = string(role)
	}
	if start := reader; string(reader.GetBytes()) != r.zoneName {
		zoneReader := start
		zone, err := decodeTimeZone(&zoneReader)
		if err != nil {
			return nil, err
		}
		r.zone, r.zoneName = zone, start.GetString()
	}
	r.formats, r.slots = r.formats[:0], r.slots[:0]
	for _, code := range reader.GetBytes() {
		r.formats = append(r.formats, int16(code))
	}
	for _, parameterType := range s.parameterTypes {
		argument := r.execution.Arena.Decode(&reader)
		if argument.IsReference() || parameterType.IsPersonal {
			reader.Fail()
		}
		r.slots = append(r.slots, argument)
	}
	if reader.Finish() != nil {
		return nil, newCorruptError("call")
	}
	return s, nil
}

func (r *CallRunner) appendDataRow(row []value.Value) (err error) {
	lengthOffset := len(r.output) + 1
	buffer := binary.BigEndian.AppendUint16(append(r.output, dataRowType, 0, 0, 0, 0), uint16(len(row)))
	for index, field := range row {
		column := &r.columns[index]
		if field.IsReference() {
			if field, err = r.revealValue(field.GetReference(), column); err != nil {
				return err
			}
		}
		buffer = field.AppendWireField(buffer, column.Type, r.formats.IsBinary(index), r.zone)
		if len(buffer)-r.resultOffset > MaxRemoteResultBytes {
			return ErrNeedsTransaction
		}
	}
	binary.BigEndian.PutUint32(buffer[lengthOffset:], uint32(len(buffer)-lengthOffset))
	r.output = buffer
	return nil
}

// revealValue is Transaction.Reveal for one value, without its errors.
func (r *CallRunner) revealValue(reference value.Reference, column *Column) (value.Value, error) {
	if reference.Key != nil && reference.Key.GetHome() != r.region {
		if !column.Type.Kind.IsText() {
			return value.Null, ErrNeedsTransaction
		}
		return value.NewText(eval.FormatReference(r.engine.regionNames, reference)), nil
	}
	data, isFound := r.store.Resolve(reference.Reference)
	if !isFound {
		return value.Null, ErrNeedsTransaction
	}
	return decodeResultValue(data, *column)
}
