package builtin

import (
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// resultVersions has the last cluster version that changed a result of an immutable function or operator, by its name. All casts
// have the name "cast". Without an entry, a stored definition changes its meaning, and a lookup in an earlier index misses rows.
var resultVersions = map[string]clusterversion.Version{}

// WithDefinitionVersion returns f, which has the given name, for a definition that was stored at version. It returns f itself unless a
// later version, through current, has changed its results.
func (f *Function) WithDefinitionVersion(name string, version, current clusterversion.Version) *Function {
	if version >= min(resultVersions[name], current) {
		return f
	}
	pinned := f.wrapCalls(func(env *Environment, arguments ...value.Value) (value.Value, error) {
		defer func(previous clusterversion.Version) { env.ClusterVersion = previous }(env.ClusterVersion)
		env.ClusterVersion = version
		return f.Call(env, arguments)
	})
	pinned.PinnedVersion = version
	return pinned
}

// wrapCalls returns a copy of f that passes each call to call.
func (f *Function) wrapCalls(call func(*Environment, ...value.Value) (value.Value, error)) *Function {
	wrapped := *f
	switch {
	case f.Unary != nil:
		wrapped.Unary = func(env *Environment, a value.Value) (value.Value, error) { return call(env, a) }
	case f.Binary != nil:
		wrapped.Binary = func(env *Environment, a, b value.Value) (value.Value, error) { return call(env, a, b) }
	default:
		wrapped.Variadic = func(env *Environment, arguments []value.Value) (value.Value, error) { return call(env, arguments...) }
	}
	return &wrapped
}
