package legacy

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// ErasureReach says what an erasure removes from a backup, whose catalog may differ from the erasure's own. Tables are
// given by their identities. A name selects a table of a backup only if the cluster no longer has that table.
type ErasureReach struct {
	// OwnedRows holds the rows that belong to the subject through owner links. They count where a backup names no owner.
	OwnedRows []Partition
	// MovedRows holds those of OwnedRows that took values to another owner while their link was not declared.
	MovedRows []MovedRow

	// reusedRows holds the exceptions to OwnedRows, unless holder is bothHolders.
	reusedRows []reusedRow

	// name and id are the arguments of the erasure.
	name string
	id   value.Value
	// roots holds the subject in the named table, and then in the other tables that have the same subjects.
	roots []Partition
	// sparedTables holds the tables that may have name in a backup, and are not the subject's.
	sparedTables []catalog.TableIdentity
	// links holds the links that lead to roots.
	links []reachedLink
	// holder selects the backups at formerBackupTimes, the others, or all.
	holder            keyHolder
	formerBackupTimes []txn.Time
	// keyLosses extends formerBackupTimes to the backups that the earlier cluster took after a restore had listed them.
	keyLosses []catalog.RestorePoint
	// comparedTimes holds the backups that keyLosses does not apply to, because a later restore has listed their holders.
	comparedTimes []txn.Time
	// releases adds the backups that precede one of them.
	releases []KeyRelease
	// restoredTimes is the result of catalog.Catalog.ListRestoredTimes.
	restoredTimes []txn.Time
	// undecidedBackupIDs holds the backups that may have the subject in a table that the erasure does not reach.
	undecidedBackupIDs []string
	// sparedBackupIDs holds the backups that this row does not apply to. See MarkUndecidedErasures.
	sparedBackupIDs []string
	// listedBackupIDs holds the backups that the caller has named. The erasure reaches them whatever holder is.
	listedBackupIDs []string
	// isLastHolderUnknown is that of keyReuse.
	isLastHolderUnknown bool
	// isBeforeVersion3 means that sparedTables is unknown, so that name counts only if the backup lacks the root.
	isBeforeVersion3 bool
}

type reachedLink struct {
	catalog.DroppedLink
	// removedAt is 0 if the link applies to every backup, and otherwise it applies to the earlier ones.
	removedAt txn.Time
	// declaredAt is the result of FindDeclarationTime for Child.
	declaredAt txn.Time
	// isResumed is the result of catalog.Catalog.IsResumed.
	isResumed bool
	// ownerColumn is the name of the column at OwnerField.
	ownerColumn string
	// earlierRestores holds the restores that precede that column.
	earlierRestores []catalog.RestorePoint
	// predatesHistory means that earlierRestores may lack a restore by a release before program version 3.
	predatesHistory bool
}

// resolveOwnerField returns false if the backup at backupTime, whose catalog is c, lacks the column of link. If the backup
// has assigned OwnerField independently, only the name identifies that column.
func (link reachedLink) resolveOwnerField(c *catalog.Catalog, backupTime txn.Time, isInherited bool) (int, bool) {
	backupRestores := c.ListEarlierRestores(link.DroppedLink)
	isDiverged := isInherited && link.predatesHistory ||
		slices.ContainsFunc(link.earlierRestores, func(p catalog.RestorePoint) bool { return p.IsDiverged(c, backupTime) }) ||
		slices.ContainsFunc(backupRestores, func(p catalog.RestorePoint) bool { return !slices.Contains(link.earlierRestores, p) })
	child := c.FindTableByIdentity(link.Child)
	if !isDiverged || child == nil || link.ownerColumn == "" {
		return link.OwnerField, true
	}
	for _, column := range child.Columns {
		if column.Name == link.ownerColumn {
			return column.Field, column.Field >= 0 && !column.Type.IsPersonal
		}
	}
	// The column may have been renamed. A link that the backup itself declares is valid under any name.
	parent := c.FindTableByIdentity(link.Parent)
	return link.OwnerField, parent != nil && slices.Contains(c.ListChildLinks(parent), link.DroppedLink)
}

// reachMarker starts an encoded ErasureReach. The result of encodeReach starts with a count above 0.
const reachMarker = 0

// newErasureReach returns the reach of an erasure of id in tables, which name stands for.
func newErasureReach(c *catalog.Catalog, name string, tables []catalog.TableSummary, id value.Value) ErasureReach {
	reach := ErasureReach{name: name, id: id, sparedTables: c.ListRenamedTables(name), restoredTimes: c.ListRestoredTimes()}
	for _, t := range tables {
		if root, exists := reach.findSubject(t); exists && !slices.Contains(reach.roots, root) {
			reach.roots = append(reach.roots, root)
		}
	}
	reach.links = listLinksTo(c, reach.roots)
	return reach
}

func (e *ErasureReach) addLinks(links []catalog.DroppedLink) {
	for _, link := range links {
		e.links = append(e.links, reachedLink{DroppedLink: link})
	}
}

// listLinksTo returns the present and the removed links that lead to the tables of roots.
func listLinksTo(c *catalog.Catalog, roots []Partition) (links []reachedLink) {
	var parents []catalog.TableIdentity
	for _, root := range roots {
		parents = append(parents, root.Table)
	}
	addLink := func(link catalog.DroppedLink, removedAt txn.Time, ownerColumn string) {
		links = append(links, reachedLink{link, removedAt, c.FindDeclarationTime(link.Child), c.IsResumed(link), ownerColumn, c.ListEarlierRestores(link), c.PredatesHistory(link.Child)})
		if !slices.Contains(parents, link.Child) {
			parents = append(parents, link.Child)
		}
	}
	for i := 0; i < len(parents); i++ {
		if t := c.FindTableByIdentity(parents[i]); t != nil {
			for _, link := range slices.Concat(c.ListChildLinks(t), t.DroppedLinks) {
				addLink(link, 0, c.FindOwnerColumnName(link))
			}
		}
		for _, event := range c.GetHistory() {
			if event.Kind == catalog.LinkRemoved && event.Link.Parent == parents[i] {
				addLink(event.Link, event.Time, event.OwnerColumn)
			}
		}
	}
	return links
}

// findSubject returns false if no key of t equals the erased ID.
func (e ErasureReach) findSubject(t catalog.TableSummary) (Partition, bool) {
	key, exists := erasure.ConvertKey(e.id, t)
	return Partition{Table: t.TableIdentity, Value: string(key.AppendKey(nil))}, exists
}

// hasLostHolder reports whether the erasure's key names a subject that a restore has lost, in a backup with the catalog c and a position at backupTime.
func (e ErasureReach) hasLostHolder(c *catalog.Catalog, backupTime txn.Time) bool {
	return slices.Contains(e.formerBackupTimes, backupTime) ||
		!slices.Contains(e.comparedTimes, backupTime) && slices.ContainsFunc(e.keyLosses, func(p catalog.RestorePoint) bool { return p.IsDiverged(c, backupTime) })
}

// ListRoots returns the subject's own rows in a backup with the catalog c. c may lack their tables.
func (e ErasureReach) ListRoots(c *catalog.Catalog) []Partition {
	roots, named := slices.Clone(e.roots), c.FindTable("", e.name)
	if e.isBeforeVersion3 && roots != nil {
		roots, named = nil, cmp.Or(c.FindTableByIdentity(roots[0].Table), named)
	}
	if named != nil && !slices.Contains(e.sparedTables, named.GetIdentity()) {
		if root, exists := e.findSubject(named.GetSummary()); exists && !slices.Contains(roots, root) {
			roots = append(roots, root)
		}
	}
	return roots
}

// DistrustFieldNumbers makes ListLinks find every owner column of an inherited backup by its name.
func (e *ErasureReach) DistrustFieldNumbers() {
	for i := range e.links {
		e.links[i].predatesHistory = true
	}
}

// ListLinks returns the links that the erasure follows in a backup with the catalog c and a position at backupTime.
// unchanged omits those that were declared after the backup: their rows may have taken values to another owner before that.
// resumed holds those of the omitted links for which only MovedRows have. isInherited means that an earlier cluster took the backup.
func (e ErasureReach) ListLinks(c *catalog.Catalog, backupTime txn.Time, isInherited bool) (links, unchanged, resumed []catalog.DroppedLink) {
	named := c.FindTable("", e.name)
	for _, link := range e.links {
		if e.isBeforeVersion3 && named != nil && link.Parent == e.roots[0].Table && c.FindTableByIdentity(link.Parent) == nil {
			link.Parent = named.GetIdentity()
		}
		field, exists := link.resolveOwnerField(c, backupTime, isInherited && !slices.Contains(e.restoredTimes, backupTime))
		if !exists || link.removedAt != 0 && backupTime > link.removedAt {
			continue
		}
		link.OwnerField = field
		if links = append(links, link.DroppedLink); link.declaredAt == c.FindDeclarationTime(link.Child) {
			unchanged = append(unchanged, link.DroppedLink)
		} else if link.isResumed {
			resumed = append(resumed, link.DroppedLink)
		}
	}
	return links, unchanged, resumed
}

func (e ErasureReach) encode() string {
	w := codec.Writer{reachMarker}
	e.id.Encode(&w)
	codec.PutList(&w, e.sparedTables, encodeIdentity)
	codec.PutList(&w, e.links, func(link reachedLink, w *codec.Writer) {
		encodeIdentity(link.Child, w)
		encodeIdentity(link.Parent, w)
		w.PutInt(int64(link.OwnerField))
		w.PutInt(int64(link.removedAt))
		w.PutInt(int64(link.declaredAt))
		w.PutBool(link.isResumed)
		w.PutString(link.ownerColumn)
		codec.PutList(w, link.earlierRestores, encodeRestorePoint)
		w.PutBool(link.predatesHistory)
	})
	encodePartitions(e.roots, &w)
	encodePartitions(e.OwnedRows, &w)
	codec.PutList(&w, e.MovedRows, func(moved MovedRow, w *codec.Writer) {
		encodeIdentity(moved.Table, w)
		w.PutString(moved.Value)
		w.PutInt(int64(moved.DeclaredAt))
	})
	w.PutString(string(e.holder))
	codec.PutList(&w, e.formerBackupTimes, encodeBackupTime)
	codec.PutList(&w, e.restoredTimes, encodeBackupTime)
	codec.PutList(&w, e.keyLosses, encodeRestorePoint)
	codec.PutList(&w, e.undecidedBackupIDs, func(id string, w *codec.Writer) { w.PutString(id) })
	codec.PutList(&w, e.releases, func(release KeyRelease, w *codec.Writer) {
		encodeIdentity(release.Table, w)
		w.PutInt(int64(release.Time))
		w.PutString(string(release.Kind))
		w.PutBytes(release.RowKey)
	})
	codec.PutList(&w, e.reusedRows, func(reused reusedRow, w *codec.Writer) {
		encodeIdentity(reused.Table, w)
		w.PutString(reused.Value)
		w.PutString(reused.backupID)
	})
	codec.PutList(&w, e.listedBackupIDs, func(id string, w *codec.Writer) { w.PutString(id) })
	w.PutBool(e.isLastHolderUnknown)
	codec.PutList(&w, e.sparedBackupIDs, func(id string, w *codec.Writer) { w.PutString(id) })
	codec.PutList(&w, e.comparedTimes, encodeBackupTime)
	return string(w)
}

// DecodeReach returns the reach of e, a pending erasure of any program version.
func (e Erasure) DecodeReach() (reach ErasureReach) {
	r := codec.NewReader([]byte(e.reach))
	if e.reach == "" || e.reach[0] != reachMarker {
		reach = decodeVersion2Reach(&r)
		reach.name, reach.id, reach.isBeforeVersion3 = e.SubjectTable, value.NewText(e.SubjectID), true
		return reach
	}
	r.GetRaw(1)
	reach = ErasureReach{name: e.SubjectTable, id: value.Decode(&r), sparedTables: codec.GetList(&r, decodeIdentity)}
	reach.links = codec.GetList(&r, func(r *codec.Reader) reachedLink {
		link := catalog.DroppedLink{Child: decodeIdentity(r), Parent: decodeIdentity(r), OwnerField: int(r.GetInt())}
		return reachedLink{link, txn.Time(r.GetInt()), txn.Time(r.GetInt()), r.GetBool(), r.GetString(), codec.GetList(r, decodeRestorePoint), r.GetBool()}
	})
	reach.roots, reach.OwnedRows = decodePartitions(&r), decodePartitions(&r)
	reach.MovedRows = codec.GetList(&r, func(r *codec.Reader) MovedRow {
		return MovedRow{Partition: Partition{Table: decodeIdentity(r), Value: r.GetString()}, DeclaredAt: txn.Time(r.GetInt())}
	})
	reach.holder, reach.formerBackupTimes = keyHolder(r.GetString()), codec.GetList(&r, decodeBackupTime)
	reach.restoredTimes = codec.GetList(&r, decodeBackupTime)
	reach.keyLosses = codec.GetList(&r, decodeRestorePoint)
	reach.undecidedBackupIDs = codec.GetList(&r, (*codec.Reader).GetString)
	reach.releases = codec.GetList(&r, func(r *codec.Reader) KeyRelease {
		return KeyRelease{Table: decodeIdentity(r), Time: txn.Time(r.GetInt()), Kind: catalog.EventKind(r.GetString()), RowKey: r.GetBytes()}
	})
	reach.reusedRows = codec.GetList(&r, func(r *codec.Reader) reusedRow {
		return reusedRow{Partition{Table: decodeIdentity(r), Value: r.GetString()}, r.GetString()}
	})
	reach.listedBackupIDs, reach.isLastHolderUnknown = codec.GetList(&r, (*codec.Reader).GetString), r.GetBool()
	reach.sparedBackupIDs = codec.GetList(&r, (*codec.Reader).GetString)
	reach.comparedTimes = codec.GetList(&r, decodeBackupTime)
	return reach
}

// AddVersion1Reach returns stored, the row of a pending erasure. If program version 1 wrote it, it has only a table name,
// and gets the reach of the table that had this name in c.
func AddVersion1Reach(c *catalog.Catalog, stored row.Row) row.Row {
	pending := DecodeErasure(stored)
	if !pending.isVersion1 {
		return stored
	}
	t := c.FindTableByFormerName(pending.SubjectTable, pending.AcknowledgedAt)
	if t == nil || t.CreatedAt != 0 {
		return stored
	}
	tables := c.AppendPredecessors(append([]catalog.TableSummary{t.GetSummary()}, c.ListDroppedTables(pending.SubjectTable)...))
	reach := newErasureReach(c, pending.SubjectTable, tables, value.NewText(pending.SubjectID))
	return slices.Clip(stored).AppendString(reach.encode())
}

func encodeBackupTime(time txn.Time, w *codec.Writer) { w.PutInt(int64(time)) }

func decodeBackupTime(r *codec.Reader) txn.Time { return txn.Time(r.GetInt()) }

func encodeRestorePoint(p catalog.RestorePoint, w *codec.Writer) {
	w.PutInt(int64(p.RestoredAt))
	w.PutInt(int64(p.BackupTime))
}

func decodeRestorePoint(r *codec.Reader) catalog.RestorePoint {
	return catalog.RestorePoint{RestoredAt: txn.Time(r.GetInt()), BackupTime: txn.Time(r.GetInt())}
}

func encodeIdentity(identity catalog.TableIdentity, w *codec.Writer) {
	w.PutUint(uint64(identity.OriginalID))
	w.PutInt(int64(identity.CreatedAt))
}

func decodeIdentity(r *codec.Reader) catalog.TableIdentity {
	return catalog.TableIdentity{OriginalID: txn.RelationID(r.GetUint()), CreatedAt: txn.Time(r.GetInt())}
}

// encodePartitions writes the table of a partition only if it differs from the previous one.
func encodePartitions(partitions []Partition, w *codec.Writer) {
	var previous catalog.TableIdentity
	codec.PutList(w, partitions, func(p Partition, w *codec.Writer) {
		if w.PutBool(p.Table != previous); p.Table != previous {
			encodeIdentity(p.Table, w)
		}
		w.PutString(p.Value)
		previous = p.Table
	})
}

func decodePartitions(r *codec.Reader) []Partition {
	var identity catalog.TableIdentity
	return codec.GetList(r, func(r *codec.Reader) Partition {
		if r.GetBool() {
			identity = decodeIdentity(r)
		}
		return Partition{Table: identity, Value: r.GetString()}
	})
}
