package sql

import (
	"strings"

	"github.com/domicile-db/domicile/internal/sql/parser"
)

// FormatInvocation returns the routine's name and its arguments, for an operator.
func (call *DeferredCall) FormatInvocation() string {
	literals := make([]string, len(call.arguments))
	for i, argument := range call.arguments {
		if literals[i] = "NULL"; !argument.IsNull() {
			literals[i] = parser.QuoteString(argument.GetText())
		}
	}
	return formatRoutineName(call.schema, call.name) + "(" + strings.Join(literals, ", ") + ")"
}
