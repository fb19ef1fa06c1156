package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

// SequenceEntry is a sequence with what identifies it in another version of the catalog.
type SequenceEntry struct {
	Sequence
	// OwnerIdentity and OwnerName are those of OwnerTable. OwnerName is "" if there is none.
	OwnerIdentity TableIdentity
	OwnerName     string
	// IsStaged means that only Stage.Next has this definition. Only a SequenceTracker sets it.
	IsStaged bool
}

func newSequenceEntry(sequence *Sequence, owner *Table) SequenceEntry {
	if owner == nil {
		return SequenceEntry{Sequence: *sequence}
	}
	return SequenceEntry{Sequence: *sequence, OwnerIdentity: owner.GetIdentity(), OwnerName: FormatName(owner.Schema, owner.Name)}
}

// ListSequenceEntries returns an entry for each of ListSequences.
func (c *Catalog) ListSequenceEntries() (entries []SequenceEntry) {
	for _, sequence := range c.ListSequences() {
		entries = append(entries, newSequenceEntry(sequence, c.GetTable(sequence.OwnerTable)))
	}
	return entries
}

// ReadSequenceVersion returns the version of the last change of sequence or of its owner. store has the rows of c.
func (c *Catalog) ReadSequenceVersion(store kv.Store, sequence *Sequence) (version Version, _ error) {
	stored, err := store.Get(newSequenceKey(qualifyName(sequence.Schema, sequence.Name)), 0)
	if stored != nil && err == nil {
		version, err = decodeRow(stored, nil)
	}
	if owner := c.GetTable(sequence.OwnerTable); owner != nil {
		version = max(version, owner.Version)
	}
	return version, err
}

// SequenceTracker follows the sequences through many versions of a catalog. Unlike Load, it decodes only the rows that change,
// unless a schema change is staged.
type SequenceTracker struct {
	// Version is that of the catalog.
	Version Version
	// BaseVersion is that of the catalog without its staged change, if it has one, and otherwise Version.
	BaseVersion Version
	rows        *workspace.Buffer
	// entries is keyed by the key of a sequence's row.
	entries map[string]trackedSequence
	// staged holds the entries of Stage.Next that differ from the published ones.
	staged []SequenceEntry
}

type trackedSequence struct {
	SequenceEntry
	ownerKey string
}

// NewSequenceTracker starts with the catalog in rows, which ApplyWrites modifies.
func NewSequenceTracker(rows *workspace.Buffer) (*SequenceTracker, error) {
	c, err := Load(rows)
	if err != nil {
		return nil, err
	}
	t := &SequenceTracker{Version: c.Version, rows: rows, entries: map[string]trackedSequence{}}
	for _, entry := range c.ListSequenceEntries() {
		t.putEntry(entry)
	}
	t.setStage(c.Stage)
	return t, nil
}

func (e *SequenceEntry) buildKey() string {
	return string(newSequenceKey(qualifyName(e.Schema, e.Name)))
}

func (t *SequenceTracker) putEntry(entry SequenceEntry) {
	t.entries[entry.buildKey()] = trackedSequence{entry, string(newTableKey(entry.OwnerTable))}
}

func (t *SequenceTracker) setStage(stage *Stage) {
	if t.staged, t.BaseVersion = nil, t.Version; stage != nil {
		t.BaseVersion = stage.BaseVersion
		t.staged = slices.DeleteFunc(stage.Next.ListSequenceEntries(), func(entry SequenceEntry) bool { return t.entries[entry.buildKey()].SequenceEntry == entry })
		for i := range t.staged {
			t.staged[i].IsStaged = true
		}
	}
}

// LoadCatalog returns the published catalog.
func (t *SequenceTracker) LoadCatalog() (*Catalog, error) { return Load(t.rows) }

// ListEntries returns the published and the staged sequences that satisfy isSelected, in no order.
func (t *SequenceTracker) ListEntries(isSelected func(counterID int64) bool) []SequenceEntry {
	selected := slices.DeleteFunc(slices.Clone(t.staged), func(entry SequenceEntry) bool { return !isSelected(entry.CounterID) })
	for _, tracked := range t.entries {
		if isSelected(tracked.CounterID) {
			selected = append(selected, tracked.SequenceEntry)
		}
	}
	return selected
}

// ApplyWrites moves t to the next version of the catalog. It returns the entries of the previous version that writes may have changed.
func (t *SequenceTracker) ApplyWrites(writes []workspace.Write) (replaced []SequenceEntry, err error) {
	isWritten, sequenceSpan := map[string]bool{}, txn.NewPrefixSpan(newKey(sequenceElement))
	for _, write := range writes {
		isWritten[string(write.Key)], err = true, cmp.Or(err, t.rows.Put(write.Key, write.Row))
	}
	replaced, isStale := t.staged, maps.Clone(isWritten)
	for key, tracked := range t.entries {
		if isWritten[key] || isWritten[tracked.ownerKey] {
			replaced, isStale[key] = append(replaced, tracked.SequenceEntry), true
		}
	}
	for key := range isStale {
		if sequenceSpan.Contains(txn.Key(key)) {
			err = cmp.Or(err, t.reloadEntry(key))
		}
	}
	return replaced, cmp.Or(err, t.reloadHeader())
}

func (t *SequenceTracker) reloadEntry(key string) error {
	delete(t.entries, key)
	sequence, err := readDefinition[Sequence](t.rows, txn.Key(key))
	if sequence == nil || err != nil {
		return err
	}
	owner, err := readDefinition[Table](t.rows, newTableKey(sequence.OwnerTable))
	t.putEntry(newSequenceEntry(sequence, owner))
	return err
}

func (t *SequenceTracker) reloadHeader() (err error) {
	var state header
	t.Version, err = readHeader(t.rows, &state)
	if t.setStage(nil); err != nil || state.Stage == nil {
		return err
	}
	c, err := Load(t.rows)
	if err == nil {
		t.setStage(c.Stage)
	}
	return err
}

// readDefinition returns nil if store lacks key.
func readDefinition[T any](store kv.Store, key txn.Key) (*T, error) {
	stored, err := store.Get(key, 0)
	if stored == nil || err != nil {
		return nil, err
	}
	definition := new(T)
	_, err = decodeRow(stored, definition)
	return definition, err
}
