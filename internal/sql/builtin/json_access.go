package builtin

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/jsonb"
)

// selectJSONChild returns the member or the element of a json value that step names, or NULL. Text names an element only inPath.
func selectJSONChild(document, step value.Value, inPath bool) (value.Value, error) {
	container, err := jsonb.SplitText(document.GetText())
	isKey := step.GetKind() == value.Text
	for _, member := range slices.Backward(container.Children) {
		if container.Kind == jsonb.Object && isKey && member.Key == step.GetText() {
			return value.NewJSON(member.Text), nil
		}
	}
	if container.Kind == jsonb.Array && !step.IsNull() && (inPath || !isKey) {
		if element, isFound := followStep(container, value.NewText(step.FormatText(nil))); isFound {
			return value.NewJSON(element.Text), nil
		}
	}
	return value.Null, err
}

// convertJSON converts a json value, or NULL, to kind: Text, JSON or JSONB.
func convertJSON(document value.Value, kind value.Kind) (value.Value, error) {
	if document.IsNull() || kind == value.JSON {
		return document, nil
	}
	switch node := document.JSONB(); {
	case kind == value.JSONB:
		return value.NewJSONB(node)
	case node.Kind == jsonb.Null || node.Kind == jsonb.String:
		return convertNodeToText(node)
	}
	return value.NewText(document.GetText()), nil
}

// extractJSONPath also takes a jsonb value, whose normalized text is JSON.
func extractJSONPath(env *Environment, document value.Value, path []value.Value, inPath bool, result value.Kind) (_ value.Value, err error) {
	for repeatedStepCount := 0; len(path) > 0 && !document.IsNull(); path, repeatedStepCount = path[1:], document.CountReadSteps() {
		env.addSteps(len(document.GetText()) / jsonBytesPerStep)
		if err := env.chargeSteps(repeatedStepCount); err != nil {
			return value.Null, err
		}
		if document, err = selectJSONChild(document, path[0], inPath); err != nil {
			return value.Null, err
		}
	}
	return convertJSON(document, result)
}

// jsonBytesPerStep is the rate at which a path's steps are charged, since each parses its document again.
const jsonBytesPerStep = 64

func listJSONAccessors() []*Function {
	functions := []*Function{
		defineUnary("json_typeof", value.JSON, value.Text, overloadsByName["jsonb_typeof"][0].Unary),
		defineUnary("json_array_length", value.JSON, value.Int4, overloadsByName["jsonb_array_length"][0].Unary),
	}
	for suffix, result := range map[string]value.Kind{"": value.JSON, ">": value.Text} {
		selectChild := func(env *Environment, a, b value.Value) (value.Value, error) {
			return extractJSONPath(env, a, []value.Value{b}, false, result)
		}
		functions = append(functions,
			defineBinary("->"+suffix, value.JSON, value.Text, result, selectChild), defineBinary("->"+suffix, value.JSON, value.Int4, result, selectChild),
			defineBinary("#>"+suffix, value.JSON, value.Array+value.Text, result, func(env *Environment, a, b value.Value) (value.Value, error) {
				return extractJSONPath(env, a, b.ListElements(), true, result)
			}))
	}
	for _, kind := range [...]value.Kind{value.JSON, value.JSONB} {
		for suffix, result := range map[string]value.Kind{"_extract_path": kind, "_extract_path_text": value.Text} {
			functions = append(functions, declare(kind.GetName()+suffix, result, kind, value.Text).withRepeatedParameter().withVariadic(
				func(env *Environment, arguments []value.Value) (value.Value, error) {
					return extractJSONPath(env, arguments[0], arguments[1:], true, result)
				}))
		}
	}
	return functions
}

// jsonSetFunctions holds the set-returning functions that program version 4 has added.
var jsonSetFunctions = map[string]*SetFunction{
	"json_array_elements":      newJSONExpansion(value.JSON, jsonb.Array, value.JSON, "value"),
	"json_array_elements_text": newJSONExpansion(value.JSON, jsonb.Array, value.Text, "value"),
	"json_each":                newJSONExpansion(value.JSON, jsonb.Object, value.JSON, "key", "value"),
	"json_each_text":           newJSONExpansion(value.JSON, jsonb.Object, value.Text, "key", "value"),
	"json_object_keys":         newJSONExpansion(value.JSON, jsonb.Object, value.JSON, "json_object_keys"),
	"jsonb_each":               newJSONExpansion(value.JSONB, jsonb.Object, value.JSONB, "key", "value"),
	"jsonb_each_text":          newJSONExpansion(value.JSONB, jsonb.Object, value.Text, "key", "value"),
	"jsonb_object_keys":        newJSONExpansion(value.JSONB, jsonb.Object, value.JSON, "jsonb_object_keys"),
	"jsonb_path_query":         {newTypes([]value.Kind{value.JSONB, value.Text}), []string{"jsonb_path_query"}, newTypes([]value.Kind{value.JSONB}), produceJSONPathItems},
}

// newJSONExpansion returns a function with a row for each child of a container. The column "value" has the child as
// childKind, and any other has its key.
func newJSONExpansion(documentKind value.Kind, containerKind jsonb.Kind, childKind value.Kind, columnNames ...string) *SetFunction {
	first := 0
	if columnNames[0] == "value" {
		first = 1
	}
	produce := func(_ *Environment, arguments []value.Value, emit func(...value.Value) error) error {
		if arguments[0].IsNull() {
			return nil
		}
		container, err := jsonb.SplitText(arguments[0].GetText())
		if err == nil && container.Kind != containerKind {
			err = sqlerr.New(sqlerr.InvalidParameterValue, "expected a JSON %s, found a JSON %s", containerKind, container.Kind)
		}
		for children := container.Children; err == nil && len(children) > 0; children = children[1:] {
			row := []value.Value{value.NewText(children[0].Key), value.Null}
			if row[1], err = convertJSON(value.NewJSON(children[0].Text), childKind); err == nil {
				err = emit(row[first:][:len(columnNames)]...)
			}
		}
		return err
	}
	return &SetFunction{newTypes([]value.Kind{documentKind}), columnNames, newTypes([]value.Kind{value.Text, childKind}[first:][:len(columnNames)]), produce}
}

// IsJSONSetFunction is IsSetFunction for jsonSetFunctions.
func IsJSONSetFunction(name string) bool { return jsonSetFunctions[name] != nil }
