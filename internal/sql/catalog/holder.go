package catalog

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// HolderRelation has the last holder of each key of the tables for which RecordsHolders is true. Each row is in the bucket of its
// subject, and outlives that subject's row and table. A key without a row has the zero holder.Insertion.
//
//	(partition value, original ID of the table, generation)   (time, nonce, time, nonce, ...)
//
// The pairs after the first are the earlier holders that the changes of a continuous backup may have, newest first.
// The relation also has the rows of HolderSource.BuildDeletionKey.
const HolderRelation txn.RelationID = 39

// LineageRelation is in home Global. It holds the ID that a cluster shares with those that are restored from its backups, and
// its own. Package backup defines its rows.
const LineageRelation txn.RelationID = 35

// LineageKey has that shared ID, which the cluster's first backup creates and a restore copies.
var LineageKey = txn.NewKey(txn.Global, LineageRelation).AppendInt(0)

// HolderSource is the table whose insertions create the holders of a table's keys: the end of its subject links.
type HolderSource struct {
	Table      TableIdentity
	Generation txn.Time `json:",omitempty"`
}

// GetHolderSource returns the source of t, a table of c.
func (c *Catalog) GetHolderSource(t *Table) HolderSource {
	if index := slices.IndexFunc(t.ForeignKeys, isSubjectLink); index >= 0 {
		return c.GetHolderSource(c.tables[t.ForeignKeys[index].Parent])
	}
	return HolderSource{t.GetIdentity(), t.HolderGeneration}
}

func isSubjectLink(key ForeignKey) bool { return key.IsSubjectLink }

// FindHolderSource is GetHolderSource for a table that may be dropped. It returns false if c has no holder rows of it.
func (c *Catalog) FindHolderSource(identity TableIdentity) (HolderSource, bool) {
	if t := c.identities[identity]; t != nil {
		return c.GetHolderSource(t), true
	}
	for i := range c.history {
		if event := &c.history[i]; event.Kind == TableDropped && event.Table.TableIdentity == identity {
			return event.HolderSource, event.HolderSource != HolderSource{}
		}
	}
	return HolderSource{}, false
}

// HolderSourcePeriod is a source whose insertions before End were holders of a table's keys.
type HolderSourcePeriod struct {
	HolderSource
	End txn.Time
}

// ListHolderSources returns the result of FindHolderSource, and from cluster version 5 those of the subject links that the table has lost.
func (c *Catalog) ListHolderSources(identity TableIdentity) (periods []HolderSourcePeriod) {
	if source, exists := c.FindHolderSource(identity); exists {
		periods = append(periods, HolderSourcePeriod{source, txn.NoDeadline})
	}
	for i := 0; i < len(c.history) && c.ClusterVersion >= 5; i++ {
		event := &c.history[i]
		if event.Kind != LinkRemoved && event.Kind != LinkWithdrawn || event.Link.Child != identity || event.Link.OwnerField >= 0 || !event.HasValues {
			continue
		} else if source, exists := c.FindHolderSource(event.Link.Parent); exists {
			periods = append(periods, HolderSourcePeriod{source, event.Time})
		}
	}
	return periods
}

// RecordsHolders reports whether an insertion into t writes a row of HolderRelation. A UUID has only one holder.
func (c *Catalog) RecordsHolders(t *Table) bool {
	return t.hasReusableSubjectKeys() && (t.KeepsHolders || t.MayHoldValues() ||
		len(c.children[t.ID]) > 0 && slices.ContainsFunc(c.ListErasedTables(t), (*Table).MayHoldValues))
}

func (t *Table) hasReusableSubjectKeys() bool {
	keyColumns := t.GetKeyColumns()
	return t.Kind != Global && t.HasPrimaryKey() && len(keyColumns) == 1 && t.Columns[keyColumns[0]].Type.Kind != value.UUID &&
		!slices.ContainsFunc(t.ForeignKeys, isSubjectLink)
}

// MayHoldValues reports whether a row of t may refer to a personal value.
func (t *Table) MayHoldValues() bool { return t.HasPersonalColumn() || t.DroppedPersonalCount > 0 }

// BuildKey returns the key of the holder row of partitionValue, a key element.
func (s HolderSource) BuildKey(home txn.Home, partitionValue []byte) txn.Key {
	return append(txn.NewKey(home, HolderRelation), partitionValue...).AppendInt(int64(s.Table.OriginalID)).AppendInt(int64(s.Generation))
}

// BuildDeletionKey returns the key of the row that records the deletion of a holder of partitionValue which is older than
// s.Generation, and so has no holder row. That row has one holder.Insertion, with the time of the deletion. s.Generation must not be 0.
func (s HolderSource) BuildDeletionKey(home txn.Home, partitionValue []byte) txn.Key {
	return HolderSource{s.Table, -s.Generation}.BuildKey(home, partitionValue)
}

// IsTruncated reports whether a truncation has removed the holders that are older than the generation of source.
func (c *Catalog) IsTruncated(source HolderSource) bool {
	return slices.ContainsFunc(c.history, func(event HistoryEvent) bool {
		return event.Kind == GenerationTruncated && event.HolderSource == source
	})
}

// RecordGenerationTruncation precedes a truncation of t, a table of c. It adds the event GenerationTruncated if that is the first.
func (ch *Change) RecordGenerationTruncation(c *Catalog, t *Table, now txn.Time) {
	if source := c.GetHolderSource(t); c.RecordsHolders(t) && source.Generation != 0 && !c.IsTruncated(source) {
		ch.events = append(ch.events, HistoryEvent{Kind: GenerationTruncated, Time: now, HolderSource: source})
	}
}

// DecodeHolder returns the holder of partitionValue, given stored, which is the row at BuildKey or nil.
func (s HolderSource) DecodeHolder(partitionValue []byte, stored row.Row) holder.ID {
	id := holder.ID{Table: holder.Table(s.Table), Generation: uint64(s.Generation), Key: string(partitionValue)}
	if stored != nil {
		id.Insertion, _ = decodeInsertion(stored)
	}
	return id
}

func decodeInsertion(stored row.Row) (_ holder.Insertion, rest row.Row) {
	var time, nonce row.Field
	rest = stored.DecodeNext(&time).DecodeNext(&nonce)
	return holder.Insertion{Time: txn.Time(time.Int), Nonce: uint32(nonce.Int)}, rest
}

// ListInsertions returns those in stored, a row of HolderRelation or nil, that are not before minTime. The newest is first.
func ListInsertions(stored row.Row, minTime txn.Time) (insertions []holder.Insertion) {
	for len(stored) > 0 {
		var insertion holder.Insertion
		if insertion, stored = decodeInsertion(stored); insertion.Time >= minTime {
			insertions = append(insertions, insertion)
		}
	}
	return insertions
}

// maxEarlierHolderCount bounds the earlier holders in a row of HolderRelation. The oldest one stands for its predecessors too.
const maxEarlierHolderCount = 8

// EncodeHolderRow returns a row of HolderRelation. earlier is a result of ListInsertions.
func EncodeHolderRow(last holder.Insertion, earlier ...holder.Insertion) row.Row {
	const maxInsertionLength = 20
	stored := make(row.Row, 0, maxInsertionLength).AppendInt(int64(last.Time)).AppendInt(int64(last.Nonce))
	for _, insertion := range earlier[:min(len(earlier), maxEarlierHolderCount)] {
		stored = stored.AppendInt(int64(insertion.Time)).AppendInt(int64(insertion.Nonce))
	}
	return stored
}

// ReadTarget returns the target of subjectKey, an element of ListSubjectKeys. getRow returns a row of HolderRelation, or nil.
func (c *Catalog) ReadTarget(subjectKey txn.Key, getRow func(txn.Key) (row.Row, error)) (holder.Target, error) {
	t, partitionValue := c.tables[subjectKey.GetRelation()], subjectKey.PartitionValue()
	source := c.GetHolderSource(t)
	stored, err := getRow(source.BuildKey(subjectKey.GetHome(), partitionValue))
	return holder.Target{Holder: source.DecodeHolder(partitionValue, stored), Table: holder.Table(t.GetIdentity())}, err
}

// DecodeHolderKey returns the fields of the HolderSource in holderKey, a result of BuildKey. generation is negative for a result
// of BuildDeletionKey.
func DecodeHolderKey(holderKey txn.Key) (originalID txn.RelationID, generation txn.Time) {
	elements := holderKey[len(holderKey.PartitionPrefix()):]
	first, _ := txn.DecodeIntElement(elements)
	second, _ := txn.DecodeIntElement(elements[txn.MeasureElement(elements):])
	return txn.RelationID(first), txn.Time(second)
}

// FindHeldKey returns the key of the subject of the holder row at holderKey. It returns nil if c has no table of that generation.
func (c *Catalog) FindHeldKey(holderKey txn.Key) txn.Key {
	originalID, generation := DecodeHolderKey(holderKey)
	for _, t := range c.sortedTables {
		if t.GetIdentity().OriginalID == originalID && t.HolderGeneration == generation {
			return append(txn.NewKey(holderKey.GetHome(), t.ID), holderKey.PartitionValue()...)
		}
	}
	return nil
}

// RecordHolderSources follows RecordHistory with the same before. A table that starts to record holders gets a new generation,
// because its keys may have changed their holders meanwhile. It continues after it has lost its personal columns, which backups may have.
func (ch *Change) RecordHolderSources(before *Catalog, now txn.Time) {
	for i := range ch.events {
		if event := &ch.events[i]; event.Kind == TableDropped {
			event.HolderSource = before.GetHolderSource(before.identities[event.Table.TableIdentity])
		}
	}
	for _, previous := range before.sortedTables {
		current := ch.base.identities[previous.GetIdentity()]
		if current == nil || current == previous || !current.hasReusableSubjectKeys() || before.RecordsHolders(previous) == ch.base.RecordsHolders(current) {
			continue
		}
		if current = current.Clone(); before.RecordsHolders(previous) {
			current.KeepsHolders = true
		} else {
			current.HolderGeneration = now
		}
		ch.PutTable(current)
	}
}
