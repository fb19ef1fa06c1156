package builtin

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// WithVolatilityOfVersion returns f with the volatility that a call with arguments has in a program of version. Before cluster
// version 5, the text of an interval counts as immutable although it depends on IntervalStyle. So do the names of the server.
func (f *Function) WithVolatilityOfVersion(version ProgramVersion, arguments []value.Type) *Function {
	if version.ClusterVersion < 5 || f.Volatility != Immutable {
		return f
	}
	formatsInterval := getScalarKind(f.Result).IsText() && slices.ContainsFunc(arguments, func(t value.Type) bool { return getScalarKind(t) == value.Interval })
	if !formatsInterval && !f.isStableSinceVersion5 {
		return f
	}
	stable := *f
	return stable.withVolatility(Stable)
}

// getScalarKind returns the kind of t, or of its elements.
func getScalarKind(t value.Type) value.Kind {
	if t.Kind.IsArray() {
		return t.Kind.GetElement()
	}
	return t.Kind
}
