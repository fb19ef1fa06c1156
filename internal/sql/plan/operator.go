package plan

import (
	"cmp"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// consumer receives the row that is in the registers. Its error ends the operator that called it.
type consumer func(*eval.Context) error

// operator produces rows. It may run any number of times, and keeps no state between runs except in
// the statement's caches.
type operator struct {
	run func(c *eval.Context, next consumer) error
	// fetch is set if the operator produces at most one row. It puts that row in the registers and
	// reports whether there is one, so its caller allocates no consumer.
	fetch func(*eval.Context) (bool, error)
	// buildFetch, if it is set, derives fetch from those of the inputs, which EXPLAIN ANALYZE replaces.
	buildFetch func() func(*eval.Context) (bool, error)
	// label and inputs are for EXPLAIN, which omits an operator without a label.
	label  string
	inputs []*operator
}

func newOperator(label string, run func(*eval.Context, consumer) error, inputs ...*operator) *operator {
	return &operator{run: run, label: label, inputs: inputs}
}

// newLookup returns an operator that produces at most one row.
func newLookup(label string, fetch func(*eval.Context) (bool, error), inputs ...*operator) *operator {
	run := func(c *eval.Context, next consumer) error {
		if hasRow, err := fetch(c); !hasRow || err != nil {
			return err
		}
		return next(c)
	}
	return &operator{run: run, fetch: fetch, label: label, inputs: inputs}
}

// buildRowStep returns an operator that calls step for each row of input, and produces the rows for
// which it returns true.
func buildRowStep(label string, input *operator, step func(*eval.Context) (bool, error)) *operator {
	if input.fetch != nil {
		return newChainedLookup(label, &input.fetch, &step, input)
	}
	return newOperator(label, func(c *eval.Context, next consumer) error {
		return input.run(c, func(c *eval.Context) error {
			if hasRow, err := step(c); !hasRow || err != nil {
				return err
			}
			return next(c)
		})
	}, input)
}

// newChainedLookup returns the lookup of chainFetches. It reads first and second again only for EXPLAIN ANALYZE.
func newChainedLookup(label string, first, second *func(*eval.Context) (bool, error), inputs ...*operator) *operator {
	buildFetch := func() func(*eval.Context) (bool, error) { return chainFetches(*first, *second) }
	lookup := newLookup(label, buildFetch(), inputs...)
	lookup.buildFetch = buildFetch
	return lookup
}

// chainFetches returns a function that calls second if first has a row.
func chainFetches(first, second func(*eval.Context) (bool, error)) func(*eval.Context) (bool, error) {
	return func(c *eval.Context) (bool, error) {
		if hasRow, err := first(c); !hasRow || err != nil {
			return false, err
		}
		return second(c)
	}
}

// produceRow charges one step and passes the registers to next.
func produceRow(c *eval.Context, next consumer) error {
	if err := c.ChargeStep(); err != nil {
		return err
	}
	return next(c)
}

// newSingleRow returns the input of a SELECT without FROM.
func newSingleRow() *operator {
	return newLookup("Result", func(*eval.Context) (bool, error) { return true, nil })
}

func (b *compiler) buildFilter(input *operator, conjuncts []*expr) *operator {
	if len(conjuncts) == 0 {
		return input
	}
	return buildRowStep("Filter", input, b.generateFilter(conjuncts).accepts)
}

// assignment stores the value of an expression in a register.
type assignment struct {
	register int
	evaluate eval.Expr
}

// projection is a list of assignments, made in order.
type projection []assignment

// generateProjection assigns exprs to the first registers of r.
func (b *compiler) generateProjection(r *relation, exprs []*expr) projection {
	p := make(projection, len(exprs))
	for i, e := range exprs {
		p[i] = b.generateAssignment(r.columns[i], e)
	}
	return p
}

func (p projection) apply(c *eval.Context) error {
	for _, step := range p {
		v, err := step.evaluate(c)
		if err != nil {
			return err
		}
		c.Row[step.register] = v
	}
	return nil
}

func buildProjection(input *operator, p projection) *operator {
	if len(p) == 0 {
		return input
	}
	return buildRowStep("", input, func(c *eval.Context) (bool, error) { return true, p.apply(c) })
}

func setNull(c *eval.Context, registers []int) {
	for _, register := range registers {
		c.Row[register] = value.Null
	}
}

// Approximate sizes of bookkeeping, for the memory budget.
const (
	rowOverheadBytes   = 8
	entryOverheadBytes = 64
)

// reservation is memory that counts against the budget until release.
type reservation struct{ byteCount int }

func (r *reservation) reserve(c *eval.Context, byteCount int) error {
	r.byteCount += byteCount
	return c.ReserveMemory(byteCount)
}

func (r *reservation) release(c *eval.Context) {
	c.ReleaseMemory(r.byteCount)
	r.byteCount = 0
}

// chunkRowCount bounds the rows that the growth of a rowBuffer copies. A copy cannot be preempted, so a long one would
// hold up the garbage collector, and with it every goroutine that allocates.
const chunkRowCount = 1024

// rowBuffer holds copies of some registers.
type rowBuffer struct {
	reservation
	registers []int
	// fullChunks holds the first rows, chunkRowCount in each element, and values the rest.
	fullChunks [][]value.Value
	values     []value.Value
	rowCount   int
}

// saveRow appends the current contents of the registers.
func (r *rowBuffer) saveRow(c *eval.Context) error {
	r.startRow()
	for _, register := range r.registers {
		r.values = append(r.values, c.Row[register])
	}
	return r.reserve(c, MeasureRow(r.getRow(r.rowCount-1)))
}

// startRow counts a row, which the caller then appends to r.values.
func (r *rowBuffer) startRow() {
	if r.rowCount == (len(r.fullChunks)+1)*chunkRowCount {
		r.fullChunks, r.values = append(r.fullChunks, r.values), make([]value.Value, 0, len(r.values))
	}
	r.rowCount++
}

// MeasureRow returns the memory that a copy of row is charged.
func MeasureRow(row []value.Value) int {
	byteCount := rowOverheadBytes
	for _, v := range row {
		byteCount += v.GetSize()
	}
	return byteCount
}

func (r *rowBuffer) getRow(index int) []value.Value {
	chunk := r.values
	if index/chunkRowCount < len(r.fullChunks) {
		chunk = r.fullChunks[index/chunkRowCount]
	}
	return chunk[index%chunkRowCount*len(r.registers):][:len(r.registers)]
}

func (r *rowBuffer) restoreRow(c *eval.Context, index int) {
	for i, v := range r.getRow(index) {
		c.Row[r.registers[i]] = v
	}
}

// produceRows restores each row in turn and passes it to next.
func (r *rowBuffer) produceRows(c *eval.Context, next consumer) error {
	for index := range r.rowCount {
		r.restoreRow(c, index)
		if err := produceRow(c, next); err != nil {
			return err
		}
	}
	return nil
}

// buildBuffer reads all rows of input before it produces the first, so its consumer may write.
func buildBuffer(input *operator, registers []int) *operator {
	return newOperator("", func(c *eval.Context, next consumer) error {
		rows := &rowBuffer{registers: registers}
		defer rows.release(c)
		if err := input.run(c, rows.saveRow); err != nil {
			return err
		}
		return rows.produceRows(c, next)
	}, input)
}

// buildChunkedBuffer is buildBuffer for an input whose rows depend only on a snapshot and on settings. It runs input
// again for each chunk, and the chunks grow geometrically. With a window, the first chunk ends where it does, and its
// endRegister receives the end of each chunk.
func buildChunkedBuffer(input *operator, registers []int, window *rowWindow) *operator {
	const growthFactor = 8
	return newOperator("", func(c *eval.Context, next consumer) error {
		endIndex, outerSettings, settings := 1, c.CachedSettings, c.CachedSettings
		if window != nil {
			endIndex = int(c.Row[window.endRegister].GetInt())
		}
		if settings == nil {
			settings = eval.SettingCache{}
		}
		for startIndex := 0; ; startIndex, endIndex = endIndex, endIndex*growthFactor {
			if window != nil {
				c.Row[window.endRegister] = value.NewInt(int64(endIndex))
			}
			rows, rowCount, noticeCount := &rowBuffer{registers: registers}, 0, len(c.Notices)
			c.CachedSettings = settings
			err := input.run(c, func(c *eval.Context) error {
				if rowCount++; rowCount <= startIndex {
					c.Notices = c.Notices[:noticeCount] // an earlier run has queued them
					return nil
				}
				if err := rows.saveRow(c); err != nil || rowCount < endIndex {
					return err
				}
				return errEnoughRows
			})
			c.CachedSettings = outerSettings
			if errors.Is(err, errEnoughRows) {
				err = nil
			}
			// The error of a row follows the rows before it, since next may stop at one of those.
			if err == nil || eval.FindRecoverableError(err) != nil {
				err = cmp.Or(rows.produceRows(c, next), err)
			}
			if rows.release(c); err != nil || rowCount < endIndex {
				return err
			}
		}
	}, input)
}

// buildCache runs input once, and produces the same rows on every run until the cache is cleared.
func buildCache(input *operator, registers []int, cacheIndex int) *operator {
	return newOperator("Materialize", func(c *eval.Context, next consumer) error {
		cached := getCache(c, cacheIndex)
		if !cached.isFilled {
			cached.clear(c) // an earlier run may have failed
			cached.rows.registers = registers
			if err := input.run(c, cached.rows.saveRow); err != nil {
				return err
			}
			cached.isFilled = true
		}
		return cached.rows.produceRows(c, next)
	}, input)
}

// keyTable numbers distinct keys in order of first appearance, so that no result depends on map order.
type keyTable struct {
	reservation
	indexes map[string]int
	scratch txn.Key
}

// add returns the number of key, and whether it is new.
func (t *keyTable) add(c *eval.Context, key txn.Key) (index int, isNew bool, err error) {
	if len(key) >= processedBytesPerStep && !c.IsVersion1 {
		if err := c.ChargeSteps(len(key) / processedBytesPerStep); err != nil {
			return 0, false, err
		}
	}
	if index, exists := t.indexes[string(key)]; exists {
		return index, false, nil
	}
	if t.indexes == nil {
		t.indexes = map[string]int{}
	}
	index = len(t.indexes)
	t.indexes[string(key)] = index
	return index, true, t.reserve(c, len(key)+entryOverheadBytes)
}

// encodeKey returns the key of the values of exprs, which is valid until the next call.
func (t *keyTable) encodeKey(c *eval.Context, exprs []eval.Expr) (key txn.Key, hasNull bool, err error) {
	key = t.scratch[:0]
	for _, evaluate := range exprs {
		v, err := evaluate(c)
		if err != nil {
			return nil, false, err
		}
		key, hasNull = v.AppendKey(key), hasNull || v.IsNull()
		if err := c.CheckBufferSize(len(key)); err != nil {
			return nil, false, err
		}
	}
	t.scratch = key
	return key, hasNull, nil
}

// addValues is add for the key of the values of exprs. NULLs are equal.
func (t *keyTable) addValues(c *eval.Context, exprs []eval.Expr) (index int, isNew bool, err error) {
	key, _, err := t.encodeKey(c, exprs)
	if err != nil {
		return 0, false, err
	}
	return t.add(c, key)
}

// generateKeys generates the plain values of exprs.
func (b *compiler) generateKeys(exprs []*expr) []eval.Expr {
	keys := slices.Clone(exprs)
	for i, key := range keys {
		keys[i] = b.newPlain(key)
	}
	return b.generateAll(keys)
}

// buildDistinct passes the first row of input for each value of keys.
func buildDistinct(input *operator, keys []eval.Expr) *operator {
	return newOperator("Unique", func(c *eval.Context, next consumer) error {
		seen := &keyTable{}
		defer seen.release(c)
		return input.run(c, func(c *eval.Context) error {
			if _, isNew, err := seen.addValues(c, keys); !isNew || err != nil {
				return err
			}
			return next(c)
		})
	}, input)
}

// explain appends one line for each labelled operator of the tree.
func (o *operator) explain(lines []string, indent string, annotate func(*operator) string) []string {
	if o.label != "" {
		if indent == "" {
			lines, indent = append(lines, o.label+annotate(o)), "  "
		} else {
			lines, indent = append(lines, indent+"->  "+o.label+annotate(o)), indent+"      "
		}
	}
	for _, input := range o.inputs {
		lines = input.explain(lines, indent, annotate)
	}
	return lines
}
