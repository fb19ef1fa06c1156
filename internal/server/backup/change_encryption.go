package backup

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/frontend/cataloghistory"
	"github.com/domicile-db/domicile/internal/frontend/valuesearch"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// changeEncrypter turns the pages of one home, in order, into the rows of increments. A row gets only the values that its
// previous version lacks, bound to the subjects that it had at its position.
type changeEncrypter struct {
	*Agent
	// keyring is nil for home world, which has no personal values.
	keyring *repository.ChangeKeyring
	history *cataloghistory.History
	dropped *droppedRows
	// era is that of history. graph has its catalog, and stagedGraph that with its staged change, if there is one.
	era                txn.Era
	graph, stagedGraph linkGraph
	// baseTables is repository.Backup.Tables at the start.
	baseTables []catalog.BackupTable
	// newTables holds the argument of repository.Repository.AddTables, until its user takes it.
	newTables []catalog.BackupTable
}

func (a *Agent) newChangeEncrypter(ctx context.Context, b repository.Backup, era txn.Era, dropped *droppedRows) (x *changeEncrypter, err error) {
	x = &changeEncrypter{Agent: a, dropped: dropped, baseTables: b.Tables}
	newestEra := max(era, a.Runner.GetHomeEra())
	global, _, err := a.Gateway.LoadEra(newestEra)
	if err != nil {
		return nil, err
	}
	x.history, err = cataloghistory.Open(ctx, a.Changes, global, newestEra, era)
	return x, err
}

// enterEra loads the catalog of era, and adds its declarations to tables. It lists the tables with values under their new names.
func (x *changeEncrypter) enterEra(ctx context.Context, era txn.Era, tables *[]archive.ChainTable) (err error) {
	for hasAdvanced := era > x.era; hasAdvanced; {
		if hasAdvanced, err = x.history.TryAdvance(ctx, era); err != nil {
			return err
		}
	}
	c := x.history.GetCatalog()
	if x.era = era; c == x.graph.catalog {
		return nil
	}
	if x.graph = newLinkGraph(c); c.Stage != nil {
		x.stagedGraph = newLinkGraph(c.Stage.Next)
	}
	for _, t := range c.ListTables() {
		if declaredAt := c.FindDeclarationTime(t.GetIdentity()); declaredAt != 0 {
			if entry := getOrAddTable(tables, t.GetIdentity()); !entry.HasValues {
				entry.DeclaredAt = declaredAt
			}
		}
	}
	if c.ClusterVersion >= 5 {
		updateUnboundFlags(tables, c)
	}
	for _, t := range c.ListBackupTables() {
		if slices.ContainsFunc(x.baseTables, func(other catalog.BackupTable) bool {
			return other.TableIdentity == t.TableIdentity && other.MayHaveValues()
		}) ||
			slices.ContainsFunc(*tables, func(other archive.ChainTable) bool { return other.TableIdentity == t.TableIdentity && other.HasValues }) {
			x.newTables = append(x.newTables, t)
		}
	}
	return nil
}

func getOrAddTable(tables *[]archive.ChainTable, identity catalog.TableIdentity) *archive.ChainTable {
	index := slices.IndexFunc(*tables, func(t archive.ChainTable) bool { return t.TableIdentity == identity })
	if index < 0 {
		index, *tables = len(*tables), append(*tables, archive.ChainTable{TableIdentity: identity})
	}
	return &(*tables)[index]
}

// selectGraph returns the graph that describes a write to relation. Only a staged change writes its new and its locked tables.
func (x *changeEncrypter) selectGraph(relation txn.RelationID) linkGraph {
	if c := x.graph.catalog; c.Stage != nil {
		t := c.GetTable(relation)
		if _, index := c.Stage.Next.GetIndex(relation); index != nil || (t == nil || t.IsLocked) && c.Stage.Next.GetTable(relation) != nil {
			return x.stagedGraph
		}
	}
	return x.graph
}

// encryptPage updates the Tables and the Loss of increment.
func (x *changeEncrypter) encryptPage(ctx context.Context, page *changelog.Page, increment *archive.Increment) ([]archive.Row, error) {
	tables := &increment.Tables
	rows := make([]archive.Row, 0, len(page.Changes))
	owners := &pastRowReader{Agent: x.Agent, page: page, incrementStart: increment.After, dropped: x.dropped}
	defer owners.close()
	var valueRows []valueRow
	for i := range page.Changes {
		change := &page.Changes[i]
		if err := x.enterEra(ctx, change.Position.Era, tables); err != nil {
			return nil, err
		}
		graph := x.selectGraph(change.Key.GetRelation())
		if !sql.IsBackedUp(graph.catalog, change.Key.GetRelation()) {
			continue
		}
		rows = append(rows, archive.Row{Key: change.Key, Row: change.Row, Position: change.Position})
		added := valueRow{Row: &rows[len(rows)-1]}
		// No erasure could reach the values of a relation that a transaction has created and dropped.
		if added.selectNewValues(change); added.Fields == nil || graph.catalog.GetTable(change.Key.GetRelation()) == nil {
			continue
		}
		if err := x.bindSubjects(ctx, &added, graph, owners, tables); err != nil {
			return nil, err
		}
		valueRows = append(valueRows, added)
	}
	if err := x.recoverMissingValues(valueRows); err != nil {
		return nil, err
	}
	if err := visitConcurrently(valueRows, func(added *valueRow) { rowcipher.EncryptChange(x.keyring, added.Row, added.ChangeBinding) }); err != nil {
		return nil, err
	}
	for _, r := range valueRows {
		// An erasure leaves no ciphertext, and is no loss.
		if r.isLost && r.Encrypted.Ciphertext != nil {
			increment.Loss = increment.Loss.Merge(archive.ValueLoss{ChangeCount: 1, FirstTime: r.Position.Time, LastTime: r.Position.Time})
		}
	}
	return rows, x.enterEra(ctx, page.Through.Position.Era, tables)
}

// visitConcurrently calls visit with each of rows, on up to maxWorkerCount goroutines. The key of a change takes about 10 µs.
func visitConcurrently[T any](rows []T, visit func(*T)) error {
	const maxWorkerCount, minChunkLength = 8, 256
	var group errgroup.Group
	for chunk := range slices.Chunk(rows, max(minChunkLength, len(rows)/maxWorkerCount+1)) {
		group.Go(background.Guard(func() error {
			for i := range chunk {
				visit(&chunk[i])
			}
			return nil
		}))
	}
	return group.Wait()
}

// valueRow is a change with new personal values.
type valueRow struct {
	*archive.Row
	rowcipher.ChangeBinding
	// missing holds the new references that Values lacks.
	missing []txn.Reference
	// isLost means that Values has a txn.LostValue.
	isLost bool
}

func (r *valueRow) selectNewValues(change *changelog.Change) {
	if !change.Row.HasReference() {
		return
	}
	var field, previousField row.Field
	for number, rest, previousRest := 0, change.Row, change.Previous; len(rest) > 0; number++ {
		if rest, previousField = rest.DecodeNext(&field), (row.Field{}); len(previousRest) > 0 {
			previousRest = previousRest.DecodeNext(&previousField)
		}
		if field.Tag != row.TagReference || previousField.Tag == row.TagReference && previousField.Reference == field.Reference {
			continue
		}
		r.Fields = append(r.Fields, number)
		if data, _ := change.Personal.Find(field.Reference); personal.IsLost(data) {
			r.missing = append(r.missing, field.Reference)
		} else {
			r.Values = r.Values.Append(field.Reference, data)
		}
	}
}

func (x *changeEncrypter) bindSubjects(ctx context.Context, r *valueRow, graph linkGraph, owners *pastRowReader, tables *[]archive.ChainTable) error {
	keys, err := graph.followLinks(r.Key, prependRow(r.Row, func(key txn.Key) (row.Row, error) { return owners.readRow(ctx, key, r.Position) }))
	if err != nil {
		return err
	}
	for _, key := range keys {
		identity := graph.catalog.GetTable(key.GetRelation()).GetIdentity()
		if entry := getOrAddTable(tables, identity); !entry.HasValues {
			entry.HasValues = true
			x.newTables = append(x.newTables, slices.DeleteFunc(graph.catalog.ListBackupTables(), func(t catalog.BackupTable) bool { return t.TableIdentity != identity })...)
		}
		r.Subjects = append(r.Subjects, holder.Subject{Table: holder.Table(identity), Key: string(key.PartitionValue())})
	}
	return nil
}

// recoverMissingValues reads the values that have left the memory of the change log from their rows. One that has been replaced
// meanwhile becomes txn.LostValue, which a restore reports.
func (x *changeEncrypter) recoverMissingValues(rows []valueRow) error {
	var recoveries []valuesearch.Recovery
	var targets []*valueRow
	for i, r := range rows {
		for _, reference := range r.missing {
			recoveries, targets = append(recoveries, valuesearch.Recovery{Key: r.Key, Reference: reference}), append(targets, &rows[i])
		}
	}
	for chunk := range slices.Chunk(recoveries, valuesearch.MaxRecoveryCount) {
		if err := x.recoverValues(chunk); err != nil {
			return err
		}
	}
	for i, r := range recoveries {
		if r.Status == valuesearch.ValueUnreachable {
			return errors.New("a personal value is missing on the reachable nodes")
		} else if r.Status != valuesearch.ValueFound {
			r.Data, targets[i].isLost = []byte(txn.LostValue), true
		}
		targets[i].Values = targets[i].Values.Append(r.Reference, r.Data)
	}
	return nil
}
