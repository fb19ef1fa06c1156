package catalog

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// SlotRelation has two rows for each replication slot. That in home txn.Global makes the nodes record the slot's home from
// its era on. That in the slot's home advances without any other region.
//
//	Global  (home, name)   (ID, name)
//	home    (0, name)      (SlotState as JSON)
//
// From cluster version 5 on, the state with the empty name has the position at which a slot with SynchronizesTable was last dropped.
const SlotRelation txn.RelationID = 48

// SlotRegistration is the global row of a slot. ID distinguishes it from dropped slots of the same name.
type SlotRegistration struct {
	ID   int64
	Name string
}

// RestartPoint is the state of a slot's stream after the transactions through Position.
type RestartPoint struct {
	Position txn.Position
	// LSN is the lowest number that no such transaction has.
	LSN value.LSN
	// UncopiedFrom is the first key that the initial copy has not reached. It is nil if there is no copy, or that has ended.
	UncopiedFrom txn.Key `json:",omitempty"`
	// MovedKeys has, in order, the keys from UncopiedFrom on whose rows the client has under an earlier key, and which the copy therefore
	// skips. It is never modified in place, and needs cluster version 6.
	MovedKeys []txn.Key `json:",omitempty"`
	// AwaitsCopyConfirmation follows the last rows of the initial copy, up to the SlotStep with EndsCopy. It needs cluster version 5.
	AwaitsCopyConfirmation bool `json:",omitempty"`
	// TruncationEra is that of the last truncation that the slot has sent.
	TruncationEra txn.Era `json:",omitempty"`
	// The slot has sent each truncation that gave a table an ID below NextRelationID. It is 0 before cluster version 5.
	NextRelationID txn.RelationID `json:",omitempty"`
	// HasWorld means that the slot reads home world in the era of Position.
	HasWorld bool `json:",omitempty"`
	// AwaitsOtherSlots means that another slot may have yet to send a truncation that precedes Position.
	AwaitsOtherSlots bool `json:",omitempty"`
}

// GetSlotRelationID returns the RestartPoint.NextRelationID in the eras of c.
func (c *Catalog) GetSlotRelationID() txn.RelationID {
	if c.ClusterVersion < 5 {
		return 0
	}
	return c.nextID
}

// HasCopied reports whether the client has the row at key, if that exists.
func (p *RestartPoint) HasCopied(key txn.Key) bool {
	return p.UncopiedFrom == nil || bytes.Compare(key, p.UncopiedFrom) < 0
}

// IsCopyPending reports whether the client may have yet to apply rows of the initial copy.
func (p *RestartPoint) IsCopyPending() bool { return p.UncopiedFrom != nil || p.AwaitsCopyConfirmation }

// SlotStep is an event that a gateway has inserted into a slot's stream. The LSNs skip ahead to the time of Position.
type SlotStep struct {
	Position txn.Position
	// During the initial copy, the step sends the rows from RestartPoint.UncopiedFrom up to CopyEnd, as of Position.
	CopyEnd txn.Key `json:",omitempty"`
	// EndsCopy means that the client has confirmed all rows of the initial copy before Position.
	EndsCopy bool `json:",omitempty"`
}

// WorldDeferral says that a slot sends the changes of home world in (After, Through] once it has sent those of its region through
// Through. The catalog is constant in that interval. A RestartPoint at Through precedes the deferred changes.
type WorldDeferral struct{ After, Through txn.Position }

// SlotState is the progress of a replication slot.
type SlotState struct {
	// SlotRegistration equals the slot's global row, unless the slot has been dropped.
	SlotRegistration
	// Generation is the membership.Generation of the home's region at the creation. A recovery may give up commits that were sent.
	Generation int64 `json:",omitempty"`
	// SessionID, unless it is 0, makes the slot temporary. It identifies a connection to SessionNode.
	SessionID   uint64     `json:",omitempty"`
	SessionNode txn.NodeID `json:",omitempty"`
	// SynchronizesTable means that the slot was created with USE_SNAPSHOT.
	SynchronizesTable bool `json:",omitempty"`
	// Slice is that of the publications with which the slot was first started.
	Slice Slice
	// PublicationNames is those of the last connection, from cluster version 5 on.
	PublicationNames []string `json:",omitempty"`
	// Restart is at or below ConfirmedLSN.
	Restart      RestartPoint
	ConfirmedLSN value.LSN
	// Steps is those above Restart, in order.
	Steps []SlotStep `json:",omitempty"`
	// WorldDeferrals is those that do not end below Restart, in order.
	WorldDeferrals []WorldDeferral `json:",omitempty"`
	// Owner identifies the connection that streams the slot until LeaseExpiry.
	Owner       uint64
	LeaseExpiry txn.Time
	// IsLost means that the changes above Restart can no longer be sent.
	IsLost bool
}

// HasStarted reports whether a connection has ever streamed the slot.
func (s *SlotState) HasStarted() bool { return s.Slice.Count > 0 }

// IsCopyPending is RestartPoint.IsCopyPending for the transactions that follow all steps of s.
func (s *SlotState) IsCopyPending() bool {
	return s.Restart.IsCopyPending() && !slices.ContainsFunc(s.Steps, func(step SlotStep) bool { return step.EndsCopy })
}

// AuthorizeReplication returns 42501 unless an encoded principal.Principal may use replication slots.
func (c *Catalog) AuthorizeReplication(encodedPrincipal string) error {
	role, err := c.ResolvePrincipal(encodedPrincipal)
	if err == nil && !role.IsSuperuser && !role.CanReplicate {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "must be superuser or replication role to use replication slots").
			WithHint(`A superuser can run ALTER ROLE "%s" REPLICATION.`, role.Name)
	}
	return err
}

// BuildSlotRegistrationPrefix returns the key to which the global rows of the slots of home append their names.
func BuildSlotRegistrationPrefix(home txn.Home) txn.Key {
	return txn.NewKey(txn.Global, SlotRelation).AppendInt(int64(home))
}

// BuildSlotStatePrefix returns the key to which the states of the slots of home append their names.
func BuildSlotStatePrefix(home txn.Home) txn.Key { return txn.NewKey(home, SlotRelation).AppendInt(0) }

// EncodeRegistration returns the row of r.
func (r SlotRegistration) EncodeRegistration() row.Row {
	return row.Row(nil).AppendInt(r.ID).AppendString(r.Name)
}

// DecodeSlotRegistration is the inverse of EncodeRegistration.
func DecodeSlotRegistration(stored row.Row) SlotRegistration {
	var id, name row.Field
	stored.DecodeNext(&id).DecodeNext(&name)
	return SlotRegistration{ID: id.Int, Name: string(name.Bytes)}
}

// Encode returns the row of s.
func (s *SlotState) Encode() row.Row { return row.Row(nil).AppendString(string(encodeDefinition(s))) }

// DecodeSlotState is the inverse of SlotState.Encode.
func DecodeSlotState(stored row.Row) (state SlotState, err error) {
	var field row.Field
	stored.DecodeNext(&field)
	err = json.Unmarshal(field.Bytes, &state)
	return state, err
}
