package builtin

import (
	"cmp"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// indexJSONAggregates returns json_agg, json_object_agg and their forms for jsonb.
func indexJSONAggregates() map[string][]Aggregate {
	aggregates := map[string][]Aggregate{}
	for _, kind := range [...]value.Kind{value.JSON, value.JSONB} {
		for index, suffix := range [...]string{"_agg", "_object_agg"} {
			aggregate := Aggregate{Name: kind.GetName() + suffix, Parameters: newTypes(slices.Repeat([]value.Kind{anyKind}, index+1)), Result: value.NewType(kind)}
			aggregates[aggregate.Name] = []Aggregate{*aggregate.WithRecordShapes(make([]RecordShape, index+1))}
		}
	}
	return aggregates
}

// WithRecordShapes is Function.WithRecordShapes for an aggregate.
func (a *Aggregate) WithRecordShapes(shapes []RecordShape) *Aggregate {
	shaped := *a
	shaped.NewAccumulator = func() Accumulator { return &jsonAccumulator{shapes: shapes, result: shaped.Result} }
	return &shaped
}

// jsonAccumulator collects the elements of an array, or the members of an object if it has two shapes.
type jsonAccumulator struct {
	env       *Environment
	shapes    []RecordShape
	result    value.Type
	parts     []string
	byteCount int64
}

func (a *jsonAccumulator) Add(arguments []value.Value) error {
	converted, err := convertRecordArguments(a.env, a.shapes, arguments)
	if err != nil {
		return err
	}
	part, err := a.formatPart(converted)
	if kind := arguments[0].GetKind(); len(a.parts) > 0 && (kind == value.Record || kind == value.Array) {
		part = "\n " + part
	}
	a.parts, a.byteCount = append(a.parts, part), a.byteCount+int64(len(part))
	return cmp.Or(err, value.CheckSize(a.byteCount))
}

func (a *jsonAccumulator) formatPart(arguments []value.Value) (string, error) {
	if len(arguments) == 1 {
		return formatJSON(a.env, arguments[0])
	}
	keys, err := listJSONKeys(a.env, arguments)
	if err != nil {
		return "", err
	}
	return formatJSONMember(a.env, keys[0], " : ", arguments[1])
}

func (a *jsonAccumulator) Finish() (value.Value, error) {
	if len(a.parts) == 0 {
		return value.Null, nil
	}
	opener, closer := "[", "]"
	if len(a.shapes) == 2 {
		opener, closer = "{ ", " }"
	}
	return value.ParseText(a.result, opener+strings.Join(a.parts, ", ")+closer, nil)
}
