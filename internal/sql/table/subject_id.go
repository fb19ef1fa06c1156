package table

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// ConvertSubjectID returns the key of the given kind that equals id, which is not NULL. It fails if the conversion could
// give another key.
func ConvertSubjectID(env *builtin.Environment, id value.Value, kind value.Kind) (value.Value, error) {
	from, to := value.NewType(id.GetKind()), value.NewType(kind)
	switch {
	case env.IsBeforeVersion3:
	case builtin.CanCast(from, to, builtin.Implicit):
		return castValue(env, id, from, to)
	case kind.IsText() || kind == value.Bytea && !from.Kind.IsText():
		return value.Null, sqlerr.New(sqlerr.DatatypeMismatch, "subject_id must have the type of the subject's key, which is %s", kind).
			WithHint("Quote or cast the argument.")
	case builtin.CanCast(from, to, builtin.Assignment):
		key, err := castValue(env, id, from, to)
		if err != nil {
			return value.Null, err
		}
		if restored, err := castValue(env, key, to, from); err != nil || value.Compare(restored, id) != 0 {
			return value.Null, sqlerr.New(sqlerr.InvalidTextRepresentation, `subject_id "%s" equals no value of type %s`, id.FormatText(env.TimeZone), kind)
		}
		return key, nil
	}
	return env.ParseText(to, id.FormatText(env.TimeZone), env.TimeZone)
}

// ConvertToLabel is ConvertSubjectID for a key whose type has labels. A value of another enum type means its label, and not its position.
func ConvertToLabel(id value.Value, labels []catalog.EnumLabel) (value.Value, error) {
	text := id.FormatText(time.UTC)
	if index := slices.IndexFunc(labels, func(label catalog.EnumLabel) bool { return label.Text == text }); index >= 0 {
		return value.NewEnum(text, labels[index].SortKey), nil
	}
	return value.Null, sqlerr.New(sqlerr.InvalidTextRepresentation, `subject_id "%s" is no label of the enum type of the subject's key`, text)
}

func castValue(env *builtin.Environment, v value.Value, from, to value.Type) (value.Value, error) {
	cast, err := builtin.ResolveCast(from, to, builtin.Assignment)
	if err != nil {
		return value.Null, err
	}
	return cast.Apply(env, v)
}
