package parser

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Walk calls visit for root and, whenever visit returns true, for the children of that message. The
// order among siblings is unspecified.
func Walk(root proto.Message, visit func(proto.Message) bool) {
	var visitField func(protoreflect.FieldDescriptor, protoreflect.Value) bool
	visitMessage := func(message protoreflect.Message) {
		if visit(message.Interface()) {
			message.Range(visitField)
		}
	}
	visitField = func(field protoreflect.FieldDescriptor, content protoreflect.Value) bool {
		switch {
		case field.Kind() != protoreflect.MessageKind:
		case field.IsList():
			for i := range content.List().Len() {
				visitMessage(content.List().Get(i).Message())
			}
		default:
			visitMessage(content.Message())
		}
		return true
	}
	if message := root.ProtoReflect(); message.IsValid() {
		visitMessage(message)
	}
}

// AreEqualTrees reports whether a and b differ only in their locations.
func AreEqualTrees(a, b *pg_query.Node) bool {
	a, b = proto.CloneOf(a), proto.CloneOf(b)
	for _, tree := range []*pg_query.Node{a, b} {
		Walk(tree, func(message proto.Message) bool {
			if field := message.ProtoReflect().Descriptor().Fields().ByName("location"); field != nil {
				message.ProtoReflect().Clear(field)
			}
			return true
		})
	}
	return proto.Equal(a, b)
}

// constantPair is the locations of two equal constants at corresponding positions of two trees.
type constantPair [2]int32

// matchTrees reports whether a and b are the same expression, ignoring locations and the qualifiers
// of column and type names, and appends their constants to pairs.
func matchTrees(a, b protoreflect.Message, pairs *[]constantPair) bool {
	switch left := a.Interface().(type) {
	case *pg_query.ColumnRef:
		right := b.Interface().(*pg_query.ColumnRef)
		return proto.Equal(left.Fields[len(left.Fields)-1], right.Fields[len(right.Fields)-1])
	case *pg_query.A_Const:
		*pairs = append(*pairs, constantPair{left.Location, b.Interface().(*pg_query.A_Const).Location})
	}
	isEqual, fieldCount := true, 0
	a.Range(func(field protoreflect.FieldDescriptor, content protoreflect.Value) bool {
		if field.Name() != "location" {
			fieldCount++
			isEqual = b.Has(field) && matchFields(field, content, b.Get(field), pairs)
		}
		return isEqual
	})
	if !isEqual {
		return false
	}
	b.Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		if field.Name() != "location" {
			fieldCount--
		}
		return true
	})
	return fieldCount == 0
}

func matchFields(field protoreflect.FieldDescriptor, a, b protoreflect.Value, pairs *[]constantPair) bool {
	if field.Kind() != protoreflect.MessageKind {
		return a.Equal(b)
	}
	if field.FullName() == "pg_query.TypeName.names" {
		// The grammar qualifies bigint, but not int8.
		return matchTrees(a.List().Get(a.List().Len()-1).Message(), b.List().Get(b.List().Len()-1).Message(), pairs)
	}
	if !field.IsList() {
		return matchTrees(a.Message(), b.Message(), pairs)
	}
	if a.List().Len() != b.List().Len() {
		return false
	}
	for i := range a.List().Len() {
		if !matchTrees(a.List().Get(i).Message(), b.List().Get(i).Message(), pairs) {
			return false
		}
	}
	return true
}
