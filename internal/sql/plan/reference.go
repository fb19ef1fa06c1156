package plan

import (
	"encoding/base64"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	referencePrefix = "ref:"
	// referenceVersion is the first byte of the opaque part, before the reference and the row key.
	referenceVersion = 1
)

var resolveSite = eval.NewSite("domicile.resolve")

// FormatReference returns the text 'ref:<home>:<opaque>' that domicile.resolve accepts. reference was
// read from a row, so it has a Key.
func FormatReference(regionNames []string, reference value.Reference) string {
	opaque := codec.Writer{referenceVersion}
	reference.Encode(&opaque)
	opaque.PutBytes(reference.Key)
	return referencePrefix + regionNames[reference.Key.GetHome()] + ":" + base64.RawURLEncoding.EncodeToString(opaque)
}

// parseReference is the inverse of FormatReference. The result has no Subject.
func parseReference(c *eval.Context, text string) (value.Reference, error) {
	rest, hasPrefix := strings.CutPrefix(text, referencePrefix)
	homeName, encoded, _ := strings.Cut(rest, ":")
	home, isHome := c.LookupHome(homeName)
	isRegion := isHome && home != c.GetWorld()
	opaque, err := base64.RawURLEncoding.DecodeString(encoded)
	r := codec.NewReader(opaque)
	version := r.GetByte()
	reference := value.Reference{Reference: txn.DecodeReference(&r), Key: txn.DecodeKey(&r)}
	if !hasPrefix || !isRegion || err != nil || r.Finish() != nil || version != referenceVersion || reference.Key.GetHome() != home {
		return value.Reference{}, sqlerr.New(sqlerr.InvalidTextRepresentation, "invalid input syntax for a personal reference")
	}
	return reference, nil
}

// bindDomicileFunction binds the built-in functions of schema domicile, and returns nil for others.
func (b *compiler) bindDomicileFunction(name string, args []*expr) *expr {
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
	return value.NewText(FormatReference(c.RegionNames, reference)), nil
}

// callResolve trusts nothing in its argument: the value must still be in the row that the argument names.
func callResolve(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if arguments[0].IsNull() {
		return value.Null, nil
	}
	reference, err := parseReference(c, arguments[0].GetText())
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
	if err != nil || !slices.Contains(slices.Collect(stored.IterateReferences()), reference.Reference) {
		return value.Null, err
	}
	reference.Subject = definition.Subject
	inputs := []value.Value{value.NewReference(reference)}
	return c.Compute(resolveSite, inputs, func() (eval.Outcome, error) {
		plain, err := c.Resolve(inputs[0])
		if err != nil {
			return eval.Outcome{}, err
		}
		return newPersonalOutcome(value.NewText(plain.FormatText(c.TimeZone))), nil
	})
}
