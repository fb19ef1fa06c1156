package sql

import (
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const lostKeyRelation txn.RelationID = 36

// LostKey is a partition prefix that a newer backup has and the restored one lacked. The restored cluster may give
// it to another data subject.
type LostKey struct {
	// BackupID and SegmentName locate rows with Prefix, whose relation is one of that backup's catalog.
	BackupID, SegmentName string
	Prefix                txn.Key
	// ReusedAt is the Erasure.AcknowledgedAt from which the key names another subject than in the backup, or 0.
	ReusedAt txn.Time
}

// IsLostKeyRow reports whether key is that of a LostKey's row.
func IsLostKeyRow(key txn.Key) bool { return key.GetRelation() == lostKeyRelation }

// NewLostKeySpan returns the rows of the lost keys that have the home and the partition value of prefix.
func NewLostKeySpan(prefix txn.Key) txn.Span {
	return txn.NewPrefixSpan(append(txn.NewKey(prefix.GetHome(), lostKeyRelation), prefix.PartitionValue()...))
}

// Encode returns the row of k, with its key.
func (k LostKey) Encode() (txn.Key, row.Row) {
	return NewLostKeySpan(k.Prefix).Start.AppendString(k.BackupID).AppendString(k.SegmentName).AppendInt(int64(k.Prefix.GetRelation())),
		row.Row{}.AppendString(k.BackupID).AppendString(k.SegmentName).AppendString(string(k.Prefix)).AppendInt(int64(k.ReusedAt))
}

// DecodeLostKey decodes a row that Encode has returned.
func DecodeLostKey(stored row.Row) LostKey {
	var fields [4]row.Field
	for i := range fields {
		stored = stored.DecodeNext(&fields[i])
	}
	return LostKey{string(fields[0].Bytes), string(fields[1].Bytes), fields[2].Bytes, txn.Time(fields[3].Int)}
}

// NewUpdate returns the call that stores k.
func (k LostKey) NewUpdate() InternalCall {
	key, stored := k.Encode()
	return InternalCall{"CALL domicile.put_homed_row($1, $2)", []value.Value{value.NewBytea(key), value.NewBytea(stored)}}
}
