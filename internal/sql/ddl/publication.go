package ddl

import (
	"fmt"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var allOperations = []string{catalog.InsertOperation, catalog.UpdateOperation, catalog.DeleteOperation, catalog.TruncateOperation}

func (e *execution) createPublication(statement *pg_query.CreatePublicationStmt) error {
	if e.Catalog.FindObject(catalog.PublicationObject, "", statement.Pubname) != nil {
		return sqlerr.New(sqlerr.DuplicateObject, `publication "%s" already exists`, statement.Pubname)
	}
	publication := &catalog.Publication{HasAllTables: statement.ForAllTables, Operations: allOperations, Slice: catalog.Slice{Count: 1}}
	if err := e.changePublishedTables(publication, pg_query.AlterPublicationAction_AP_SetObjects, statement.Pubobjects); err != nil {
		return err
	}
	e.change.PutObject(&catalog.Object{Kind: catalog.PublicationObject, Schema: catalog.PublicSchema, Name: statement.Pubname, Publication: publication})
	return applyPublicationOptions(publication, statement.Options)
}

func (e *execution) alterPublication(statement *pg_query.AlterPublicationStmt) error {
	object, err := e.resolveObject(catalog.PublicationObject, []*pg_query.Node{pg_query.MakeStrNode(statement.Pubname)}, false)
	if err != nil {
		return err
	}
	previous := object.Publication
	object.Publication = new(*previous)
	e.change.PutObject(object)
	switch {
	case len(statement.Pubobjects) == 0:
		err = applyPublicationOptions(object.Publication, statement.Options)
	case previous.HasAllTables:
		err = sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `publication "%s" is defined as FOR ALL TABLES`, object.Name)
	default:
		err = e.changePublishedTables(object.Publication, statement.Action, statement.Pubobjects)
	}
	if err == nil && object.Publication.Slice != previous.Slice {
		err = sqlerr.NewUnsupported("changing the slice of a publication")
	}
	return err
}

// restorePublicationOptions applies the options that a dump has put in the comment of object, if that is a publication.
func (e *execution) restorePublicationOptions(object *catalog.Object) error {
	if object.Kind != catalog.PublicationObject {
		return nil
	}
	restored, comment := object.Publication.ParseDumpComment(object.Comment)
	if restored == nil {
		return nil
	}
	isLoadingDump, err := e.ctx.IsLoadingDump()
	if isLoadingDump {
		object.Publication, object.Comment = restored, comment
	}
	return err
}

func (e *execution) changePublishedTables(publication *catalog.Publication, action pg_query.AlterPublicationAction, nodes []*pg_query.Node) error {
	if publication.Tables = slices.Clone(publication.Tables); action == pg_query.AlterPublicationAction_AP_SetObjects {
		publication.Tables = nil
	}
	for _, node := range nodes {
		listed := node.GetPublicationObjSpec().GetPubtable()
		err := refuseClauses(clause{node.GetPublicationObjSpec().Pubobjtype != pg_query.PublicationObjSpecType_PUBLICATIONOBJ_TABLE, "TABLES IN SCHEMA"},
			clause{listed.GetWhereClause() != nil, "a row filter in a publication"},
			clause{len(listed.GetColumns()) > 0, "a column list in a publication"})
		if err != nil {
			return err
		}
		t, err := e.resolveTable(listed.Relation)
		if err != nil {
			return err
		}
		switch index, isDrop := slices.Index(publication.Tables, t.GetIdentity()), action == pg_query.AlterPublicationAction_AP_DropObjects; {
		case t.Kind == catalog.Global:
			return sqlerr.NewUnsupported(`publishing the global table "%s"`, t.Name)
		case isDrop && index < 0:
			return sqlerr.New(sqlerr.UndefinedObject, `relation "%s" is not part of the publication`, t.Name)
		case isDrop:
			publication.Tables = slices.Delete(publication.Tables, index, index+1)
		case index < 0:
			publication.Tables = append(publication.Tables, t.GetIdentity())
		case action == pg_query.AlterPublicationAction_AP_AddObjects:
			return sqlerr.New(sqlerr.DuplicateObject, `relation "%s" is already member of the publication`, t.Name)
		}
	}
	return nil
}

func applyPublicationOptions(publication *catalog.Publication, options []*pg_query.Node) error {
	for _, node := range options {
		switch name, text := node.GetDefElem().Defname, node.GetDefElem().Arg.GetString_().GetSval(); name {
		case "publish":
			publication.Operations = nil
			for operation := range strings.SplitSeq(strings.ToLower(text), ",") {
				if operation = strings.TrimSpace(operation); !slices.Contains(allOperations, operation) {
					return sqlerr.New(sqlerr.SyntaxError, `unrecognized value for publication option "publish": "%s"`, operation)
				}
				publication.Operations = append(publication.Operations, operation)
			}
		case "slice":
			var number, count int
			_, err := fmt.Sscanf(text, "%d/%d", &number, &count)
			if err != nil || text != fmt.Sprintf("%d/%d", number, count) || number < 1 || number > count || count > txn.BucketCount {
				return sqlerr.New(sqlerr.InvalidParameterValue, `slice is "%s", expected 'number/count' with 1 <= number <= count <= %d`, text, txn.BucketCount)
			}
			publication.Slice = catalog.Slice{Index: number - 1, Count: count}
		case "copy_data":
			flag, err := value.ParseText(value.NewType(value.Bool), text, nil)
			if publication.CopiesData = node.GetDefElem().Arg == nil || err == nil && flag.GetBool(); err != nil && !publication.CopiesData {
				return sqlerr.New(sqlerr.SyntaxError, "copy_data requires a Boolean value")
			}
		case "publish_via_partition_root": // no table has partitions
		default:
			return sqlerr.New(sqlerr.SyntaxError, `unrecognized publication parameter: "%s"`, name)
		}
	}
	return nil
}
