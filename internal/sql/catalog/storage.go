package catalog

import (
	"encoding/json"
	"fmt"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// RelationID is the reserved relation of home txn.Global that holds the catalog. Every row but that of
// ClusterVersionKey has the fields (formatVersion, Version, JSON), under one of these keys:
//
//	(headerElement)                the catalog's version and next relation ID
//	(tableElement, ID)             a Table
//	(routineElement, schema, name) a Routine
//	(sequenceElement, schema, name) a Sequence
//	(roleElement, name)            a Role
//	(historyElement, index)        a HistoryEvent
//	(validationElement, index)     a DroppedValidation
//	(objectElement, kind, schema, name) an Object
const RelationID txn.RelationID = 1

const formatVersion = 1

const (
	headerElement = iota
	tableElement
	routineElement
	sequenceElement
	roleElement
	historyElement
	validationElement
	objectElement
)

type header struct {
	NextID    txn.RelationID
	Stage     *Stage `json:",omitempty"`
	RestoreID string `json:",omitempty"`
}

func newKey(element int64) txn.Key { return txn.NewKey(txn.Global, RelationID).AppendInt(element) }

var headerKey = newKey(headerElement)

func newTableKey(id txn.RelationID) txn.Key { return newKey(tableElement).AppendInt(int64(id)) }

func newRoutineKey(name qualifiedName) txn.Key {
	return newKey(routineElement).AppendString(name.schema).AppendString(name.name)
}

func encodeDefinition(definition any) []byte {
	data, err := json.Marshal(definition)
	if err != nil {
		panic(fmt.Sprintf("catalog: encode %T: %v", definition, err))
	}
	return data
}

func encodeRow(version Version, definition []byte) row.Row {
	return row.Row(nil).AppendInt(formatVersion).AppendInt(int64(version)).AppendString(string(definition))
}

// decodeRow returns the version in stored, and decodes its JSON into definition unless that is nil.
func decodeRow(stored row.Row, definition any) (Version, error) {
	var format, version, data row.Field
	stored.DecodeNext(&format).DecodeNext(&version).DecodeNext(&data)
	if format.Int != formatVersion {
		return 0, sqlerr.New(sqlerr.DataCorrupted, "catalog row has format version %d, expected %d", format.Int, formatVersion)
	}
	if definition != nil {
		if err := json.Unmarshal(data.Bytes, definition); err != nil {
			return 0, sqlerr.New(sqlerr.DataCorrupted, "catalog row is malformed: %v", err)
		}
	}
	return Version(version.Int), nil
}

func readHeader(store kv.Store, definition any) (Version, error) {
	stored, err := store.Get(headerKey, 0)
	if stored == nil || err != nil {
		return 0, err
	}
	return decodeRow(stored, definition)
}

// ReadVersion returns the version of the catalog in store, with one Get.
func ReadVersion(store kv.Store) (Version, error) { return readHeader(store, nil) }

// Load reads the whole catalog from store, which must be a consistent snapshot of home txn.Global.
func Load(store kv.Store) (*Catalog, error) {
	c := NewEmpty()
	state := header{NextID: c.nextID}
	err := c.loadClusterVersion(store)
	if err != nil {
		return nil, err
	}
	if c.Version, err = readHeader(store, &state); err != nil {
		return nil, err
	}
	c.nextID, c.RestoreID = state.NextID, state.RestoreID
	err = loadDefinitions(store, tableElement, func(table *Table, version Version) {
		table.Version, c.tables[table.ID] = version, table
	})
	if err != nil {
		return nil, err
	}
	err = loadDefinitions(store, routineElement, func(routine *Routine, version Version) {
		routine.Version, c.routines[qualifyName(routine.Schema, routine.Name)] = version, routine
	})
	if err != nil {
		return nil, err
	}
	if err := loadDefinitions(store, roleElement, func(role *Role, _ Version) { c.roles[role.Name] = role }); err != nil {
		return nil, err
	}
	if err := loadDefinitions(store, objectElement, func(o *Object, version Version) { o.Version, c.objects[o.getKey()] = version, o }); err != nil {
		return nil, err
	}
	if err := loadDefinitions(store, historyElement, func(event *HistoryEvent, _ Version) { c.history = append(c.history, *event) }); err != nil {
		return nil, err
	}
	err = loadDefinitions(store, validationElement, func(validation *DroppedValidation, _ Version) { c.validations = append(c.validations, validation) })
	if err != nil {
		return nil, err
	}
	err = loadDefinitions(store, sequenceElement, func(sequence *Sequence, _ Version) {
		c.sequences[qualifyName(sequence.Schema, sequence.Name)] = sequence
	})
	if err != nil {
		return nil, err
	}
	if c.rebuildLookupMaps(); state.Stage != nil {
		return loadStage(store, c, state.Stage)
	}
	return c, nil
}

func loadDefinitions[T any](store kv.Store, element int64, add func(*T, Version)) error {
	return store.Scan(txn.NewPrefixSpan(newKey(element)), 0, func(_ txn.Key, stored row.Row) (bool, error) {
		definition := new(T)
		version, err := decodeRow(stored, definition)
		if err != nil {
			return false, err
		}
		add(definition, version)
		return true, nil
	})
}
