package pgcatalog

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

func defineReplicationViews() []*Relation {
	slots := defineView(CatalogSchema, "pg_replication_slots", nil, `slot_name:name plugin:name=pgoutput slot_type:text=logical datoid:oid database:name
		temporary,active:bool active_pid:int4=null xmin,catalog_xmin:int8=null restart_lsn,confirmed_flush_lsn:text wal_status:text=reserved
		safe_wal_size:int8=null two_phase:bool`)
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

// fetchSlotRows lists the slots of the gateway's home.
func fetchSlotRows(c *eval.Context, _ *snapshot) (rows []fields, _ error) {
	var storedRows []row.Row
	err := c.Store.Scan(txn.NewPrefixSpan(catalog.BuildSlotStatePrefix(c.Home)), 0, func(_ txn.Key, stored row.Row) (bool, error) {
		storedRows = append(storedRows, slices.Clone(stored))
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	for _, stored := range storedRows {
		state, err := catalog.DecodeSlotState(stored)
		if err != nil {
			return nil, err
		}
		if registration, err := c.Store.Get(catalog.BuildSlotRegistrationPrefix(c.Home).AppendString(state.Name), 0); err != nil {
			return nil, err
		} else if !bytes.Equal(registration, state.EncodeRegistration()) {
			continue
		}
		slot := fields{
			"slot_name": state.Name, "datoid": databaseOID, "database": databaseName, "active": state.LeaseExpiry > c.Now,
			"restart_lsn": state.Restart.LSN, "confirmed_flush_lsn": state.ConfirmedLSN,
		}
		if rows = append(rows, slot); state.IsLost {
			slot["wal_status"] = "lost"
		}
	}
	return rows, nil
}
