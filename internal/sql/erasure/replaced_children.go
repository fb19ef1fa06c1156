package erasure

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// replacedChildren holds the tables that have subjects of their own in a backup, and that a table which belongs to the erased
// one may have replaced. No link has ever bound their rows to the erased subject.
type replacedChildren struct {
	// matched holds those whose key is that of the subject.
	matched []catalog.TableSummary
	// unmatched holds the others, and backups the backups that have them.
	unmatched []catalog.TableSummary
	backups   []catalog.BackupSummary
}

func findReplacedChildren(c *catalog.Catalog, backups []catalog.BackupSummary, request holder.Request) (children replacedChildren) {
	var descendants []descendant
	for _, backup := range backups {
		tables := slices.Concat(c.ListCachedTables(backup), c.ListTablesReplacedDuring(backup))
		for _, t := range tables {
			last, isLive := c.FindLastSummary(t.TableSummary)
			if !t.HasSubjects || isLive && last.Name == t.Name {
				continue
			}
			if descendants == nil {
				descendants = listDescendants(c.ListFollowedLinks(), request)
			}
			if containsDescendant(descendants, t.TableIdentity) {
				continue
			}
			for _, d := range descendants[1+len(request.Related):] {
				successor, _ := c.FindLastSummary(catalog.TableSummary{TableIdentity: d.identity})
				switch related := listRelatedTables(c, successor, [][]catalog.BackupTable{tables}); {
				case !catalog.ContainsSummary(related, t.TableIdentity):
				case d.hasSubjectKey && successor.KeyColumn == last.KeyColumn:
					children.matched = catalog.AppendNewSummary(children.matched, last)
				default:
					children.unmatched, children.backups = catalog.AppendNewSummary(children.unmatched, last), append(children.backups, backup)
				}
			}
		}
	}
	return children
}

type descendant struct {
	identity catalog.TableIdentity
	// hasSubjectKey means that only subject links lead from the table to the subject.
	hasSubjectKey bool
}

// listDescendants returns the tables of request.Subject and request.Related, and then those from which links lead there.
func listDescendants(links []catalog.FollowedLink, request holder.Request) (descendants []descendant) {
	for _, subject := range append([]holder.Subject{request.Subject}, request.Related...) {
		descendants = append(descendants, descendant{catalog.TableIdentity(subject.Table), true})
	}
	for i := 0; i < len(descendants); i++ {
		for _, link := range links {
			if link.Parent == descendants[i].identity && !containsDescendant(descendants, link.Child) {
				descendants = append(descendants, descendant{link.Child, descendants[i].hasSubjectKey && link.OwnerField < 0})
			}
		}
	}
	return descendants
}

func containsDescendant(descendants []descendant, identity catalog.TableIdentity) bool {
	return slices.ContainsFunc(descendants, func(d descendant) bool { return d.identity == identity })
}

// newUnmatchedError returns the error of an erasure in the table tableName.
func (r replacedChildren) newUnmatchedError(c *catalog.Catalog, tableName string) error {
	var names []string
	for _, t := range r.unmatched {
		if c.FindTableByIdentity(t.TableIdentity) == nil {
			t.Name = t.FormatUniqueName()
		}
		names = append(names, t.Name)
	}
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `a backup may have rows of subject_id of table "%s" under other keys`, tableName).
		WithDetail("The backups %q have the tables %q, which were replaced before their successors got a subject key.", catalog.ListBackupNames(r.backups), names).
		WithHint("Erase the subject's rows in those tables by their own keys, and call domicile.erase_reused_key with the same arguments and '%s'. Or delete the backups.", holder.Current)
}
