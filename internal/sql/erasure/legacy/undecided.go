package legacy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// domicile.erase fails if its arguments may name another subject in a backup. A deferred call has no caller to ask, so it
// leaves out that table or key holder. Such an undecided erasure stays pending until those backups are deleted, or until a
// domicile.erase_reused_key of its subject is purged.

// describeAmbiguity returns the sentences of an error's detail.
func (tables *erasedTables) describeAmbiguity(c *catalog.Catalog) (details []string) {
	var tableNames []string
	for _, t := range slices.Concat(tables.ambiguous, tables.ambiguousChildren) {
		if c.FindTableByIdentity(t.TableIdentity) == nil {
			t.Name = t.FormatUniqueName()
		}
		tableNames = append(tableNames, t.Name)
	}
	if tableNames != nil {
		details = append(details, fmt.Sprintf("The backups %q have the tables %q, which may have the same subjects.", catalog.ListBackupNames(tables.ambiguousBackups), tableNames))
	}
	if tables.hasUnknownTable {
		details = append(details, fmt.Sprintf("The nodes have not read the backups %q since the upgrade. Repeat the call.", catalog.ListBackupNames(tables.ambiguousBackups)))
	}
	if tables.hasUnmatchedChild {
		details = append(details, fmt.Sprintf("One has another key than its successor: pass '%s', and erase its rows by their own keys.", currentHolder))
	}
	return details
}

// newMissingHolderError returns the error of an erasure of formerHolder that reaches no backup.
func newMissingHolderError(c *catalog.Catalog, tables erasedTables) error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "no backup has a former holder of subject_id in this table that is not erased").
		WithDetail("%s", strings.Join(tables.describeAmbiguity(c), " "))
}

// newAmbiguityError returns the error of an erasure in name. formerBackups have a former holder of its key.
func newAmbiguityError(c *catalog.Catalog, name string, tables erasedTables, formerBackups []catalog.BackupSummary) error {
	details := tables.describeAmbiguity(c)
	if formerBackups != nil {
		details = append(details, fmt.Sprintf("The backups %q may have a subject with this key that was deleted, or lost in a restore. The key may have been reused.", catalog.ListBackupNames(formerBackups)))
	}
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `subject_id of table "%s" may name another data subject in a backup`, name).
		WithDetail("%s", strings.Join(details, " ")).
		WithHint("Call domicile.erase_reused_key with the same arguments and '%s' if all are one subject, or else '%s' or, for an earlier holder of the key, '%s'. Or delete the backups.",
			bothHolders, currentHolder, formerHolder)
}

// newUnknownHolderError returns the error of an erasure in name whose subject may be in any subset of backups.
func newUnknownHolderError(name string, backups []catalog.BackupSummary) error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `subject_id of table "%s" may have had several data subjects`, name).
		WithDetail("The backups %q may have a subject with this key. It may have been reused between them, or before a truncation or drop of the table.", catalog.ListBackupNames(backups)).
		WithHint("Call domicile.erase_reused_key with the same arguments and '%s' if the key has had one subject, or else '%sNAME,...' with the backups that have this subject. Or delete the backups.",
			bothHolders, listedHolder)
}

func (e *ErasureReach) addUndecidedBackups(backups []catalog.BackupSummary) {
	for _, backup := range backups {
		if !slices.Contains(e.undecidedBackupIDs, backup.ID) {
			e.undecidedBackupIDs = append(e.undecidedBackupIDs, backup.ID)
		}
	}
}

// IsUndecided reports whether e, a pending erasure, had undecided backups at its commit.
func (e Erasure) IsUndecided() bool { return len(e.DecodeReach().undecidedBackupIDs) > 0 }

// IsDecision reports whether the purge of e, a pending erasure, decides the earlier undecided ones of its subject.
func (e Erasure) IsDecision() bool {
	reach := e.DecodeReach()
	return (reach.holder == currentHolder || reach.holder == bothHolders || reach.holder == listedHolder && reach.isLastHolderUnknown) && !e.IsUndecided()
}

// listUndecidedBackups returns "backup:NAME" for each undecided backup of e that is still registered.
func (e Erasure) listUndecidedBackups(c *eval.Context) (names []string, err error) {
	undecided := e.DecodeReach().undecidedBackupIDs
	if len(undecided) == 0 {
		return nil, nil
	}
	backups, err := catalog.ListBackups(c.Store)
	for _, backup := range backups {
		if slices.Contains(undecided, backup.ID) {
			names = append(names, "backup:"+backup.Name)
		}
	}
	return names, err
}

// listDecidedErasures returns the elements of undecided that a later erasure in purged decides.
func listDecidedErasures(c *catalog.Catalog, undecided, purged []Erasure) []Erasure {
	decisions := map[string][]Erasure{}
	for _, e := range purged {
		if e.IsDecision() {
			decisions[e.SubjectID] = append(decisions[e.SubjectID], e)
		}
	}
	return slices.DeleteFunc(undecided, func(earlier Erasure) bool {
		return !slices.ContainsFunc(decisions[earlier.SubjectID], func(decision Erasure) bool { return earlier.isDecidedBy(c, decision) })
	})
}

func (e Erasure) isDecidedBy(c *catalog.Catalog, decision Erasure) bool {
	if e.AcknowledgedAt > decision.AcknowledgedAt || !e.IsUndecided() {
		return false
	}
	tables := c.ListDroppedTables(decision.SubjectTable)
	for _, root := range decision.DecodeReach().roots {
		tables = append(tables, catalog.TableSummary{TableIdentity: root.Table})
	}
	return catalog.ContainsSummary(tables, e.DecodeReach().roots[0].Table)
}
