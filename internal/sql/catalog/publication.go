package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// PublicationObject is the kind of an Object with a Publication. Its Schema is PublicSchema.
const PublicationObject ObjectKind = "publication"

// ImportLedgerTable is the name of the table in which `domicile import` records its progress.
const ImportLedgerTable = "domicile_imports"

// The elements of Publication.Operations.
const (
	InsertOperation   = "insert"
	UpdateOperation   = "update"
	DeleteOperation   = "delete"
	TruncateOperation = "truncate"
)

// Publication selects the changes that a replication slot sends.
type Publication struct {
	HasAllTables bool `json:",omitempty"`
	// Tables may include dropped ones.
	Tables     []TableIdentity `json:",omitempty"`
	Operations []string
	Slice      Slice
	// CopiesData makes a slot that is first started with the publication send the existing rows.
	CopiesData bool `json:",omitempty"`
}

// Slice is the buckets whose remainder by Count is Index.
type Slice struct{ Index, Count int }

// String returns the value of the option slice.
func (s Slice) String() string { return fmt.Sprintf("%d/%d", s.Index+1, s.Count) }

func (s Slice) hasBucket(bucket txn.Bucket) bool { return int(bucket)%s.Count == s.Index }

// IsDisjointFrom reports whether no bucket is in both slices.
func (s Slice) IsDisjointFrom(other Slice) bool {
	for bucket := s.Index; bucket < txn.BucketCount; bucket += s.Count {
		if bucket%other.Count == other.Index {
			return false
		}
	}
	return true
}

// HasTable reports whether p publishes t. A global table has no home, so no slot follows it.
// No user has created the ledger of an import, so subscribers lack it.
func (p *Publication) HasTable(t *Table) bool {
	isLedger := t.IsImportLedger && t.Name == ImportLedgerTable
	return t.Kind != Global && (p.HasAllTables && !isLedger || slices.Contains(p.Tables, t.GetIdentity()))
}

// ListOperations returns those that p publishes for t.
func (p *Publication) ListOperations(t *Table) []string {
	if !p.HasTable(t) {
		return nil
	}
	return p.Operations
}

// PublicationSet is the publications of a Catalog, and does not retain that.
type PublicationSet struct{ objects []*Object }

type publishedTableCache struct {
	once         sync.Once
	ids          map[txn.RelationID]bool
	publications *PublicationSet
}

// IsPublished reports whether any publication has the table id.
func (c *Catalog) IsPublished(id txn.RelationID) bool { return c.loadPublishedTables().ids[id] }

// GetPublications returns the same pointer for each call.
func (c *Catalog) GetPublications() *PublicationSet { return c.loadPublishedTables().publications }

func (c *Catalog) loadPublishedTables() *publishedTableCache {
	cache := &c.publishedTables
	cache.once.Do(func() {
		cache.ids, cache.publications = map[txn.RelationID]bool{}, &PublicationSet{c.ListObjects(PublicationObject)}
		for _, object := range cache.publications.objects {
			for _, t := range c.sortedTables {
				if object.Publication.HasTable(t) {
					cache.ids[t.ID] = true
				}
			}
		}
	})
	return cache
}

// WorldSlotRegion is the region whose slots have the changes of home world, from cluster version 5 on.
const WorldSlotRegion txn.Home = 0

// CheckRowMove fails if ADD PRIMARY KEY moves a row of t to the slots of another home or slice, and a publication cannot send the table
// again. Any other message would be wrong either for a consumer of both slots, or for a consumer of one.
func (c *Catalog) CheckRowMove(t *Table, oldKey, newKey txn.Key, world txn.Home) error {
	if !c.IsPublished(t.ID) {
		return nil
	}
	findRegion := func(key txn.Key) txn.Home {
		if key.GetHome() == world {
			return WorldSlotRegion
		}
		return key.GetHome()
	}
	for _, object := range c.GetPublications().objects {
		p := object.Publication
		changesSlot := findRegion(oldKey) != findRegion(newKey) || p.Slice.hasBucket(oldKey.GetBucket()) != p.Slice.hasBucket(newKey.GetBucket())
		if changesSlot && p.HasTable(t) && (!slices.Contains(p.Operations, InsertOperation) || !slices.Contains(p.Operations, TruncateOperation)) {
			return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `the primary key moves rows of table "%s" to other replication slots, and publication "%s" lacks the operation insert or truncate`, t.Name, object.Name).
				WithHint("Publish both operations from before this transaction until after it, so that the slots send the table again. If each consumer reads all homes and slices, you can instead remove the table from the publication meanwhile.")
		}
	}
	return nil
}

// GetClassOID returns the OID of t in pg_class.
func (t *Table) GetClassOID() uint32 {
	return cmp.Or(t.OID, FirstRelationOID+uint32(cmp.Or(t.KeylessID, t.ID)))
}

// dumpOptionsFormat is the first line of a publication's comment in a dump. pg_dump has no other way to write these options.
const dumpOptionsFormat = "Options of Domicile: slice = %d/%d, copy_data = %t\n"

// FormatDumpComment returns comment, preceded by the options of p that PostgreSQL lacks unless they have their defaults.
func (p *Publication) FormatDumpComment(comment string) string {
	if p.Slice.Count == 1 && !p.CopiesData {
		return comment
	}
	return fmt.Sprintf(dumpOptionsFormat, p.Slice.Index+1, p.Slice.Count, p.CopiesData) + comment
}

// ParseDumpComment is the inverse of FormatDumpComment. It returns nil if text has no valid options, and otherwise a copy of p with them.
func (p *Publication) ParseDumpComment(text string) (restored *Publication, comment string) {
	restored = new(*p)
	_, err := fmt.Sscanf(text, dumpOptionsFormat, &restored.Slice.Index, &restored.Slice.Count, &restored.CopiesData)
	if restored.Slice.Index--; err != nil || restored.Slice.Index < 0 || restored.Slice.Index >= restored.Slice.Count || restored.Slice.Count > txn.BucketCount {
		return nil, text
	}
	_, comment, _ = strings.Cut(text, "\n")
	return restored, comment
}
