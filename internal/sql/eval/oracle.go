package eval

import (
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Site identifies a personal computation: equal sites compute the same function of their inputs.
type Site uint64

// NewSite returns the Site of the computation that description names. The description is public,
// so it must not contain a value.
func NewSite(description string) Site { return Site(xxhash.Sum64String(description)) }

// Outcome is the result of a personal computation that did not fail.
type Outcome struct {
	// Disclosed is the result if Personal is nil. It becomes public.
	Disclosed value.Value
	// Personal is a new personal value, normally from EncodePersonal. The result is a reference to it.
	Personal []byte
}

// memoEntry is the outcome of one site on one list of inputs.
type memoEntry struct {
	key      string
	result   value.Value // a reference has no Key here; the inputs determine it
	failure  *sqlerr.Error
	personal []byte // at the gateway only
	isUsed   bool
	// foreignCopy is set, at the gateway, if another home must supply the value of result.
	foreignCopy *txn.ValueCopy
}

type definition struct {
	reference txn.Reference
	personal  []byte
}

// Oracle performs the personal computations of one transaction. At the gateway it lives across all
// attempts, and records each outcome in a memo. A replica has the decoded memo and nothing else.
type Oracle struct {
	owner    txn.ID
	nextSlot uint32
	bound    []definition
	memo     map[string]*memoEntry
	used     []*memoEntry // in order of first use since Restart
	// settingValues holds the results of current_setting since Restart, which the memo makes public.
	settingValues map[value.Value]bool
	// inherited is the memo of the Oracle that this is a Fork of.
	inherited map[string]*memoEntry

	// copyTargets holds the partition values of the rows that have received a value from another partition.
	copyTargets map[string]bool

	isMixed         map[txn.Reference]bool
	comparisonError error
	regionNames     []string
}

// NewOracle returns a gateway's Oracle, whose new references derive from owner. It recognizes the text of a
// reference to a value of regionNames (see IsReferenceText).
func NewOracle(owner txn.ID, regionNames ...string) *Oracle {
	return &Oracle{owner: owner, regionNames: regionNames}
}

// allocateReference returns a new reference for the encoded value personal.
func (o *Oracle) allocateReference(personal []byte) txn.Reference {
	o.nextSlot++
	reference := txn.Reference{Owner: o.owner, Slot: o.nextSlot}
	if encodesReferenceText(o.regionNames, personal) {
		reference.Slot |= referenceTextSlotBit
	}
	return reference
}

// Bind returns a new reference to plain, a personal argument from the client. NULL stays NULL.
func (o *Oracle) Bind(plain value.Value) value.Value {
	if plain.IsNull() {
		return plain
	}
	personal := EncodePersonal(plain)
	reference := o.allocateReference(personal)
	o.bound = append(o.bound, definition{reference, personal})
	return value.NewReference(value.Reference{Reference: reference})
}

// DefineBound defines on store the values of all Bind calls that store does not have yet.
func (o *Oracle) DefineBound(store kv.Store) {
	start := len(o.bound)
	for ; start > 0; start-- {
		if _, isDefined := store.Resolve(o.bound[start-1].reference); isDefined {
			break
		}
	}
	for _, bound := range o.bound[start:] {
		store.Define(bound.reference, bound.personal)
	}
}

// Restart begins a new attempt. Outcomes stay fixed, but Encode omits those that are not used again.
func (o *Oracle) Restart() {
	for _, entry := range o.used {
		entry.isUsed = false
	}
	o.used, o.comparisonError, o.settingValues = nil, nil, nil
}

// Encode appends the memo of the current attempt, which is public. A nil Oracle has an empty memo.
func (o *Oracle) Encode(w *codec.Writer) {
	if o == nil {
		w.PutCount(0)
		return
	}
	codec.PutList(w, o.used, func(entry *memoEntry, w *codec.Writer) {
		w.PutString(entry.key)
		w.PutBool(entry.failure != nil)
		if entry.failure != nil {
			entry.failure.Encode(w)
		} else {
			entry.result.Encode(w)
		}
	})
}

// DecodeOracle consumes a memo and returns an Oracle for mode Replay. For an empty memo it returns
// nil, which is valid in that mode.
func DecodeOracle(r *codec.Reader) *Oracle {
	count := r.GetCount()
	if count == 0 {
		return nil
	}
	o := &Oracle{memo: make(map[string]*memoEntry, count)}
	entries := make([]memoEntry, count)
	for i := range entries {
		key := r.GetString()
		if r.GetBool() {
			entries[i].failure = sqlerr.DecodeError(r)
		} else {
			entries[i].result = value.Decode(r)
		}
		o.memo[key] = &entries[i]
	}
	return o
}

// Compute performs a personal computation. inputs are the references and shared values that
// determine its outcome; a reference of another home than the gateway's fails with 42501.
//
// At a gateway Compute calls run, at most once for the same site and inputs in a sequenced
// transaction. run may call Resolve and make kv.Untracked reads; what it charges to the budgets is
// discarded. A replay never calls run, and fails with kv.ErrUnknownOutcome if the gateway met other inputs.
//
// An error of run becomes public, so it must hold no personal value (see RedactError). A new
// reference belongs to the data subject of the inputs.
func (c *Context) Compute(site Site, inputs []value.Value, run func() (Outcome, error)) (value.Value, error) {
	if err := c.CheckUsable(inputs...); err != nil {
		return value.Null, err
	}
	return c.ComputeUnchecked(site, inputs, run)
}

// ComputeUnchecked is Compute for a caller that has passed inputs to CheckUsable.
func (c *Context) ComputeUnchecked(site Site, inputs []value.Value, run func() (Outcome, error)) (value.Value, error) {
	entry, err := c.findOutcome(site, inputs, run)
	if err != nil {
		return value.Null, err
	}
	if entry.failure != nil {
		failure := *entry.failure // callers may add to an error
		return value.Null, &failure
	}
	if !entry.result.IsReference() {
		return entry.result, nil
	}
	reference := entry.result.GetReference().Reference
	if entry.personal != nil {
		c.Store.Define(reference, entry.personal)
		// A replay does not know the size, so only the gateway's store counts it.
		if err := c.Store.ReportMemory(c.MemoryBytes); err != nil {
			return value.Null, err
		}
	}
	return c.deriveValue(reference, inputs), nil
}

func (c *Context) appendMemoKey(key codec.Writer, site Site, inputs []value.Value) codec.Writer {
	key.PutFixed64(uint64(c.addTimeZone(site)))
	for _, input := range inputs {
		input.Encode(&key)
	}
	return key
}

func (c *Context) findOutcome(site Site, inputs []value.Value, run func() (Outcome, error)) (*memoEntry, error) {
	if c.Mode == ReadOnly {
		return c.runComputation(run)
	}
	key := c.appendMemoKey(make(codec.Writer, 0, 128), site, inputs)
	// The memo travels in the log, so it counts as written data.
	if err := c.ChargeWrite(len(key)); err != nil {
		return nil, err
	}
	o := c.Oracle
	var entry *memoEntry
	if o != nil {
		entry = o.memo[string(key)]
	}
	if c.Mode == Replay {
		if entry == nil {
			return nil, kv.ErrUnknownOutcome
		}
		return entry, nil
	}
	if entry == nil {
		var err error
		entry = o.copyInherited(key)
		if entry == nil {
			entry, err = c.runComputation(run)
		}
		if err != nil {
			return nil, err
		}
		if o.memo == nil {
			o.memo = map[string]*memoEntry{}
		}
		entry.key = string(key)
		o.memo[entry.key] = entry
	}
	if !entry.isUsed && c.probeDepth == 0 {
		entry.isUsed = true
		o.used = append(o.used, entry)
	}
	return entry, nil
}

// addTimeZone returns the site of a computation in the current time zone, which may change within a transaction.
func (c *Context) addTimeZone(site Site) Site {
	if name := c.TimeZone.String(); name != "UTC" && !c.IsBeforeVersion3 {
		return site ^ NewSite(name)
	}
	return site
}

// runComputation returns the outcome of run, or an error that another attempt might not meet.
func (c *Context) runComputation(run func() (Outcome, error)) (*memoEntry, error) {
	budget := c.Budget
	outcome, err := run()
	c.Budget = budget
	if err != nil {
		if failure, isSQL := errors.AsType[*sqlerr.Error](err); isSQL && !isTransient(failure.Code) {
			return &memoEntry{failure: failure}, nil
		}
		return nil, err
	}
	if outcome.Personal == nil {
		return &memoEntry{result: outcome.Disclosed}, nil
	}
	if c.Mode == ReadOnly {
		// The store retains the value until the statement ends.
		if err := c.ReserveMemory(len(outcome.Personal) + definitionOverheadBytes); err != nil {
			return nil, err
		}
	}
	reference := value.Reference{Reference: c.Oracle.allocateReference(outcome.Personal)}
	return &memoEntry{result: value.NewReference(reference), personal: outcome.Personal}, nil
}

// definitionOverheadBytes approximates the memory that a store uses to index one defined value.
const definitionOverheadBytes = 64

// isTransient reports whether an error of this code depends on more than a computation's inputs.
func isTransient(code sqlerr.Code) bool {
	switch code[:2] {
	case "08", "40", "53", "55", "57", "72", "XX":
		return true
	}
	return false
}
