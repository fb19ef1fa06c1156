// Package history defines the record of what clients sent to a cluster and what they got back.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

// Kind says what an operation did, and so which of its fields are set.
type Kind string

// The kinds of operation.
const (
	// KindLists reads lists and appends to them: Steps.
	KindLists Kind = "lists"
	// KindTransfer moves money between two accounts if the source has enough: Transfer.
	KindTransfer Kind = "transfer"
	// KindBalances reads every account: Balances.
	KindBalances Kind = "balances"
	// KindChange is a write that only other operations' results judge.
	KindChange Kind = "change"
	// KindCompare gets two results that must be equal: Key names the query, and Results holds both.
	KindCompare Kind = "compare"
	// KindWriteSecret stores a personal value in its subject: Secrets.
	KindWriteSecret Kind = "write-secret"
	// KindExportSecret tries to store a personal value through another region's gateway: Secrets.
	KindExportSecret Kind = "export-secret"
	// KindReadSecrets reads personal values: Secrets. Start is when its last request was sent.
	KindReadSecrets Kind = "read-secrets"
	// KindErase erases the subject Key.
	KindErase Kind = "erase"
	// KindCreate creates the table or index Key.
	KindCreate Kind = "create"
	// KindDrop drops the table or index Key.
	KindDrop Kind = "drop"
)

// Form is the way in which a transaction was sent.
type Form string

// The forms of a transaction.
const (
	FormStatement   Form = "statement"
	FormRoutine     Form = "routine"
	FormPipeline    Form = "pipeline"
	FormInteractive Form = "interactive"
	// FormDeferred is an append that the operation Parent deferred. No client sees its outcome.
	FormDeferred Form = "deferred"
)

// The values of the setting domicile.read_mode.
const (
	ModeFresh   = "fresh"
	ModeSession = "session"
	ModeStale   = "stale"
)

// Outcome is what the client was told about an operation's effects.
type Outcome string

// The outcomes of an operation.
const (
	Committed Outcome = "committed"
	Refused   Outcome = "refused"
	Unknown   Outcome = "unknown"
)

// The results of domicile.transaction_status.
const (
	StatusCommitted = "committed"
	StatusAborted   = "aborted"
	StatusPending   = "pending"
)

// The values of Operation.Code that are not SQLSTATEs.
const (
	// CodeDisconnected means that the connection broke.
	CodeDisconnected = "disconnected"
	// CodeNoAnswer means that the gateway neither answered nor closed the connection in time.
	CodeNoAnswer = "no-answer"
	// CodeMalformed means that the rows do not have the shape that the statement must return.
	CodeMalformed = "malformed"
)

const (
	// GlobalHome is the home in the keys of lists in a global table.
	GlobalHome = "global"
	// WorldHome is the home that a majority of the regions owns.
	WorldHome = "world"
	// CanaryPrefix starts every personal value. The home and a hyphen follow it.
	CanaryPrefix = "canary-"
	// RefusedCanary is the personal value that is sent to foreign gateways. No file may hold it.
	RefusedCanary = CanaryPrefix + "refused_value"
	// SharedMarker is a shared value, which a search for canaries must be able to find.
	SharedMarker = "shared-marker"
)

// FormatKey returns the name of a list, an account or a data subject.
func FormatKey(home string, id int64) string { return fmt.Sprintf("%s/%d", home, id) }

// GetHome returns the home of a key that FormatKey made.
func GetHome(key string) string {
	home, _, _ := strings.Cut(key, "/")
	return home
}

// Step appends one element to a list or reads it.
type Step struct {
	Key string `json:"key"`
	// Element is 0 in a read. No two steps of a history append the same element.
	Element int64   `json:"append,omitempty"`
	List    []int64 `json:"read,omitempty"`
}

// Transfer is one attempt to move money. Its transaction also inserts ID into the ledger.
type Transfer struct {
	ID     int64  `json:"id"`
	From   string `json:"from"`
	To     string `json:"to"`
	Amount int64  `json:"amount"`
	// IsDeclined is set if the source had less than Amount.
	IsDeclined bool `json:"declined,omitempty"`
}

// Secret is the personal value of a subject as a client sent or got it. An empty Value is NULL.
type Secret struct {
	Subject string `json:"subject"`
	Value   string `json:"value"`
}

// Operation is one transaction as its client saw it.
type Operation struct {
	// Index is the operation's index in History.Operations.
	Index int  `json:"index"`
	Kind  Kind `json:"kind"`
	Form  Form `json:"form"`
	// IsGlobal is set for DDL and for a write to a global table.
	IsGlobal bool `json:"global,omitempty"`
	// HasWrite is set for an operation of KindReadSecrets that also writes.
	HasWrite bool `json:"has_write,omitempty"`
	Parent   int  `json:"parent,omitempty"`
	// ExpectedCode is set for an operation that must not commit. It is its SQLSTATE without a fault.
	ExpectedCode string `json:"expected_code,omitempty"`
	// Session is shared by operations on one connection, or on connections that passed the token on.
	Session  int64  `json:"session"`
	Node     string `json:"node"`
	Region   string `json:"region"`
	ReadMode string `json:"read_mode"`
	// Start and End are on the one monotonic clock of all clients.
	Start   time.Duration `json:"start_ns"`
	End     time.Duration `json:"end_ns"`
	Outcome Outcome       `json:"outcome"`
	Code    string        `json:"code,omitempty"`
	Message string        `json:"message,omitempty"`
	Detail  string        `json:"detail,omitempty"`
	// Statuses holds the answers of domicile.transaction_status after a 40003, oldest first.
	Statuses []string `json:"statuses,omitempty"`
	// TokenBefore and Token are the session token before and after. They are empty if unknown.
	TokenBefore string `json:"token_before,omitempty"`
	Token       string `json:"token,omitempty"`

	Key      string           `json:"key,omitempty"`
	Steps    []Step           `json:"steps,omitempty"`
	Transfer *Transfer        `json:"transfer,omitempty"`
	Balances map[string]int64 `json:"balances,omitempty"`
	Results  []string         `json:"results,omitempty"`
	Secrets  []Secret         `json:"secrets,omitempty"`
}

func (o *Operation) String() string {
	return fmt.Sprintf("#%d (%s, %s, %s mode, on %s at %.3fs)", o.Index, o.Kind, o.Form, o.ReadMode, o.Node, o.Start.Seconds())
}

// FinalState is the content of the database once all faults are healed and all clients have stopped.
type FinalState struct {
	Lists    map[string][]int64 `json:"lists"`
	Balances map[string]int64   `json:"balances"`
	// Ledger holds the IDs of the transfers that moved money.
	Ledger  map[int64]bool    `json:"ledger"`
	Secrets map[string]string `json:"secrets"`
	// Objects says whether the Key of each operation of KindCreate exists.
	Objects map[string]bool `json:"objects"`
}

// ErrorPermit is a period in which a fault lets Node return the SQLSTATE Code.
type ErrorPermit struct {
	Code  string        `json:"code"`
	Node  string        `json:"node"`
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
}

// Outage lasts from the start of a fault until every node is ready again.
type Outage struct {
	// ImpairedZones maps each zone with a node that need not serve to its region.
	ImpairedZones   map[string]string `json:"impaired_zones"`
	IsolatedRegions []string          `json:"isolated_regions"`
	Start           time.Duration     `json:"start_ns"`
	End             time.Duration     `json:"end_ns"`
}

// History is a whole run. The operations of one session are in their order.
type History struct {
	OpeningBalances map[string]int64 `json:"opening_balances"`
	LongestFault    time.Duration    `json:"longest_fault_ns"`
	ErrorPermits    []ErrorPermit    `json:"error_permits"`
	Outages         []Outage         `json:"outages"`
	// Final is nil if the cluster did not recover.
	Final      *FinalState  `json:"final"`
	Operations []*Operation `json:"-"`
}

// Save writes h as JSON lines: the opening and final state, and then one line for each operation.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	err = encoder.Encode(h)
	for i := 0; i < len(h.Operations) && err == nil; i++ {
		err = encoder.Encode(h.Operations[i])
	}
	return errors.Join(err, writer.Flush(), file.Close())
}
