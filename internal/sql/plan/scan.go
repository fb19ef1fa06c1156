package plan

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// tableScan is a generated accessPath.
type tableScan struct {
	label    string
	reader   *table.Reader
	flags    kv.Flags
	relation *relation
	// stored is fromItem.stored, or the element of fromItem.lockedKeys.
	stored *relation
	// equalities has the home, if hasHome is set, and then the prefix.
	equalities   []keyValues
	hasHome      bool
	lower, upper keyBound
	residual     filter
	isPoint      bool
	// usesSnapshot means that the statement may write between two rows of the scan, which therefore buffers them.
	usesSnapshot bool
	// defersResidual means that residual is applied after that buffer, since it may write or differ between two runs.
	defersResidual bool
	// maySuspend means that the scan may be part of a cursor, and so cannot hold values on the Context's stack.
	maySuspend bool
	// isChunked is compiler.scansInChunks.
	isChunked bool
	// pruner may be nil.
	pruner *listPruner
	// adaptive replaces the reader, the equalities and the bounds for a path with candidates. inputs describes those for EXPLAIN.
	adaptive *adaptiveScan
	inputs   []*operator
}

// keyValues is the values that one key column may have.
type keyValues struct {
	operands []eval.Expr
	// source, if set, supplies the rows on which operands[0] is evaluated.
	source *operator
	// isArray means that operands[0] is an array of the values.
	isArray bool
}

// keyBound is one end of a range. It has no operand if the range is open at that end.
type keyBound struct {
	operand     eval.Expr
	isInclusive bool
	// isOptional means that NULL stands for an operand outside the column's type, so it sets no bound.
	isOptional bool
}

// generateKeyOperand generates an operand of k in the encoding of its column.
func (b *compiler) generateKeyOperand(k *constraint, operand *expr) eval.Expr {
	if k.isRounded {
		operand = newRounding(operand)
	}
	if k.conjunct.isPersonal() {
		operand = newConcealed(operand)
	}
	return b.generate(operand)
}

// newRounding returns the bigint nearest to operand, or NULL if there is none.
func newRounding(operand *expr) *expr {
	cast := abortOnError(builtin.ResolveCast(operand.typ.GetBase(), int8Type, builtin.Explicit))
	round := func(environment *builtin.Environment, v value.Value) (value.Value, error) {
		if rounded, err := cast.Apply(environment, v); err == nil {
			return rounded, nil
		}
		return value.Null, nil
	}
	return newNode(expr{
		op: opFunction, typ: value.Type{Kind: value.Int8, IsPersonal: operand.isPersonal()}, name: "round to bigint",
		function: &builtin.Function{Result: int8Type, Unary: round}, args: []*expr{operand},
	})
}

func (b *compiler) generateBound(k *constraint) keyBound {
	if k == nil {
		return keyBound{}
	}
	return keyBound{b.generateKeyOperand(k, k.operands[0]), k.isRounded || len(k.comparison) == 2, k.isRounded}
}

// getReadFlags returns the flags for reading the used columns of r, a table.
func (b *compiler) getReadFlags(r *relation) kv.Flags {
	if !slices.ContainsFunc(r.columns, func(read *column) bool { return read.Type.IsPersonal && read.valueUseCount > 0 }) {
		return 0
	}
	b.summary.UsesPersonal = true
	return kv.WithPersonal
}

func (b *compiler) generateScan(path *accessPath) *tableScan {
	b.explainScan(path)
	item := path.item
	s := &tableScan{
		label: path.describe(), relation: item.relation, stored: item.stored,
		reader: item.table.NewReader(path.index, item.relation.listUsedOrdinals()), flags: b.getReadFlags(item.relation),
		hasHome: path.home != nil, lower: b.generateBound(path.lower), upper: b.generateBound(path.upper),
		residual: b.generateFilter(path.listResidualConjuncts()), isPoint: path.isPoint(), maySuspend: b.hasCursors,
		pruner: b.newListPruner(path), isChunked: b.scansInChunks,
	}
	s.usesSnapshot = b.needsSnapshot && (!b.isInChunkedQuery || s.maySuspend)
	s.defersResidual = s.usesSnapshot && (!s.isChunked || slices.ContainsFunc(path.listResidualConjuncts(), (*expr).hasSubquery))
	if item.stored != nil {
		s.flags |= kv.ForWrite
	} else if len(item.lockedKeys) > 0 {
		s.stored = item.lockedKeys[0]
	}
	if path.isReverse {
		s.flags |= kv.Reverse
	}
	for _, k := range path.listEqualities() {
		s.equalities = append(s.equalities, b.generateKeyValues(k))
	}
	if path.candidates != nil {
		described := path.describeCandidates()
		s.adaptive, s.label, s.inputs = generateAdaptiveScan(b, path), described.label, described.inputs
	}
	b.locality.addScan(path, s)
	return s
}

func (b *compiler) generateKeyValues(k *constraint) keyValues {
	values := keyValues{isArray: k.isArray}
	for _, operand := range k.operands {
		values.operands = append(values.operands, b.generateKeyOperand(k, operand))
	}
	if k.subquery != nil {
		values.source = b.buildSource(k.subquery)
	}
	return values
}

// describe returns the line of EXPLAIN. It names columns and never values, which may be personal.
func (path *accessPath) describe() string {
	definition := path.item.table.Definition
	var conditions []string
	for _, k := range path.listConstraints() {
		switch {
		case k.isNullTest:
			conditions = append(conditions, path.getKeyName(k)+" IS NULL")
		case k.isSingleValue():
			conditions = append(conditions, path.getKeyName(k)+" "+k.comparison+" ?")
		default:
			conditions = append(conditions, path.getKeyName(k)+" IN (...)")
		}
	}
	label, indexName := "Index Scan", definition.PrimaryKeyName
	if path.index != nil {
		indexName = path.index.Name
	}
	if path.isUnique {
		label = "Index Lookup"
	} else if path.isReverse {
		label += " Backward"
	}
	label += " using " + indexName + " on " + definition.Name
	if len(conditions) > 0 {
		label += " (" + strings.Join(conditions, " AND ") + ")"
	}
	if path.visitsAllHomes() {
		label += " in every home"
	}
	return label
}

func (s *tableScan) buildOperator() *operator {
	if s.isPoint {
		return newLookup(s.label, func(c *eval.Context) (bool, error) {
			stored, err := s.getRow(c)
			if !stored.Exists() {
				return false, err
			}
			s.saveStored(c, stored)
			return true, nil
		})
	}
	input := newOperator(s.label, s.scanRows, s.inputs...)
	if s.adaptive != nil {
		input.run = s.scanSpans
	}
	if !s.usesSnapshot {
		return input
	}
	// The consumer may write, which a kv.Store forbids during a scan.
	relations := []*relation{s.relation}
	if s.stored != nil {
		relations = append(relations, s.stored)
	}
	var buffer *operator
	if registers := listUsedRegisters(relations...); s.isChunked {
		buffer = buildChunkedBuffer(input, registers, nil)
	} else {
		buffer = buildBuffer(input, registers)
	}
	if !s.defersResidual {
		return buffer
	}
	return newOperator("", func(c *eval.Context, next consumer) error {
		return buffer.run(c, func(c *eval.Context) error { return s.filterRow(c, next) })
	}, buffer)
}

// saveStored makes stored part of the current row, so that it survives joins and buffers.
func (s *tableScan) saveStored(c *eval.Context, stored table.Stored) {
	if s.stored != nil {
		c.Row[s.stored.base], c.Row[s.stored.base+1] = value.NewBytea(stored.Key), value.NewBytea(stored.Row)
	}
}

// restoreStored is the inverse of saveStored.
func restoreStored(c *eval.Context, stored *relation) table.Stored {
	return table.Stored{Key: c.Row[stored.base].GetBytes(), Row: c.Row[stored.base+1].GetBytes()}
}

// evaluatePoint evaluates the equalities of a point lookup into values, and splits them.
func (s *tableScan) evaluatePoint(c *eval.Context, values []value.Value) (home value.Value, elements []value.Value, err error) {
	for i := range s.equalities {
		if values[i], err = s.equalities[i].operands[0](c); err != nil {
			return value.Null, nil, err
		}
	}
	home, elements = s.splitHome(values)
	return home, elements, nil
}

func (s *tableScan) splitHome(values []value.Value) (home value.Value, elements []value.Value) {
	if s.hasHome {
		return values[0], values[1:]
	}
	return value.Null, values
}

// getRow performs a point lookup. It returns no row if the row is absent or fails the residual filter.
func (s *tableScan) getRow(c *eval.Context) (stored table.Stored, err error) {
	values := c.PushValues(len(s.equalities))
	home, elements, err := s.evaluatePoint(c, values)
	if err == nil {
		store := s.selectStore(c)
		stored, err = s.reader.Get(c, home, elements, s.flags, s.relation.getValues(c))
		c.Store = store
	}
	c.PopValues(values)
	if err != nil || !stored.Exists() {
		return table.Stored{}, err
	}
	if isAccepted, err := s.residual.accepts(c); !isAccepted && (err != nil || !c.IgnoresGuards) {
		return table.Stored{}, err
	}
	return stored, nil
}

// selectStore switches c to the statement's snapshot if it has one, and returns the Store to restore.
func (s *tableScan) selectStore(c *eval.Context) kv.Store {
	store := c.Store
	if c.StatementSnapshot != nil {
		c.Store = c.StatementSnapshot
	}
	return store
}

// scanRows reads a range for each combination of the values of the equalities, in key order. With
// defersResidual, it leaves the residual filter to its consumer.
func (s *tableScan) scanRows(c *eval.Context, next consumer) (err error) {
	keys := &table.Range{HasHome: s.hasHome}
	if keys.Lower, err = s.lower.evaluate(c); err != nil {
		return err
	}
	if keys.Upper, err = s.upper.evaluate(c); err != nil {
		return err
	}
	const typicalEqualityCount = 4 // a constant capacity keeps lists off the heap
	lists := make([][]value.Value, 0, typicalEqualityCount)
	var values []value.Value
	if s.maySuspend {
		values = make([]value.Value, len(s.equalities))
	} else {
		values = c.PushValues(len(s.equalities))
		defer c.PopValues(values)
	}
	for i := range values {
		list, err := s.equalities[i].evaluate(c, values[i:i:i+1], s.flags&kv.Reverse != 0)
		if err != nil {
			return err
		}
		lists = append(lists, list)
	}
	// The consumer's error bypasses the Store, which then records only the visited part of the range.
	var consumerErr error
	store := s.selectStore(c)
	defer func() { c.Store = store }()
	visit := func(stored table.Stored) (bool, error) {
		consumerErr = s.emitRow(c, store, stored, next)
		return consumerErr == nil, nil
	}
	firstPrunedIndex, pruningBytes := s.findFirstPrunedIndex(lists)
	getList := func(index int) ([]value.Value, error) {
		if index < firstPrunedIndex || len(lists[index]) <= 1 || pruningBytes <= 0 {
			return lists[index], nil
		}
		home, prefix := s.splitHome(values[:index])
		return s.pruner.pruneList(c, &table.Range{HasHome: s.hasHome, Home: home, Prefix: prefix}, lists[index], s.flags&kv.Reverse != 0, &pruningBytes)
	}
	return visitCombinations(getList, values, 0, func() error {
		keys.Home, keys.Prefix = s.splitHome(values)
		if err := c.ChargeStep(); err != nil {
			return err
		}
		if err := s.reader.Scan(c, keys, s.flags, s.relation.getValues(c), visit); err != nil {
			return err
		}
		return consumerErr
	})
}

// emitRow passes stored to next, during which c has consumerStore, since next may call a VOLATILE routine.
func (s *tableScan) emitRow(c *eval.Context, consumerStore kv.Store, stored table.Stored, next consumer) (err error) {
	c.Store = consumerStore
	if s.saveStored(c, stored); s.defersResidual {
		err = next(c)
	} else {
		err = s.filterRow(c, next)
	}
	s.selectStore(c)
	return err
}

func (s *tableScan) filterRow(c *eval.Context, next consumer) error {
	if isAccepted, err := s.residual.accepts(c); !isAccepted {
		return err
	}
	return next(c)
}

// visitCombinations sets values[i] to each element of getList(i) for all i from index, and calls visit.
func visitCombinations(getList func(index int) ([]value.Value, error), values []value.Value, index int, visit func() error) error {
	if index == len(values) {
		return visit()
	}
	list, err := getList(index)
	if err != nil {
		return err
	}
	for _, values[index] = range list {
		if err := visitCombinations(getList, values, index+1, visit); err != nil {
			return err
		}
	}
	return nil
}

func (k *keyBound) evaluate(c *eval.Context) (table.Bound, error) {
	if k.operand == nil {
		return table.Bound{}, nil
	}
	v, err := k.operand(c)
	return table.Bound{Value: v, IsSet: !k.isOptional || !v.IsNull(), IsInclusive: k.isInclusive}, err
}

// evaluate appends the distinct values to list, in key order or its reverse.
func (k *keyValues) evaluate(c *eval.Context, list []value.Value, isReverse bool) ([]value.Value, error) {
	list, err := k.listValues(c, list)
	return sortKeyValues(list, isReverse), err
}

// listValues is evaluate in any order, and with duplicates.
func (k *keyValues) listValues(c *eval.Context, list []value.Value) ([]value.Value, error) {
	if k.source != nil {
		return k.collectRows(c)
	}
	list = slices.Grow(list, len(k.operands))[:len(k.operands)]
	switch err := evaluateAll(c, k.operands, list); {
	case err != nil:
		return nil, err
	case !k.isArray:
		return list, nil
	case !list[0].IsReference():
		return list[0].ListElements(), nil
	}
	var elements []value.Value
	err := producePersonalElements(c, list, func(row ...value.Value) error {
		elements = append(elements, row[0])
		return nil
	})
	return elements, err
}

// sortKeyValues sorts list in key order or its reverse, and removes duplicates.
func sortKeyValues(list []value.Value, isReverse bool) []value.Value {
	if len(list) > 1 {
		slices.SortFunc(list, value.Compare)
		list = slices.CompactFunc(list, func(x, y value.Value) bool { return value.Compare(x, y) == 0 })
		if isReverse {
			slices.Reverse(list)
		}
	}
	return list
}

func (k *keyValues) collectRows(c *eval.Context) (list []value.Value, err error) {
	err = k.source.run(c, func(c *eval.Context) error {
		v, err := k.operands[0](c)
		list = append(list, v)
		return err
	})
	return list, err
}
