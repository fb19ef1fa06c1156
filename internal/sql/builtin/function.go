// Package builtin resolves and implements casts, operators, functions and aggregates by the rules
// of PostgreSQL 15. It works on plain values: it ignores Type.IsPersonal, and never returns a
// personal type.
//
// Resolution yields parameter types. The caller converts each argument to its parameter type with
// ResolveCast and Implicit, and passes no NULL to a strict function. Everything that resolution
// returns is immutable and goroutine-safe, and every result is a pure function of the arguments and
// the Environment.
package builtin

import (
	"math/rand/v2"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Environment is the transaction state that functions may read. The zero value is usable.
type Environment struct {
	// Now is the transaction's start time.
	Now txn.Time
	// StatementTime is statement_timestamp(), or 0 if that is Now.
	StatementTime txn.Time
	// TimeZone is the session's time zone; nil is UTC.
	TimeZone *time.Location
	// Role is the result of current_user.
	Role string
	// Random is the state of random() and gen_random_uuid(). Set it with SetSeed.
	Random rand.PCG
	// UUIDKey keeps the results of gen_random_uuid() from following from Random, from cluster version 5 on. It is zero for none.
	UUIDKey UUIDKey
	// HasPersonalArguments is set during a personal computation. A function must then retain nothing
	// outside the Environment.
	HasPersonalArguments bool
	ProgramVersion
	// Meter, unless nil, bounds the work within one call.
	Meter Meter

	personalRegexps *regexpCache
	stepCount       int
	chargedPatterns map[regexpKey]bool
	// hasCollationC is set during a call of a Function with HasCollationC.
	hasCollationC bool
}

// SetSeed resets the random state to the sequence of seed.
func (e *Environment) SetSeed(seed uint64) { e.Random.Seed(seed, seed^0x9E3779B97F4A7C15) }

// Volatility says what a result depends on besides the arguments.
type Volatility uint8

// Volatilities, in ascending order.
const (
	// Immutable functions ignore the Environment, so they may be evaluated at compile time.
	Immutable Volatility = iota
	// Stable functions read the Environment.
	Stable
	// Volatile functions advance the random state.
	Volatile
)

// The calling conventions. A VariadicFunc does not retain arguments.
type (
	// UnaryFunc implements a function of one argument.
	UnaryFunc func(env *Environment, a value.Value) (value.Value, error)
	// BinaryFunc implements a function of two arguments.
	BinaryFunc func(env *Environment, a, b value.Value) (value.Value, error)
	// VariadicFunc implements a function of any number of arguments.
	VariadicFunc func(env *Environment, arguments []value.Value) (value.Value, error)
)

// Function is a resolved operator or scalar function. Exactly one of Unary, Binary and Variadic is
// set; a function of one or two arguments may use Variadic too.
type Function struct {
	Name string
	// Parameters has one type for each argument of the call.
	Parameters []value.Type
	Result     value.Type
	Volatility Volatility
	// IsStrict means that the result is NULL if any argument is NULL. The caller of Unary, Binary or
	// Variadic checks this.
	IsStrict bool
	// HasVariableCost marks a function of fixed-size values that reports its work to the Environment. The caller must take those steps.
	HasVariableCost bool
	// MayReadClock marks a cast that is immutable except for keywords such as now, from cluster version 5 on.
	MayReadClock bool
	// HasCollationC marks a result of WithCollationC.
	HasCollationC bool
	// PinnedVersion, unless 0, is the cluster version of the results: see WithDefinitionVersion.
	PinnedVersion clusterversion.Version

	Unary    UnaryFunc
	Binary   BinaryFunc
	Variadic VariadicFunc

	repeatsLastParameter bool
	// isSinceVersion4 is set if earlier programs may resolve a call to this overload, but not run it.
	isSinceVersion4 bool
	// isStableSinceVersion5 is set if Volatility applies only to earlier programs: see WithVolatilityOfVersion.
	isStableSinceVersion5 bool
	// declaredParameters is Parameters before anyKind was replaced.
	declaredParameters []value.Type
}

// AcceptsAnyType reports whether the argument at index may have any type, like those of concat.
func (f *Function) AcceptsAnyType(index int) bool {
	return index < len(f.declaredParameters) && f.declaredParameters[index].Kind == anyKind
}

// Call applies f under any calling convention, and handles the NULL arguments of a strict function.
func (f *Function) Call(env *Environment, arguments []value.Value) (value.Value, error) {
	if f.IsStrict {
		for _, argument := range arguments {
			if argument.IsNull() {
				return value.Null, nil
			}
		}
	}
	switch {
	case f.Binary != nil:
		return f.Binary(env, arguments[0], arguments[1])
	case f.Unary != nil:
		return f.Unary(env, arguments[0])
	}
	return f.Variadic(env, arguments)
}

// getTimeZone accepts the nil Environment with which a caller may evaluate an Immutable function.
func (e *Environment) getTimeZone() *time.Location {
	if e == nil {
		return nil
	}
	return e.TimeZone
}

// Kinds that occur only in declared parameter lists.
const (
	// anyKind accepts an argument of every type.
	anyKind value.Kind = value.KindCount + iota
	// missingKind stands for a type that only PostgreSQL has, such as a range. Its overloads
	// make a call with an Unknown argument ambiguous, as it is there, and are never selected.
	missingKind
	// anyArrayKind and anyElementKind stand for an array and its element, of one type in each call.
	anyArrayKind
	anyElementKind
)

func newTypes(kinds []value.Kind) []value.Type {
	types := make([]value.Type, len(kinds))
	for index, kind := range kinds {
		types[index] = value.NewType(kind)
	}
	return types
}

// declare returns a strict and immutable function without an implementation. If it stays so, it takes
// part in overload resolution, and selecting it is 0A000. names is a space-separated list of aliases.
func declare(names string, result value.Kind, parameters ...value.Kind) *Function {
	return &Function{Name: names, Parameters: newTypes(parameters), Result: value.NewType(result), IsStrict: true}
}

func defineUnary(names string, parameter, result value.Kind, implementation UnaryFunc) *Function {
	f := declare(names, result, parameter)
	f.Unary = implementation
	return f
}

func defineBinary(names string, left, right, result value.Kind, implementation BinaryFunc) *Function {
	f := declare(names, result, left, right)
	f.Binary = implementation
	return f
}

func (f *Function) withVariadic(implementation VariadicFunc) *Function {
	f.Variadic = implementation
	return f
}

func (f *Function) withVolatility(volatility Volatility) *Function {
	f.Volatility = volatility
	return f
}

func (f *Function) withVariableCost() *Function {
	f.HasVariableCost = true
	return f
}

// withRepeatedParameter lets the last parameter take one or more arguments, which may be NULL.
func (f *Function) withRepeatedParameter() *Function {
	f.repeatsLastParameter, f.IsStrict = true, false
	return f
}
