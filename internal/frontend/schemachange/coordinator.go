// Package schemachange runs the DDL that needs homed rows. The gateway of such a change stages it in the global log, has each
// home do its pending work, and publishes it. Every node helps with that work, and settles the changes of lost gateways.
package schemachange

import (
	"context"
	"time"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/takeover"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Gateway is what a Coordinator needs from its node. Its methods are goroutine-safe.
type Gateway interface {
	takeover.Prober
	IsCaughtUp() bool
	// IsHomeCurrent reports whether records can be sent to home, which may be txn.Global.
	IsHomeCurrent(home txn.Home) bool
	// CheckReachable returns NewUnavailableError if waiting for home is pointless.
	CheckReachable(home txn.Home) error
	NewUnavailableError(home txn.Home) error
	// IsInView reports whether region is a member of the newest view that this node knows.
	IsInView(region txn.Home) bool
	// LoadHomeCatalog returns the era of the region's home and its catalog.
	LoadHomeCatalog() (txn.Era, *catalog.Catalog, error)
	ReadClock() txn.Time
	// ReadExpiryClock returns a time that one wrong clock cannot move ahead.
	ReadExpiryClock() txn.Time
	// GuessRow returns the newest version of a row that the zone has executed.
	GuessRow(key txn.Key) (row.Row, error)
	// ScanOwnRows calls visit with the newest executed version of each row of span that this node stores, and the size of its personal values.
	ScanOwnRows(ctx context.Context, span txn.Span, visit func(key txn.Key, stored row.Row, valueBytes int) error) error
	// OmitPendingKeys deletes from keys, which this node stores, those that have a pending write or cannot be read.
	OmitPendingKeys(keys []txn.Key) []txn.Key
	// SubtractQuarantined returns the parts of spans that no transaction in doubt, and none that waits for one, may write. Both lists are sorted and disjoint.
	SubtractQuarantined(spans []txn.Span) []txn.Span
	// QueryInternal sequences calls after token. It returns the one value of each query among them, and the new token.
	QueryInternal(token txn.Position, timeout time.Duration, calls ...sql.InternalCall) ([]value.Value, txn.Position, error)
}

// Session is the client's session whose call commits or awaits a change.
type Session interface {
	GetToken() txn.Position
	// ObservePosition raises the token to position.
	ObservePosition(position txn.Position)
	CheckDeadline() error
	// CheckInDoubtTimeout fails once a cut has hidden the global log or the region's own for statement_timeout.
	CheckInDoubtTimeout() error
	// CheckLockTimeout fails if a wait that began at start has exceeded lock_timeout.
	CheckLockTimeout(start time.Time) error
	// PausePolling waits for one poll interval, and fails if the call is canceled or times out.
	PausePolling() error
	// AwaitHomes returns once a record can be sent to all of homes.
	AwaitHomes(homes txn.HomeSet) error
	// LoadNewestCatalog returns the newest era that the node or the session knows, and its catalog.
	LoadNewestCatalog() (txn.Era, *catalog.Catalog, error)
	// FindStageEnd returns the position at which the change id, which is staged in era, was published or discarded.
	// It returns false if this node does not know of that yet.
	FindStageEnd(id int64, era txn.Era) (txn.Position, bool)
	// AwaitPosition returns once the fresh reads of the region include position.
	AwaitPosition(position txn.Position) error
	// QueryDetached is Gateway.QueryInternal after the session's token. It returns 57014 once the call in progress has been
	// canceled for grace. The execution of call then continues.
	QueryDetached(timeout, grace time.Duration, call sql.InternalCall) ([]value.Value, txn.Position, error)
	// WriteInternal sequences call in the session.
	WriteInternal(call sql.InternalCall) error
}

// Coordinator is one node's part in schema changes. It has no mutable state.
type Coordinator struct {
	Gateway  Gateway
	Topology *placement.Topology
	Self     txn.NodeID
	Region   txn.Home
	// StepTimeout bounds each transaction of the Coordinator's own.
	StepTimeout time.Duration
	// CancelGrace is how long a canceled call still waits for the publication or the discard of its change.
	CancelGrace time.Duration
	// UnavailableAfter is how long a statement waits for a change whose outcome a cut has hidden.
	UnavailableAfter time.Duration
}
