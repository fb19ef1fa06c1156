package value

import (
	"encoding/binary"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
	"github.com/domicile-db/domicile/internal/sql/value/jsonb"
)

// NewNumeric returns a numeric value. It allocates only if the coefficient exceeds an int64.
func NewNumeric(d decimal.Decimal) Value {
	if d.GetForm() != decimal.Finite {
		return Value{kind: Numeric, number: int64(d.GetForm()), extra: -1}
	}
	if coefficient, fits := d.GetCoefficient(); fits {
		return Value{kind: Numeric, number: coefficient, extra: d.GetScale()}
	}
	return Value{kind: Numeric, data: viewString(d.GetMagnitude()), number: int64(d.GetSign()), extra: d.GetScale()}
}

// GetNumeric returns a numeric value.
func (v Value) GetNumeric() decimal.Decimal {
	switch {
	case v.extra < 0:
		return decimal.NewSpecial(decimal.Form(v.number))
	case v.data == "":
		return decimal.New(v.number, v.extra)
	}
	return decimal.NewFromMagnitude(v.GetBytes(), int(v.number), v.extra)
}

// NewDate returns a date value.
func NewDate(d datetime.Date) Value { return Value{kind: Date, number: int64(d)} }

// GetDate returns a date value.
func (v Value) GetDate() datetime.Date { return datetime.Date(v.number) }

// NewTimestamp returns a timestamp value.
func NewTimestamp(t datetime.Timestamp) Value { return Value{kind: Timestamp, number: int64(t)} }

// NewTimestamptz returns a timestamptz value.
func NewTimestamptz(t datetime.Timestamp) Value { return Value{kind: Timestamptz, number: int64(t)} }

// NewTimestamptzFromTime returns a clock reading as a timestamptz.
func NewTimestamptzFromTime(t txn.Time) Value {
	return NewTimestamptz(datetime.UnixEpoch + datetime.Timestamp(t))
}

// GetTimestamp returns a timestamp or timestamptz value.
func (v Value) GetTimestamp() datetime.Timestamp { return datetime.Timestamp(v.number) }

// NewTime returns a time value.
func NewTime(t datetime.Time) Value { return Value{kind: Time, number: int64(t)} }

// GetTime returns a time value.
func (v Value) GetTime() datetime.Time { return datetime.Time(v.number) }

// NewEnum returns a value of an enum type. sortKey alone orders and identifies it.
func NewEnum(label string, sortKey int64) Value {
	return Value{kind: Enum, data: label, number: sortKey}
}

// NewInterval returns an interval value. It allocates only if the interval has months.
func NewInterval(i datetime.Interval) Value {
	v := Value{kind: Interval, number: i.Microseconds, extra: i.Days}
	if i.Months != 0 {
		v.data = viewString(binary.AppendVarint(nil, int64(i.Months)))
	}
	return v
}

// GetInterval returns an interval value.
func (v Value) GetInterval() datetime.Interval {
	months, _ := binary.Varint(v.GetBytes())
	return datetime.Interval{Months: int32(months), Days: v.extra, Microseconds: v.number}
}

// NewJSONB returns a jsonb value, or 54000 if node exceeds the limits of a document.
func NewJSONB(node jsonb.Node) (Value, error) {
	text, err := node.Format()
	return Value{kind: JSONB, data: text}, err
}

// JSONB parses a jsonb value into a tree.
func (v Value) JSONB() jsonb.Node {
	node, err := jsonb.Parse(v.data)
	if err != nil {
		panic("value: jsonb text is not normalized")
	}
	return node
}

// LoadTimeZone resolves the value of SET TIME ZONE: an IANA name in any case, a number of hours or a
// POSIX offset. The String of the result loads an equivalent zone. It is goroutine-safe, and never
// reads the database of the operating system.
func LoadTimeZone(name string) (*time.Location, error) { return datetime.LoadZone(name) }
