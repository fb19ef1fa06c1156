package sql

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A remote call is a SELECT on one partition, encoded so that a CallRunner of any replica of the partition can run it. The
// result holds plain personal values, and an argument may repeat one, so neither may leave the gateway's region or be stored.
//
//	call:   descriptor, now, role, time zone, result formats, the arguments and then the literals
//	result: fixed32 row count, DataRow messages

const (
	// maxRemoteCallBytes bounds the text and the arguments of a remote call, and so the time to compile it.
	maxRemoteCallBytes = 4 << 10
	// TypicalArgumentCount is a constant capacity that keeps most lists of arguments off the heap.
	TypicalArgumentCount = 8
)

// Location is where the rows of a remote call are.
type Location struct {
	Home   txn.Home
	Bucket txn.Bucket
	// ReadsGlobal and ReadsPersonal are those of plan.Locality.
	ReadsGlobal, ReadsPersonal bool
}

// RemoteCall is what a remote call takes from its session. Now, Role and TimeZone are those of an Environment.
type RemoteCall struct {
	Now           txn.Time
	Role          string
	TimeZone      *time.Location
	ResultFormats value.Formats
}

// MayCompileToRemoteCall is false if s is of another kind, or too long.
func MayCompileToRemoteCall(s *parser.Statement) bool {
	return s.Kind == parser.Query && len(s.Text) < maxRemoteCallBytes
}

// MayBeRemoteCall reports whether some arguments make p a remote call.
func (p *Prepared) MayBeRemoteCall() bool {
	return p.compiled == p.source && p.compiled.locality != nil
}

// EncodeRemoteCall appends the input of CallRunner.RunCall to w, which is empty, and returns the one bucket that p reads with the
// client's arguments. It returns false if there is no such bucket, if the call is too large, or if Bind would refuse a literal.
func (e *Engine) EncodeRemoteCall(w *codec.Writer, p *Prepared, arguments []value.Value, call *RemoteCall) (Location, bool) {
	if !p.MayBeRemoteCall() || len(arguments) != len(p.ParameterTypes) || !call.ResultFormats.IsValid(len(p.Columns)) {
		return Location{}, false
	}
	slots := append(make([]value.Value, 0, TypicalArgumentCount), arguments[:p.Statement.ParameterCount]...)
	for i := range p.Statement.Literals {
		literal, err := p.parseLiteral(i, call.TimeZone)
		if err != nil {
			return Location{}, false
		}
		slots = append(slots, literal)
	}
	location, isLocated := e.locateCall(p.compiled.locality, slots)
	if !isLocated || len(p.source.descriptor) > maxRemoteCallBytes {
		return Location{}, false
	}
	w.PutBytes(p.source.descriptor)
	w.PutInt(int64(call.Now))
	w.PutString(call.Role)
	encodeTimeZone(w, call.TimeZone)
	w.PutCount(len(call.ResultFormats))
	for _, code := range call.ResultFormats {
		w.PutByte(byte(code))
	}
	for _, slot := range slots {
		if len(*w)+slot.GetSize() > maxRemoteCallBytes {
			return Location{}, false
		}
		slot.Encode(w)
	}
	return location, true
}

func (e *Engine) locateCall(locality *plan.Locality, slots []value.Value) (Location, bool) {
	location := Location{ReadsGlobal: locality.ReadsGlobal, ReadsPersonal: locality.ReadsPersonal}
	for i := range locality.Partitions {
		partition := &locality.Partitions[i]
		home, hasHome := partition.TableHome, true
		if partition.HomeName != nil {
			home, hasHome = eval.LookupHome(e.regionNames, partition.HomeName.GetValue(slots).GetText())
		}
		partitionValue := partition.Value.GetValue(slots)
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

// NewRowlessResult returns the Result of a remote call of p, without its rowCount rows.
func (p *Prepared) NewRowlessResult(rowCount int) *Result {
	return p.newResult(int64(rowCount), nil, nil, nil)
}
