package builtin

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
	"github.com/domicile-db/domicile/internal/sql/value/jsonb"
)

func isRecord(v value.Value) bool { return v.GetKind() == value.Record }

func checkJSONArguments(values []value.Value) error {
	var size int64
	for _, v := range values {
		if isRecord(v) || v.GetKind() == value.Array && slices.ContainsFunc(v.ListElements(), isRecord) {
			return sqlerr.NewUnsupported("conversion of a record to jsonb")
		}
		size += int64(len(v.GetText()))
		if err := value.CheckSize(size); err != nil {
			return err
		}
	}
	return nil
}

// listJSONKeys checks alternating keys and values, and returns the keys.
func listJSONKeys(env *Environment, arguments []value.Value) ([]string, error) {
	if len(arguments)%2 != 0 {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, "argument list must have even number of elements")
	}
	if err := checkJSONArguments(arguments); err != nil {
		return nil, err
	}
	keys := make([]string, len(arguments)/2)
	for index := range keys {
		switch key := arguments[2*index]; {
		case key.IsNull() || isJSONKind(key.GetKind()) || key.GetKind() == value.Array:
			return nil, sqlerr.New(sqlerr.InvalidParameterValue, "argument %d: key must not be null, an array or jsonb", 2*index+1)
		case key.GetKind().IsFloat():
			keys[index] = key.FormatText(nil)
		case key.GetKind() != value.Int2Vector:
			keys[index] = convertScalarToNode(env, key).Text
		}
	}
	return keys, nil
}

// ConvertToJSONNodes converts each of values as to_jsonb does. The results must fit in one document.
func ConvertToJSONNodes(env *Environment, values []value.Value) ([]jsonb.Node, error) {
	if err := checkJSONArguments(values); err != nil {
		return nil, err
	}
	return convertToNodes(env, values, &jsonb.Size{})
}

// convertToNodes adds the results to size, and fails as soon as that exceeds the limits of a document.
func convertToNodes(env *Environment, values []value.Value, size *jsonb.Size) (nodes []jsonb.Node, err error) {
	nodes = make([]jsonb.Node, len(values))
	for index := 0; index < len(values) && err == nil; index++ {
		if v := values[index]; v.GetKind() == value.Array || v.GetKind() == value.Int2Vector {
			nodes[index].Kind = jsonb.Array
			nodes[index].Children, err = convertToNodes(env, v.ListElements(), size)
		} else {
			nodes[index] = convertScalarToNode(env, v)
			err = size.Add(nodes[index])
		}
	}
	return nodes, err
}

// convertScalarToNode converts a value other than an array or a vector.
func convertScalarToNode(env *Environment, v value.Value) jsonb.Node {
	switch kind := v.GetKind(); {
	case v.IsNull():
		return jsonb.Node{}
	case kind == value.JSONB || kind == value.JSON:
		return v.JSONB()
	case kind == value.Bool:
		return jsonb.Node{Kind: jsonb.Boolean, Text: castToText(env, v)}
	case kind == value.Timestamp:
		return jsonb.Node{Kind: jsonb.String, Text: string(v.GetTimestamp().AppendText(nil, datetime.StyleJSON, nil, false))}
	case kind == value.Timestamptz:
		return jsonb.Node{Kind: jsonb.String, Text: string(v.GetTimestamp().AppendText(nil, datetime.StyleJSON, env.TimeZone, true))}
	case kind == value.Interval:
		return jsonb.Node{Kind: jsonb.String, Text: v.FormatText(env.getTimeZone())}
	case kind.IsNumber():
		if number, err := decimal.Parse(v.FormatText(nil)); err == nil && number.GetForm() == decimal.Finite {
			return jsonb.Node{Kind: jsonb.Number, Text: number.String()}
		}
	}
	return jsonb.Node{Kind: jsonb.String, Text: v.FormatText(nil)}
}
