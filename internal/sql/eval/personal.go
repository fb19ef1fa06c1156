package eval

import (
	"github.com/cespare/xxhash/v2"

	"bytes"
	"errors"
	"math"
	"regexp"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// SeveralSubjects is the Subject of a value that derives from more than one data subject. No table
// has this ID, so the value can be stored nowhere.
const SeveralSubjects txn.RelationID = math.MaxUint32

// EncodePersonal returns the bytes that a kv.Store holds for a plain personal value.
func EncodePersonal(plain value.Value) []byte {
	var w codec.Writer
	plain.Encode(&w)
	return w
}

// DecodePersonal is the inverse of EncodePersonal. Empty data is a value that was purged from the log before its replay.
func DecodePersonal(data []byte) (value.Value, error) {
	if len(data) == 0 {
		return value.Null, NewErasedError()
	}
	if string(data) == txn.LostValue {
		return value.Null, sqlerr.New(sqlerr.DataCorrupted, "a personal value was lost with the disks of its home").
			WithHint("Overwrite it, or erase its subject. domicile.resolve(domicile.ref(column)) is NULL for such a value.")
	}
	r := codec.NewReader(data)
	plain := value.Decode(&r)
	if r.Finish() != nil {
		return value.Null, sqlerr.New(sqlerr.DataCorrupted, "a stored personal value is malformed")
	}
	return plain, nil
}

// NewErasedError returns the error for a reference whose value was erased after the snapshot.
func NewErasedError() *sqlerr.Error {
	return sqlerr.New(sqlerr.SerializationFailure, "a personal value was erased during the transaction")
}

// Resolve returns the plain value of v; a v that is not a reference is returned as it is. It fails
// with 42501 outside the value's home, and with 40001 if the value has been erased. In a sequenced
// transaction only the function passed to Compute may call it.
func (c *Context) Resolve(v value.Value) (value.Value, error) {
	if !v.IsReference() {
		return v, nil
	}
	if err := c.CheckUsable(v); err != nil {
		return value.Null, err
	}
	data, isFound := c.Store.Resolve(v.GetReference().Reference)
	if !isFound {
		return value.Null, NewErasedError()
	}
	plain, err := DecodePersonal(data)
	if c.ResolvedTexts != nil && err == nil && !plain.IsNull() && plain.GetKind().IsText() {
		c.ResolvedTexts[xxhash.Sum64String(plain.GetText())] = true
	}
	return plain, err
}

// CheckUsable fails if one of values is a reference whose value is in another home, or derives from an erased one.
func (c *Context) CheckUsable(values ...value.Value) (err error) {
	for _, v := range values {
		if !v.IsReference() {
			continue
		}
		reference := v.GetReference()
		if err = c.CheckResidency(v); err == nil && reference.Key != nil && c.Mode != Replay {
			err = c.Store.CheckValue(reference.Reference, c.Oracle.FindOrigin(reference))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckResidency returns 42501 if v is a reference of another home than the gateway's.
func (c *Context) CheckResidency(v value.Value) error {
	if !v.IsReference() {
		return nil
	}
	key := v.GetReference().Key
	if key == nil || key.GetHome() == c.Home {
		return nil
	}
	home := c.GetHomeName(key.GetHome())
	return sqlerr.New(sqlerr.InsufficientPrivilege, "a personal value of home %q cannot be used in region %q",
		home, c.GetHomeName(c.Home)).WithHint("Run the statement at a gateway of %q.", home)
}

// DeriveReference returns reference as a value that belongs to the data subject of inputs.
func DeriveReference(reference txn.Reference, inputs []value.Value) value.Value {
	derived := value.Reference{Reference: reference}
	for _, input := range inputs {
		if !input.IsReference() {
			continue
		}
		source := input.GetReference()
		switch derived.Proposals |= source.Proposals; {
		case source.Key == nil:
		case derived.Key == nil:
			derived.Key, derived.Subject = source.Key, source.Subject
		case !belongsToSubject(source, derived.Key, derived.Subject):
			derived.Subject = SeveralSubjects
		}
	}
	return value.NewReference(derived)
}

func belongsToSubject(reference value.Reference, key txn.Key, subject txn.RelationID) bool {
	return reference.Subject == subject && reference.Key.GetHome() == key.GetHome() &&
		bytes.Equal(reference.Key.PartitionValue(), key.PartitionValue())
}

// CheckSubject returns 42501 if v derives from another data subject than that of the row at key,
// whose subject table is subject. Erasing the other subject would miss the stored copy.
func CheckSubject(v value.Value, key txn.Key, subject txn.RelationID) error {
	if !v.IsReference() {
		return nil
	}
	if source := v.GetReference(); source.Key == nil || belongsToSubject(source, key, subject) {
		return nil
	}
	return NewOtherSubjectError()
}

// NewOtherSubjectError returns the error for a write that would move a value to another data subject.
func NewOtherSubjectError() *sqlerr.Error {
	return sqlerr.New(sqlerr.InsufficientPrivilege, "a personal value of one data subject cannot be stored under another")
}

// RedactError returns err with its SQLSTATE and none of its text, which may quote a personal value. It still names an unsupported feature.
func RedactError(err error) error {
	failure, isSQL := errors.AsType[*sqlerr.Error](err)
	if !isSQL || isTransient(failure.Code) {
		return err
	}
	if failure.UnsupportedFormat != "" {
		redacted := sqlerr.NewUnsupported("%s", verbPattern.ReplaceAllString(failure.UnsupportedFormat, "..."))
		redacted.UnsupportedFormat = failure.UnsupportedFormat // an enclosing expression may redact it again
		return redacted
	}
	condition, isNamed := conditionNames[failure.Code]
	if !isNamed {
		condition = "error"
	}
	return sqlerr.New(failure.Code, "%s in an expression over a personal value", condition)
}

var verbPattern = regexp.MustCompile(`%[a-z]`)

var conditionNames = map[sqlerr.Code]string{
	sqlerr.FeatureNotSupported:       "unsupported argument",
	sqlerr.DivisionByZero:            "division by zero",
	sqlerr.NumericValueOutOfRange:    "numeric value out of range",
	sqlerr.InvalidTextRepresentation: "invalid input syntax",
	sqlerr.InvalidDatetimeFormat:     "invalid date or time syntax",
	sqlerr.DatetimeFieldOverflow:     "date or time out of range",
	sqlerr.StringDataRightTruncation: "value too long",
	sqlerr.InvalidParameterValue:     "invalid argument",
	sqlerr.InvalidRegularExpression:  "invalid regular expression",
	sqlerr.InvalidEscapeSequence:     "invalid escape sequence",
	sqlerr.ProgramLimitExceeded:      "size limit exceeded",
}
