package backup

import (
	"crypto/rand"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/sql"
)

// The rows at these keys start with archive.Header.Lineage and archive.Header.WriterID. A cluster's first backup
// creates both. A restore copies the first and replaces the second.
var (
	lineageKey  = txn.NewKey(txn.Global, sql.LineageRelation).AppendInt(0)
	identityKey = txn.NewKey(txn.Global, sql.LineageRelation).AppendInt(1)
)

// clusterIdentity is the row at identityKey.
type clusterIdentity struct {
	id string
	// restoredAt covers the restore of the cluster, or is zero.
	restoredAt txn.Seal
}

func (c clusterIdentity) encode() row.Row {
	return row.Row{}.AppendString(c.id).AppendInt(int64(c.restoredAt.Era)).AppendInt(int64(c.restoredAt.Time))
}

func readIdentity(global *globallog.Snapshot) clusterIdentity {
	stored, _ := global.Get(identityKey, 0) // a snapshot is in memory
	var id, era, time row.Field
	stored.DecodeNext(&id).DecodeNext(&era).DecodeNext(&time)
	identity := clusterIdentity{string(id.Bytes), txn.Seal{Era: txn.Era(era.Int), Time: txn.Time(time.Int)}}
	// Before protocol version 3, a restore recorded its position only in the registrations.
	for _, entry := range listRegistrations(global) {
		identity.restoredAt = txn.MaxSeal(identity.restoredAt, entry.restoredAt)
	}
	return identity
}

// readID returns "" if key has no row.
func readID(global *globallog.Snapshot, key txn.Key) string {
	stored, _ := global.Get(key, 0) // a snapshot is in memory
	return decodeID(stored)
}

func decodeID(stored row.Row) string {
	var id row.Field
	stored.DecodeNext(&id)
	return string(id.Bytes)
}

func (a *Agent) loadOrCreateID(key txn.Key) (string, error) {
	global, _, err := a.loadFreshEra()
	if err != nil {
		return "", err
	}
	if id := readID(global, key); id != "" {
		return id, nil
	}
	stored, _, err := a.insertGlobalRow(key, row.Row{}.AppendString(rand.Text()))
	return decodeID(stored), err
}
