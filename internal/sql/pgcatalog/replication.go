package pgcatalog

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func defineReplicationViews() []*Relation {
	slots := defineView(CatalogSchema, "pg_replication_slots", nil, `slot_name:name plugin:name=pgoutput slot_type:text=logical datoid:oid database:name
		temporary,active:bool active_pid:int4=null xmin,catalog_xmin:int8=null restart_lsn,confirmed_flush_lsn:pg_lsn wal_status:text
		safe_wal_size:int8=null two_phase,copy_pending:bool`)
	slots.fetchRows = fetchSlotRows
	return []*Relation{slots, defineView(CatalogSchema, "pg_publication_tables", listPublishedTableRows, `pubname,schemaname,tablename:name attnames:_name rowfilter:text`)}
}

func listPublicationRows(s *snapshot) (rows []fields) {
	for _, object := range s.catalog.ListObjects(catalog.PublicationObject) {
		publication := fields{"oid": object.OID, "pubname": object.Name, "pubowner": adminRoleOID, "puballtables": object.Publication.HasAllTables}
		for _, operation := range object.Publication.Operations {
			publication["pub"+operation] = true
		}
		rows = append(rows, publication)
	}
	return rows
}

func (s *snapshot) iteratePublishedTables(yield func(*catalog.Object, *catalog.Table) bool) {
	for _, object := range s.catalog.ListObjects(catalog.PublicationObject) {
		for _, t := range s.catalog.ListTables() {
			if object.Publication.HasTable(t) && !yield(object, t) {
				return
			}
		}
	}
}

func listPublicationMemberRows(s *snapshot) (rows []fields) {
	for object, t := range s.iteratePublishedTables {
		if !object.Publication.HasAllTables {
			rows = append(rows, fields{"oid": len(rows) + 1, "prpubid": object.OID, "prrelid": t.GetClassOID()})
		}
	}
	return rows
}

func listPublishedTableRows(s *snapshot) (rows []fields) {
	for object, t := range s.iteratePublishedTables {
		var names []string
		for _, column := range t.GetVisibleColumns() {
			names = append(names, column.Name)
		}
		rows = append(rows, fields{"pubname": object.Name, "schemaname": t.Schema, "tablename": t.Name, "attnames": names})
	}
	return rows
}

// ListPublicationTables implements pg_get_publication_tables. No table has a column list or a row filter.
func ListPublicationTables(c *eval.Context, arguments []value.Value) (rows [][]value.Value, _ error) {
	s, err := loadSnapshot(c)
	if err != nil || arguments[0].IsNull() {
		return nil, err
	}
	publication := s.catalog.FindObject(catalog.PublicationObject, "", arguments[0].GetText())
	if publication == nil {
		return nil, sqlerr.New(sqlerr.UndefinedObject, `publication "%s" does not exist`, arguments[0].GetText())
	}
	for _, t := range s.catalog.ListTables() {
		if publication.Publication.HasTable(t) {
			rows = append(rows, []value.Value{convertField(value.NewType(value.OID), t.GetClassOID()), value.Null, value.Null})
		}
	}
	return rows, nil
}

// ReplicaIdentityIndex is pg_get_replica_identity_index.
var ReplicaIdentityIndex = &Function{
	Parameters: []value.Type{value.NewType(value.RegClass)}, Result: value.NewType(value.RegClass),
	evaluate: describeObject(func(c *call, table *class) any {
		for _, index := range c.listClasses(indexKind) {
			if index.isPrimary && index.owner == table {
				return value.NewOIDAlias(index.oid, c.formatAlias(value.RegClass, index.oid))
			}
		}
		return nil
	}),
}

// fetchSlotRows lists the slots of the gateway's home. It omits one whose creation has not finished, which has no LSNs before
// cluster version 5.
func fetchSlotRows(c *eval.Context, _ *snapshot) (rows []fields, _ error) {
	if c.HasChangedSlots {
		return fetchCurrentSlotRows(c)
	}
	var registrations []catalog.SlotRegistration
	err := c.Store.Scan(txn.NewPrefixSpan(catalog.BuildSlotRegistrationPrefix(c.Home)), 0, func(_ txn.Key, stored row.Row) (bool, error) {
		registrations = append(registrations, catalog.DecodeSlotRegistration(stored))
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	for _, registration := range registrations {
		var state catalog.SlotState
		stored, err := c.Store.Get(catalog.BuildSlotStatePrefix(c.Home).AppendString(registration.Name), 0)
		if stored != nil {
			state, err = catalog.DecodeSlotState(stored)
		}
		if err != nil {
			return nil, err
		} else if state.SlotRegistration != registration {
			if c.ClusterVersion < 5 {
				rows = append(rows, describeRegistration(registration))
			}
			continue
		}
		rows = append(rows, describeSlot(c, &state))
	}
	return rows, nil
}

// fetchCurrentSlotRows is fetchSlotRows for a transaction that has changed a slot. Its snapshot precedes that change.
func fetchCurrentSlotRows(c *eval.Context) (rows []fields, _ error) {
	encoded, err := c.CallGateway(eval.GatewayCall{Function: ListSlotsFunction})
	var states map[string]*catalog.SlotState
	if err == nil {
		err = json.Unmarshal(encoded.GetBytes(), &states)
	}
	for _, name := range slices.Sorted(maps.Keys(states)) {
		rows = append(rows, describeSlot(c, states[name]))
	}
	return rows, err
}

func describeRegistration(registration catalog.SlotRegistration) fields {
	return fields{"slot_name": registration.Name, "datoid": databaseOID, "database": databaseName}
}

func describeSlot(c *eval.Context, state *catalog.SlotState) fields {
	slot := describeRegistration(state.SlotRegistration)
	maps.Copy(slot, fields{
		"active": state.LeaseExpiry > c.Now, "temporary": state.SessionID != 0, "restart_lsn": state.Restart.LSN, "confirmed_flush_lsn": state.ConfirmedLSN,
		"wal_status": "reserved", "copy_pending": state.IsCopyPending() || !state.HasStarted() && c.ClusterVersion >= 5,
	})
	if state.IsLost {
		slot["wal_status"] = "lost"
	}
	return slot
}

// ListSlotsFunction is the eval.GatewayCall that returns the current catalog.SlotState of each slot of the home, by name, as JSON.
const ListSlotsFunction = "pg_replication_slots"

// The names of the eval.GatewayCalls that change slots. Both take the slot's name. CreateSlotFunction also takes the plugin and
// whether the slot is temporary, and returns its first LSN.
const (
	CreateSlotFunction = "pg_create_logical_replication_slot"
	DropSlotFunction   = "pg_drop_replication_slot"
)

// CallSlotFunction implements CreateSlotFunction and DropSlotFunction.
func CallSlotFunction(c *eval.Context, name string, arguments []value.Value) (value.Value, error) {
	if _, err := catalog.ReadVersion(c.Store); err != nil {
		return value.Null, err
	} else if err := c.Catalog.AuthorizeReplication(c.Role); err != nil {
		return value.Null, err
	} else if len(arguments) == 4 && arguments[3].GetBool() {
		return value.Null, sqlerr.NewUnsupported("a two-phase replication slot")
	}
	result, err := c.CallGateway(eval.GatewayCall{Function: name, Arguments: arguments})
	c.HasChangedSlots = c.HasChangedSlots || err == nil && c.ClusterVersion >= 5
	if name == CreateSlotFunction {
		result = value.NewRecord([]value.Value{arguments[0], result})
	}
	return result, err
}
