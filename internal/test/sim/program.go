package sim

import (
	"bytes"
	"encoding/json"
	"errors"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The relations of the key-value programs, which are the first tables of schema.
const (
	// accounts has keys (id).
	accounts txn.RelationID = txn.FirstUserRelationID + iota
	// items has keys (id, number).
	items
	// rates has keys (id) in the Global home.
	rates
	// Only SQL sessions use the table jobs and its index.
	jobs
	jobsByQueue
)

type operationKind uint8

const (
	// readValue adds the key's integer to the accumulator.
	readValue operationKind = iota
	// writeValue sets the key's integer from Amount and the accumulator, keeping its reference.
	writeValue
	deleteRow
	// addGuarded adds Amount unless the result would be negative, in which case the transaction fails.
	addGuarded
	// appendItem increments the account at Key, and inserts an item whose key holds the new value.
	appendItem
	// scanForward and scanReverse add up to Amount rows under the prefix Key to the accumulator.
	scanForward
	scanReverse
	// storePersonal gives the row at Key the reference that the program defines.
	storePersonal
	// copyPersonal copies the account's reference to its item number Amount.
	copyPersonal
	// eraseSubject removes the references of the account at Key and of its items.
	eraseSubject
	// insertRow creates the row at Key, and fails the transaction if it exists.
	insertRow
	// lockRow is readValue, but declares a write.
	lockRow
)

var readFlags = map[operationKind]kv.Flags{insertRow: kv.ForWrite | kv.ExpectAbsent, lockRow: kv.ForWrite}

type operation struct {
	Kind   operationKind
	Key    txn.Key
	Amount int64
}

// program is a transaction without SQL. It uses every method of kv.Store, and its result depends on all that it
// read.
type program struct {
	Operations []operation
	Reference  txn.Reference
	// ExpectedResult, if set, is what the client of an interactive transaction has seen. Any other result fails it.
	ExpectedResult *int64 `json:",omitempty"`
}

var (
	errGuardFailed   = errors.New("guard failed")
	errResultChanged = errors.New("result differs from ExpectedResult")
)

// isProgramFailure reports whether err stands for a SQL error.
func isProgramFailure(err error) bool {
	return errors.Is(err, errGuardFailed) || errors.Is(err, errResultChanged)
}

// putRow writes a row in the layout of its SQL table: number, reference, home and the columns of key.
func (x *programExecution) putRow(key txn.Key, number int64, reference *txn.Reference) error {
	built := row.Row(nil).AppendInt(number)
	if reference != nil {
		built = built.AppendReference(*reference).AppendNull()
	} else if key.GetHome() != txn.Global {
		built = built.AppendNull().AppendNull()
	}
	for elements := key[len(txn.NewKey(0, 0)):]; len(elements) > 0; elements = elements[txn.MeasureElement(elements):] {
		column, _ := txn.DecodeIntElement(elements)
		built = built.AppendInt(column)
	}
	return x.store.Put(key, built)
}

func parseRow(encoded row.Row) (number int64, reference *txn.Reference) {
	var field row.Field
	rest := encoded.DecodeNext(&field)
	number = field.Int
	if rest.DecodeNext(&field); field.Tag == row.TagReference {
		reference = &field.Reference
	}
	return number, reference
}

// buildItemPrefix returns the prefix of the items of an account.
func buildItemPrefix(account txn.Key) txn.Key {
	return append(txn.NewKey(account.GetHome(), items), account.PartitionValue()...)
}

func (s *simulation) loadCatalog(global workspace.Source) *catalog.Catalog {
	loaded, err := s.engine.LoadCatalog(workspace.NewBuffer(global))
	s.check(err)
	return loaded
}

// evaluateProgram replays a key-value program, which is JSON, or a SQL program.
func (s *simulation) evaluateProgram(global workspace.Source, store kv.Store, encoded []byte, encodeResults bool) ([]byte, bool, error) {
	if bytes.HasPrefix(encoded, []byte("{")) {
		if _, isOracle := global.(*serialState); !isOracle && s.options.Defect == SkipAbsentDeletions {
			store = deletionSkipper{store}
		}
		return evaluateOperations(store, encoded)
	}
	return s.engine.Replay(s.loadCatalog(global), store, encoded, encodeResults)
}

func evaluateOperations(store kv.Store, encoded []byte) ([]byte, bool, error) {
	var p program
	if err := json.Unmarshal(encoded, &p); err != nil {
		return nil, false, err
	}
	accumulator, err := p.run(store)
	results := row.Row(nil).AppendInt(accumulator)
	if isProgramFailure(err) {
		return results, false, nil
	}
	return results, err == nil, err
}

func (p *program) run(store kv.Store) (int64, error) {
	execution := programExecution{store: store, reference: p.Reference}
	for _, o := range p.Operations {
		if err := execution.apply(o); err != nil {
			return execution.accumulator, err
		}
	}
	if p.ExpectedResult != nil && *p.ExpectedResult != execution.accumulator {
		return execution.accumulator, errResultChanged
	}
	return execution.accumulator, nil
}

type programExecution struct {
	store       kv.Store
	reference   txn.Reference
	accumulator int64
}

func (x *programExecution) accumulate(number int64) {
	x.accumulator = (x.accumulator*31 + number + 1) % 1_000_003
}

func (x *programExecution) apply(o operation) error {
	switch o.Kind {
	case addGuarded:
		return x.addGuarded(o)
	case scanForward, scanReverse:
		return x.scan(o)
	case deleteRow:
		return x.store.Put(o.Key, nil)
	case eraseSubject:
		if err := x.erase(o.Key); err != nil {
			return err
		}
		return x.erase(buildItemPrefix(o.Key))
	}
	current, err := x.store.Get(o.Key, readFlags[o.Kind])
	if err != nil {
		return err
	}
	number, reference := parseRow(current)
	x.accumulate(number)
	switch o.Kind {
	case writeValue:
		return x.putRow(o.Key, o.Amount+x.accumulator%7, reference)
	case appendItem:
		if err := x.putRow(o.Key, number+1, reference); err != nil {
			return err
		}
		return x.putRow(buildItemPrefix(o.Key).AppendInt(number%16), x.accumulator, nil)
	case insertRow:
		if current != nil {
			return errGuardFailed
		}
		return x.putRow(o.Key, x.accumulator, nil)
	case storePersonal:
		return x.putRow(o.Key, number, &x.reference)
	case copyPersonal:
		return x.putRow(buildItemPrefix(o.Key).AppendInt(o.Amount), number, reference)
	default:
		return nil
	}
}

func (x *programExecution) addGuarded(o operation) error {
	isApplied := false
	err := x.store.Add(o.Key, []row.Delta{{Field: 0, Amount: o.Amount}}, func(low, high row.Row) (kv.Decision, error) {
		lowest, _ := parseRow(low)
		highest, _ := parseRow(high)
		isApplied = false
		switch {
		case low == nil:
			return kv.Skip, nil
		case highest+o.Amount < 0:
			return kv.Skip, errGuardFailed
		case lowest+o.Amount < 0:
			return kv.Ambiguous, nil
		default:
			isApplied = true
			return kv.Apply, nil
		}
	})
	if isApplied {
		x.accumulate(o.Amount)
	}
	return err
}

func (x *programExecution) scan(o operation) error {
	var flags kv.Flags
	if o.Kind == scanReverse {
		flags = kv.Reverse
	}
	remaining := o.Amount
	return x.store.Scan(txn.NewPrefixSpan(o.Key), flags, func(key txn.Key, value row.Row) (bool, error) {
		number, _ := parseRow(value)
		x.accumulate(number + int64(key[len(key)-1]))
		remaining--
		return remaining > 0, nil
	})
}

func (x *programExecution) erase(prefix txn.Key) error {
	span := txn.NewPrefixSpan(prefix)
	if eraser, isEraser := x.store.(kv.BlindEraser); isEraser && eraser.TryEraseBlindly(span) {
		return nil
	}
	if err := x.store.Erase(span); err != nil {
		return err
	}
	var keys []txn.Key
	var numbers []int64
	err := x.store.Scan(span, 0, func(key txn.Key, value row.Row) (bool, error) {
		if number, reference := parseRow(value); reference != nil {
			keys, numbers = append(keys, key), append(numbers, number)
		}
		return true, nil
	})
	for i := 0; i < len(keys) && err == nil; i++ {
		err = x.putRow(keys[i], numbers[i], nil)
	}
	return err
}
