package builtin

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The results of selectCandidate that are not an index.
const (
	noCandidate        = -1
	ambiguousCandidate = -2
)

// getCategory returns the preferred kind of kind's category in pg_type, or else a fixed member of it.
func getCategory(kind value.Kind) value.Kind {
	switch {
	case kind.IsNumber() || isOIDKind(kind):
		return value.Float8
	case kind.IsText():
		return value.Text
	case isDatetime(kind):
		return value.Timestamptz
	case kind == value.UUID || kind == value.JSONB || kind == value.JSON:
		return value.Bytea
	case kind == value.CIDR:
		return value.Inet
	case kind == value.Time:
		return value.Timestamptz
	case kind.IsArray():
		return anyArrayKind
	}
	return kind
}

func isPreferred(kind value.Kind) bool {
	return kind == getCategory(kind) && kind != value.Bytea && kind != anyKind
}

// getBaseKind replaces the domain Region by its base type. Name and InternalChar have the operators of Text too.
func getBaseKind(t value.Type) value.Kind {
	if t.Kind == value.Region || t.Kind == value.Name || t.Kind == value.InternalChar {
		return value.Text
	}
	return t.Kind
}

func isImplicit(from, to value.Kind) bool {
	return to == anyKind || getLeastContext(from, to) == Implicit
}

// SelectCommonType returns the type of a CASE, COALESCE, VALUES, IN list and the like; construct
// names it in the error 42804. If all types are Unknown the result is Text. The result has a modifier
// only if all types are identical.
func SelectCommonType(construct string, types []value.Type) (value.Type, error) {
	common := value.Unknown
	isUniform := true
	for _, t := range types {
		if t.Kind.HasEnum() {
			return selectCommonEnum(construct, t.GetBase(), types)
		}
		isUniform = isUniform && t.GetBase() == types[0].GetBase()
		switch kind := getBaseKind(t); {
		case kind == value.Unknown || kind == common:
		case common == value.Unknown:
			common = kind
		case getCategory(kind) != getCategory(common):
			return value.Type{}, sqlerr.New(sqlerr.DatatypeMismatch, "%s types %s and %s cannot be matched", construct, common, kind)
		case isImplicit(kind, common):
		case isImplicit(common, kind):
			common = kind
		default:
			return value.Type{}, sqlerr.New(sqlerr.CannotCoerce, "%s could not convert type %s to %s", construct, kind, common)
		}
	}
	switch {
	case common == value.Unknown:
		return value.NewType(value.Text), nil
	case isUniform:
		return types[0].GetBase(), nil
	}
	return value.NewType(common), nil
}

// SelectOverload returns the index of the parameter list in candidates that a call of the routine
// name resolves to. Errors are 42883 and 42725.
func SelectOverload(name string, arguments []value.Type, candidates [][]value.Type) (int, error) {
	index := selectCandidate(arguments, candidates)
	if index >= 0 {
		return index, nil
	}
	names := make([]string, len(arguments))
	for position, argument := range arguments {
		names[position] = argument.Kind.String()
	}
	call := name + "(" + strings.Join(names, ", ") + ")"
	if index == ambiguousCandidate {
		return 0, sqlerr.New(sqlerr.AmbiguousFunction, "function %s is not unique", call).WithHint(castHint)
	}
	return 0, sqlerr.New(sqlerr.UndefinedFunction, "function %s does not exist", call).WithHint(castHint)
}

const castHint = "You might need to add explicit type casts."

func findExactCandidate(arguments []value.Type, candidates [][]value.Type) int {
	return slices.IndexFunc(candidates, func(parameters []value.Type) bool {
		return slices.EqualFunc(arguments, parameters, func(a, b value.Type) bool { return a.Kind == b.Kind })
	})
}

// selectCandidate follows the chapter "Type Conversion" of PostgreSQL's manual.
func selectCandidate(arguments []value.Type, candidates [][]value.Type) int {
	if index := findExactCandidate(arguments, candidates); index >= 0 {
		return index
	}
	selection := overloadSelection{candidates: candidates}
	for _, argument := range arguments {
		selection.arguments = append(selection.arguments, getBaseKind(argument))
	}
	for index, parameters := range candidates {
		if len(parameters) == len(arguments) {
			selection.remaining = append(selection.remaining, index)
		}
	}
	selection.remaining = selection.filter(func(position int, parameter value.Kind) bool {
		return isImplicit(selection.arguments[position], parameter)
	})
	if len(selection.remaining) == 0 {
		return noCandidate
	}
	selection.keepBest(func(argument, parameter value.Kind) bool { return argument == parameter })
	selection.keepBest(func(argument, parameter value.Kind) bool {
		return argument == parameter || isPreferred(parameter) && getCategory(argument) == parameter
	})
	selection.resolveUnknownsByCategory()
	selection.resolveUnknownsByKnownType()
	if len(selection.remaining) > 1 {
		return ambiguousCandidate
	}
	return selection.remaining[0]
}

// overloadSelection narrows remaining, a list of indexes into candidates. No step empties it.
type overloadSelection struct {
	arguments  []value.Kind
	candidates [][]value.Type
	remaining  []int
}

func (s *overloadSelection) countMatches(index int, matches func(position int, parameter value.Kind) bool) int {
	count := 0
	for position, parameter := range s.candidates[index] {
		if matches(position, parameter.Kind) {
			count++
		}
	}
	return count
}

// filter returns the remaining candidates whose parameters all match.
func (s *overloadSelection) filter(matches func(position int, parameter value.Kind) bool) []int {
	return slices.DeleteFunc(slices.Clone(s.remaining), func(index int) bool {
		return s.countMatches(index, matches) < len(s.arguments)
	})
}

// keepBest keeps the candidates that match at the most positions.
func (s *overloadSelection) keepBest(matches func(argument, parameter value.Kind) bool) {
	var best []int
	bestCount := 0
	for _, index := range s.remaining {
		count := s.countMatches(index, func(position int, parameter value.Kind) bool {
			return matches(s.arguments[position], parameter)
		})
		if count > bestCount {
			best, bestCount = nil, count
		}
		if count == bestCount {
			best = append(best, index)
		}
	}
	s.remaining = best
}

// resolveUnknownsByCategory gives each Unknown argument the string category if any candidate accepts
// it, or else the category on which all candidates agree, and then favors its preferred type.
func (s *overloadSelection) resolveUnknownsByCategory() {
	categories := make([]value.Kind, len(s.arguments))
	hasPreferred := make([]bool, len(s.arguments))
	for position, argument := range s.arguments {
		if argument != value.Unknown {
			continue
		}
		var kinds []value.Kind
		for _, index := range s.remaining {
			kinds = append(kinds, s.candidates[index][position].Kind)
		}
		category := getCategory(kinds[0])
		if slices.ContainsFunc(kinds, value.Kind.IsText) {
			category = value.Text
		} else if slices.ContainsFunc(kinds, func(kind value.Kind) bool { return getCategory(kind) != category }) {
			return
		}
		categories[position], hasPreferred[position] = category, isPreferred(category) && slices.Contains(kinds, category)
	}
	matching := s.filter(func(position int, parameter value.Kind) bool {
		return s.arguments[position] != value.Unknown ||
			getCategory(parameter) == categories[position] && (!hasPreferred[position] || isPreferred(parameter))
	})
	if len(matching) > 0 {
		s.remaining = matching
	}
}

// resolveUnknownsByKnownType assumes that Unknown arguments have the type that all others share.
func (s *overloadSelection) resolveUnknownsByKnownType() {
	known := slices.DeleteFunc(slices.Clone(s.arguments), func(kind value.Kind) bool { return kind == value.Unknown })
	if len(slices.Compact(known)) != 1 {
		return
	}
	matching := s.filter(func(_ int, parameter value.Kind) bool { return isImplicit(known[0], parameter) })
	if len(matching) == 1 {
		s.remaining = matching
	}
}
