package keycustody

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// header is the part of a request that its reply repeats.
type header struct {
	Owner txn.NodeID       `json:"owner"`
	KeyID filecipher.KeyID `json:"key_id"`
	// Nonce identifies the sender's machine, and SentAt is on its clock.
	Nonce  uint64        `json:"nonce"`
	SentAt time.Duration `json:"sent_at"`
}

// request goes to a holder, from the owner, from one of the owner's siblings, or from a foreign holder.
type request struct {
	header
	Epoch uint64 `json:"epoch"`

	// The owner sets these fields. It sends Key to a holder that lacks it.
	Key        *keyBytes `json:"key,omitempty"`
	NeedsKey   bool      `json:"needs_key,omitempty"`
	IsExternal bool      `json:"external,omitempty"`
	// HasPurged is the result of Replica.HasPurged, from cluster version 5.
	HasPurged bool `json:"has_purged,omitempty"`
	// AnsweredFence is the last reply.Fence of this holder. Epoch has risen since the owner learned of it.
	AnsweredFence uint64 `json:"answered_fence,omitempty"`
	// ConfirmedEpoch is the highest at which another holder has reported that it stores the key.
	ConfirmedEpoch uint64 `json:"confirmed_epoch,omitempty"`

	// A sibling sets these fields. Barrier is that of its verification, if it has one.
	Barrier     txn.Seal `json:"barrier,omitzero"`
	IsDestroyed bool     `json:"destroyed,omitempty"`

	// Any holder sets only this field and Owner, from cluster version 5. Such a request has no reply.
	Retained *heldKey `json:"retained,omitempty"`
}

// keyState says what a holder has for one key.
type keyState int

const (
	keyUnknown keyState = iota
	keyStored
	keyDestroyed
)

// reply describes a holder's durable record of header.KeyID.
type reply struct {
	header
	State    keyState `json:"state"`
	KeyEpoch uint64   `json:"key_epoch"`
	// Epoch is the highest of all records of the owner. IsCurrent means that no other key has reached KeyEpoch.
	Epoch      uint64 `json:"epoch"`
	IsCurrent  bool   `json:"current,omitempty"`
	IsExternal bool   `json:"external,omitempty"`

	// These fields answer the owner.
	Key          *keyBytes `json:"key,omitempty"`
	RenewsLease  bool      `json:"renews_lease,omitempty"`
	AdmitsSender bool      `json:"admits_sender,omitempty"`
	// Fence is a random number that the owner must answer before this sibling replicates with it, or 0.
	Fence uint64 `json:"fence,omitempty"`

	// Record answers a foreign holder. It is that of the current key, or nil.
	Record *heldKey `json:"record,omitempty"`

	// These fields answer a sibling.
	IsLeaseExpired bool `json:"lease_expired,omitempty"`
	// HasReadAllValues is the last result of Replica.HasReadAllValues.
	HasReadAllValues bool `json:"has_read_all_values,omitempty"`
	// Barrier is set if this sibling has fenced the request's key and epoch. IsVerified then means that it has every value
	// through both barriers.
	Barrier    txn.Seal `json:"barrier,omitzero"`
	IsVerified bool     `json:"verified,omitempty"`
}
