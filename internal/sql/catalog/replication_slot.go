package catalog

import (
	"encoding/json"
	"fmt"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// SlotRelation has two rows for each replication slot. That in home txn.Global makes the nodes record the slot's home from
// its era on. That in the slot's home advances without any other region.
//
//	Global  (home, name)   (ID)
//	home    (0, name)      (SlotState as JSON)
const SlotRelation txn.RelationID = 48

// LSN is a log sequence number of the replication protocol.
type LSN uint64

// String returns PostgreSQL's text format.
func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint32(l>>32), uint32(l)) }

// RestartPoint says that the transactions above Position get the LSNs from LSN on.
type RestartPoint struct {
	Position txn.Position
	LSN      LSN
}

// SlotState is the progress of a replication slot.
type SlotState struct {
	Name string
	// ID equals that of the slot's global row, unless the slot has been dropped.
	ID int64
	// Restart is at or below ConfirmedLSN.
	Restart      RestartPoint
	ConfirmedLSN LSN
	// Publications is the sorted names with which the LSNs above Restart have been assigned.
	Publications []string
	// Owner identifies the connection that streams the slot until LeaseExpiry.
	Owner       uint64
	LeaseExpiry txn.Time
	// IsLost means that a connection has found the changes above Restart to be no longer retained.
	IsLost bool
}

// BuildSlotRegistrationPrefix returns the key to which the global rows of the slots of home append their names.
func BuildSlotRegistrationPrefix(home txn.Home) txn.Key {
	return txn.NewKey(txn.Global, SlotRelation).AppendInt(int64(home))
}

// BuildSlotStatePrefix returns the key to which the states of the slots of home append their names.
func BuildSlotStatePrefix(home txn.Home) txn.Key { return txn.NewKey(home, SlotRelation).AppendInt(0) }

// EncodeRegistration returns the global row of the slot.
func (s *SlotState) EncodeRegistration() row.Row { return row.Row(nil).AppendInt(s.ID) }

// Encode returns the row of s.
func (s *SlotState) Encode() row.Row { return row.Row(nil).AppendString(string(encodeDefinition(s))) }

// DecodeSlotState is the inverse of SlotState.Encode.
func DecodeSlotState(stored row.Row) (state SlotState, err error) {
	var field row.Field
	stored.DecodeNext(&field)
	err = json.Unmarshal(field.Bytes, &state)
	return state, err
}
