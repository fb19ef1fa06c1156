// Package sqlerr defines errors that carry a SQLSTATE to the client. No field of an Error that the
// server composes may contain a personal value.
package sqlerr

import (
	"errors"
	"fmt"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Code is a five-character SQLSTATE.
type Code string

// Error is a failure or notice in the form of PostgreSQL's ErrorResponse.
type Error struct {
	Code       Code
	Message    string
	Detail     string
	Hint       string
	Table      string
	Column     string
	Constraint string
	// Routine is the name of the PostgreSQL function by which drivers recognize the error. It is not encoded.
	Routine string
	// UnsupportedFormat is the format that NewUnsupported was given. It names the feature, and quotes no value. It is not encoded.
	UnsupportedFormat string
	// UnavailableHomes is set in a 55R01 that an unreachable log caused. It is not encoded.
	UnavailableHomes txn.HomeSet
	// Position is the 1-based character offset in the client's statement, or 0.
	Position int32
	// IsRaised marks an error of RAISE or ASSERT. Its Code is the routine's choice, and so says
	// nothing about the state of the server.
	IsRaised bool
	// HasUncheckedArguments marks the failure of a call whose arguments may be meant for personal parameters. A gateway must not
	// log the transaction that it ends. It is not encoded.
	HasUncheckedArguments bool
	// Notices holds the notices of the failed statement, which the client receives before the error.
	Notices []*Error
}

// New returns an Error with a formatted message.
func New(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewUnsupported returns a 0A000 error that names the feature. format must be a constant.
func NewUnsupported(format string, arguments ...any) *Error {
	e := New(FeatureNotSupported, format+" is not supported", arguments...)
	e.UnsupportedFormat = format
	return e
}

func (e *Error) Error() string { return e.Message + " (SQLSTATE " + string(e.Code) + ")" }

// WithDetail sets Detail and returns e.
func (e *Error) WithDetail(format string, arguments ...any) *Error {
	e.Detail = fmt.Sprintf(format, arguments...)
	return e
}

// WithHint sets Hint and returns e.
func (e *Error) WithHint(format string, arguments ...any) *Error {
	e.Hint = fmt.Sprintf(format, arguments...)
	return e
}

// Convert returns the Error in err's chain, or an internal error with err's text. err is not nil.
func Convert(err error) *Error {
	if sqlError, ok := errors.AsType[*Error](err); ok {
		return sqlError
	}
	return New(InternalError, "%v", err)
}

// HasCode reports whether err's chain holds an Error with the given code that the server composed.
// It is false for a raised error, so that a routine cannot imitate a signal such as 40001.
func HasCode(err error, code Code) bool {
	sqlError, ok := errors.AsType[*Error](err)
	return ok && sqlError.Code == code && !sqlError.IsRaised
}

// Encode appends every field except Position and Notices.
func (e *Error) Encode(w *codec.Writer) {
	for _, field := range [...]string{string(e.Code), e.Message, e.Detail, e.Hint, e.Table, e.Column, e.Constraint} {
		w.PutString(field)
	}
	w.PutBool(e.IsRaised)
}

// DecodeError consumes what Encode appended.
func DecodeError(r *codec.Reader) *Error {
	return &Error{
		Code: Code(r.GetString()), Message: r.GetString(), Detail: r.GetString(), Hint: r.GetString(),
		Table: r.GetString(), Column: r.GetString(), Constraint: r.GetString(), IsRaised: r.GetBool(),
	}
}
