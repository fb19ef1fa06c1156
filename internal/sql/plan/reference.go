package plan

import (
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var resolveSite = eval.NewSite("domicile.resolve")

// bindDomicileFunction binds the built-in functions of schema domicile, and returns nil for others.
func (b *compiler) bindDomicileFunction(name string, args []*expr) *expr {
	if name == "export_subject" && !b.scope.IsBeforeVersion4 {
		return b.bindSubjectExport(args)
	}
	if name != "disclose" && name != "ref" && name != "resolve" {
		return nil
	}
	if len(args) != 1 {
		abortUndefinedFunction("domicile", name, args)
	}
	arg := b.resolveUnknown(args[0])
	switch name {
	case "disclose":
		if !arg.isPersonal() {
			return arg
		}
		b.summary.Discloses = true
		b.addRequirement(discloseRequirement)
		return newDisclosure(arg)
	case "ref":
		if !arg.isPersonal() || arg.op != opColumn && arg.op != opVariable {
			abort(sqlerr.DatatypeMismatch, "the argument of domicile.ref must be a personal column")
		}
		discountValueUse(arg)
		routine := &Routine{Result: textType, Call: callRef}
		return newNode(expr{op: opRoutine, typ: textType, name: "domicile.ref", routine: routine, args: []*expr{arg}})
	}
	if !arg.typ.Kind.IsText() {
		abortUndefinedFunction("domicile", name, args)
	}
	b.addRequirement(readPersonalRequirement)
	return b.newRoutineCall("domicile.resolve", []*expr{arg}, &Routine{
		Parameters: []Column{{"reference", textType}},
		Result:     value.Type{Kind: value.Text, IsPersonal: true},
		Effects:    Effects{UsesPersonal: true},
		Call:       callResolve,
	})
}

func callRef(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if arguments[0].IsNull() {
		return value.Null, nil
	}
	reference := arguments[0].GetReference()
	if reference.Key == nil {
		return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, "domicile.ref needs a value that is stored in a row")
	}
	return value.NewText(eval.FormatReference(c.RegionNames, reference)), nil
}

// callResolve trusts nothing in its argument: the value must still be in a column of the row that the argument names.
func callResolve(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if arguments[0].IsNull() {
		return value.Null, nil
	}
	reference, err := c.ParseReference(arguments[0].GetText())
	if err != nil {
		return value.Null, err
	}
	if err := c.CheckResidency(value.NewReference(reference)); err != nil {
		return value.Null, err
	}
	definition := c.Catalog.GetTable(reference.Key.GetRelation())
	if definition == nil {
		return value.Null, nil
	}
	if err := c.Catalog.Authorize(c.Role, catalog.Requirement{Table: definition, Privileges: catalog.Select}); err != nil {
		return value.Null, err
	}
	stored, err := c.Store.Get(reference.Key, kv.WithPersonal)
	if err != nil || !stored.RefersTo(reference.Reference) {
		return value.Null, err
	}
	// An erasure may not reach the value of a dropped column.
	if c.ClusterVersion >= 5 && !table.HasReferenceInColumn(definition, stored, reference.Reference) {
		return value.Null, nil
	}
	reference.Subject = definition.Subject
	inputs := []value.Value{value.NewReference(reference)}
	err = c.CheckUsable(inputs...)
	isLost := sqlerr.HasCode(err, sqlerr.DataCorrupted)
	if err != nil && !isLost {
		return value.Null, err
	}
	return c.ComputeUnchecked(resolveSite, inputs, func() (eval.Outcome, error) {
		if data, _ := c.Store.Resolve(reference.Reference); isLost || string(data) == txn.LostValue {
			return newPersonalOutcome(value.Null), nil
		}
		plain, err := c.Resolve(inputs[0])
		if err != nil {
			return eval.Outcome{}, err
		}
		return newPersonalOutcome(value.NewText(plain.FormatText(c.TimeZone))), nil
	})
}
