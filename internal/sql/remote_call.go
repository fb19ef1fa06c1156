package sql

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A remote call is a SELECT on one partition, which a gateway has the partition's owner run. Both encodings hold plain
// personal values, so neither may leave the gateway's region or be stored.
//
//	call:   descriptor, now, role, time zone, the arguments and then the literals
//	result: row count, values

// maxRemoteCallBytes bounds the text and the arguments of a remote call, and so the time to compile it.
const maxRemoteCallBytes = 4 << 10

// Location is where the rows of a remote call are.
type Location struct {
	Home   txn.Home
	Bucket txn.Bucket
	// ReadsGlobal and ReadsPersonal are those of plan.Locality.
	ReadsGlobal, ReadsPersonal bool
}

// LocateCall returns the one bucket that p reads with the client's arguments, and false if it is no remote call.
func (e *Engine) LocateCall(p *Prepared, arguments []value.Value, zone *time.Location) (Location, bool) {
	locality := p.compiled.locality
	if locality == nil || len(arguments) != len(p.ParameterTypes) {
		return Location{}, false
	}
	location := Location{ReadsGlobal: locality.ReadsGlobal, ReadsPersonal: locality.ReadsPersonal}
	for i := range locality.Partitions {
		partition := &locality.Partitions[i]
		home, hasHome := partition.TableHome, true
		if partition.HomeName != nil {
			home, hasHome = eval.LookupHome(e.regionNames, p.evaluateOperand(partition.HomeName, arguments, zone).GetText())
		}
		partitionValue := p.evaluateOperand(&partition.Value, arguments, zone)
		if !hasHome || partitionValue.IsNull() {
			return Location{}, false
		}
		bucket := partitionValue.AppendKey(txn.NewKey(home, 0)).GetBucket()
		if i > 0 && (home != location.Home || bucket != location.Bucket) {
			return Location{}, false
		}
		location.Home, location.Bucket = home, bucket
	}
	return location, true
}

// evaluateOperand returns NULL for a literal that does not parse.
func (p *Prepared) evaluateOperand(operand *plan.Operand, arguments []value.Value, zone *time.Location) value.Value {
	switch {
	case operand.Slot == plan.NoSlot:
		return operand.Constant
	case operand.Slot < p.Statement.ParameterCount:
		return arguments[operand.Slot]
	}
	parsed, err := p.parseLiteral(operand.Slot-p.Statement.ParameterCount, zone)
	if err != nil {
		return value.Null
	}
	return parsed
}

// EncodeRemoteCall returns the input of RunRemoteCall for a call that LocateCall has accepted. It uses the time, the
// role and the time zone of environment. It returns nil if the call is too large, or if Bind would refuse a literal.
func (p *Prepared) EncodeRemoteCall(arguments []value.Value, environment *Environment) []byte {
	const typicalFieldBytes = 96
	w := make(codec.Writer, 0, len(p.source.descriptor)+typicalFieldBytes)
	w.PutBytes(p.source.descriptor)
	w.PutInt(int64(environment.Now))
	w.PutString(environment.Role)
	encodeTimeZone(&w, environment.TimeZone)
	for _, argument := range arguments[:p.Statement.ParameterCount] {
		if len(w)+argument.GetSize() > maxRemoteCallBytes {
			return nil
		}
		argument.Encode(&w)
	}
	for i := range p.Statement.Literals {
		literal, err := p.parseLiteral(i, environment.TimeZone)
		if err != nil || len(w)+literal.GetSize() > maxRemoteCallBytes {
			return nil
		}
		literal.Encode(&w)
	}
	return w
}

// RunRemoteCall runs the output of EncodeRemoteCall on store, and appends the input of DecodeRemoteResult to w unless it
// fails. environment supplies what the call does not.
func (e *Engine) RunRemoteCall(c *catalog.Catalog, store kv.Store, environment Environment, encoded []byte, w *codec.Writer) (err error) {
	defer recoverAsError(&err)
	r := codec.NewReader(encoded)
	source, err := e.findFingerprinted(c, r.GetBytes())
	if err != nil {
		return err
	}
	environment.Now, environment.Role = txn.Time(r.GetInt()), r.GetString()
	environment.TimeZone, err = decodeTimeZone(&r)
	arguments := decodeValues(&r, len(source.parameterTypes))
	if err != nil || r.Finish() != nil || slices.ContainsFunc(arguments, value.Value.IsReference) {
		return newCorruptError("call")
	}
	t := e.NewTransaction(environment)
	call := &Call{Prepared: e.newPrepared(c, nil, nil, source), transaction: t, role: environment.Role, zone: environment.TimeZone}
	err = t.bindArguments(call, arguments)
	if err != nil {
		return err
	}
	result, err := t.Run(c, store, call, ReadOnly)
	if err == nil {
		err = t.Reveal(result, store.Resolve)
	}
	if err == nil {
		codec.PutList(w, result.Rows, func(row []value.Value, w *codec.Writer) { encodeRow(w, row) })
	}
	return err
}

// DecodeRemoteResult returns the Result that RunRemoteCall encoded for a call of p.
func (p *Prepared) DecodeRemoteResult(encoded []byte) (*Result, error) {
	r := codec.NewReader(encoded)
	rows := decodeRows(&r, len(p.Columns))
	if r.Finish() != nil {
		return nil, newCorruptError("result")
	}
	return p.newResult(int64(len(rows)), nil, rows, nil), nil
}
