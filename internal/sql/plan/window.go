package plan

import (
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	invalidFrameOffset      sqlerr.Code = "22013"
	invalidNtileArgument    sqlerr.Code = "22014"
	invalidNthValueArgument sqlerr.Code = "22016"
)

// copiedBytesPerStep converts the size of a window aggregate's result, which may grow with each row, to steps.
const copiedBytesPerStep = 256

// windowFunction is a generated windowCall.
type windowFunction struct {
	name string
	// aggregator is used only for an aggregate.
	aggregator aggregator
	// A buffered row has the call's filter at inputOffset, and then its argumentCount arguments.
	inputOffset, argumentCount int
	frameOptions               int32
	frameOffsets               [2]eval.Expr
}

// buildWindow sorts the rows of input, and sets the result registers of w's calls for each.
func (b *compiler) buildWindow(q *query, w *window, input *operator) *operator {
	var inputs projection
	var registers []int
	addInputs := func(evaluators ...eval.Expr) {
		for _, evaluate := range evaluators {
			register := b.newTemporary(value.Type{}).register
			inputs, registers = append(inputs, assignment{register, evaluate}), append(registers, register)
		}
	}
	addInputs(b.generateKeys(w.keys)...)
	functions := make([]windowFunction, len(w.calls))
	for i, call := range w.calls {
		isPersonalAggregate := call.aggregate != nil && call.result.Type.IsPersonal
		functions[i] = windowFunction{
			name: call.name, inputOffset: len(registers), argumentCount: len(call.args), frameOptions: call.frameOptions,
			aggregator: aggregator{function: call.aggregate, isPersonal: isPersonalAggregate, register: call.result.register},
		}
		for j, offset := range call.frameOffsets {
			if offset != nil {
				functions[i].frameOffsets[j] = b.generate(offset)
			}
		}
		filter := call.filter
		if filter == nil {
			filter = newConstant(value.NewBool(true), boolType)
		}
		addInputs(b.generate(filter))
		if isPersonalAggregate {
			b.recordResolution()
		}
		for _, evaluate := range b.generateAll(call.args) {
			// The arguments of a row that FILTER rejects are not evaluated.
			accepted := registers[functions[i].inputOffset]
			addInputs(func(c *eval.Context) (value.Value, error) {
				if !c.Row[accepted].GetBool() {
					return value.Null, nil
				}
				return evaluate(c)
			})
		}
	}
	registers = append(registers, listUsedRegisters(q.listResultRelations()...)...)
	input = buildProjection(input, inputs)
	order, partitionKeys := w.order, w.order[:w.partitionKeyCount]
	return newOperator("WindowAgg", func(c *eval.Context, next consumer) error {
		rows := &rowBuffer{registers: registers}
		defer rows.release(c)
		err := input.run(c, rows.saveRow)
		if err == nil {
			err = rows.sort(c, order, math.MaxInt32)
		}
		for start := 0; err == nil && start < rows.rowCount; {
			p := windowPartition{rows: rows, start: start, end: rows.findGroupEnd(partitionKeys, start)}
			err, start = p.produceRows(c, functions, order, next), p.end
		}
		return err
	}, input)
}

// findGroupEnd returns the index of the first row after start that differs from it in keys, or the row count.
func (r *rowBuffer) findGroupEnd(keys []sortKey, start int) int {
	end := start + 1
	for end < r.rowCount && compareByKeys(keys, r.getRow(start), r.getRow(end)) == 0 {
		end++
	}
	return end
}

// windowPartition is a position in the sorted rows of one partition. Its ranges exclude their ends.
type windowPartition struct {
	rows                *rowBuffer
	start, end, current int
	// The peers of the current row are those that ORDER BY does not distinguish from it.
	peerStart, peerEnd, peerGroupCount int
}

// frameAggregate is an aggregate over the rows from start to end. It is extended if the next frame has the same start.
type frameAggregate struct {
	aggregateState
	start, end int
	result     value.Value
}

func (state *frameAggregate) addRow(c *eval.Context, a *aggregator, arguments []value.Value) error {
	if a.isPersonal {
		arguments = slices.Clone(arguments) // later frames need the references
		if err := state.resolveInputs(c, arguments); err != nil {
			return err
		}
	}
	return a.redactError(state.accumulator.Add(arguments))
}

func (p *windowPartition) produceRows(c *eval.Context, functions []windowFunction, order []sortKey, next consumer) error {
	states := make([]frameAggregate, len(functions))
	for p.current, p.peerEnd = p.start, p.start; p.current < p.end; p.current++ {
		if p.current == p.peerEnd {
			p.peerStart, p.peerEnd = p.current, p.rows.findGroupEnd(order, p.current)
			p.peerGroupCount++
		}
		p.rows.restoreRow(c, p.current)
		for i := range functions {
			result, err := p.evaluate(c, &functions[i], &states[i])
			if err != nil {
				return err
			}
			c.Row[functions[i].aggregator.register] = result
		}
		if err := produceRow(c, next); err != nil {
			return err
		}
	}
	return nil
}

func (p *windowPartition) getArguments(f *windowFunction, index int) []value.Value {
	return p.rows.getRow(index)[f.inputOffset+1:][:f.argumentCount]
}

func (p *windowPartition) evaluate(c *eval.Context, f *windowFunction, state *frameAggregate) (value.Value, error) {
	arguments, rowCount := p.getArguments(f, p.current), p.end-p.start
	switch f.name {
	case "row_number":
		return value.NewInt(int64(p.current - p.start + 1)), nil
	case "rank":
		return value.NewInt(int64(p.peerStart - p.start + 1)), nil
	case "dense_rank":
		return value.NewInt(int64(p.peerGroupCount)), nil
	case "percent_rank":
		return value.NewFloat(float64(p.peerStart-p.start) / float64(max(rowCount-1, 1))), nil
	case "cume_dist":
		return value.NewFloat(float64(p.peerEnd-p.start) / float64(rowCount)), nil
	case "ntile":
		return computeTile(p.getArguments(f, p.start)[0], p.current-p.start, rowCount)
	case "lag", "lead":
		index := p.current + int(arguments[1].GetInt())
		if f.name == "lag" {
			index = 2*p.current - index
		}
		if arguments[1].IsNull() {
			return value.Null, nil
		} else if index < p.start || index >= p.end {
			return arguments[2], nil
		}
		return p.getArguments(f, index)[0], nil
	}
	start, end, err := p.findFrame(c, f)
	if err != nil {
		return value.Null, err
	}
	if f.aggregator.function != nil {
		return p.aggregateFrame(c, f, state, start, end)
	}
	return p.selectFrameValue(f, start, end)
}

// computeTile implements ntile: the first buckets have one row more than the others.
func computeTile(bucketCount value.Value, index, rowCount int) (value.Value, error) {
	if bucketCount.IsNull() {
		return value.Null, nil
	} else if bucketCount.GetInt() <= 0 {
		return value.Null, sqlerr.New(invalidNtileArgument, "argument of ntile must be greater than zero")
	}
	size, largerCount := rowCount/int(bucketCount.GetInt()), rowCount%int(bucketCount.GetInt())
	if index < largerCount*(size+1) {
		return value.NewInt(int64(index/(size+1) + 1)), nil
	}
	return value.NewInt(int64((index-largerCount)/size + 1)), nil
}

func (p *windowPartition) selectFrameValue(f *windowFunction, start, end int) (value.Value, error) {
	index := start
	switch f.name {
	case "last_value":
		index = end - 1
	case "nth_value":
		position := p.getArguments(f, p.current)[1]
		if !position.IsNull() && position.GetInt() <= 0 {
			return value.Null, sqlerr.New(invalidNthValueArgument, "argument of nth_value must be greater than zero")
		}
		index += int(position.GetInt()) - 1
	}
	if index < start || index >= end {
		return value.Null, nil
	}
	return p.getArguments(f, index)[0], nil
}

func (p *windowPartition) findFrame(c *eval.Context, f *windowFunction) (start, end int, err error) {
	bounds := [2]int{p.peerStart, p.peerEnd}
	if f.frameOptions&frameRows != 0 {
		bounds = [2]int{p.current, p.current + 1}
	}
	for i, evaluate := range f.frameOffsets {
		if evaluate == nil {
			continue
		}
		offset, err := evaluate(c)
		switch {
		case err != nil:
			return 0, 0, err
		case offset.IsNull():
			return 0, 0, sqlerr.New(sqlerr.NullValueNotAllowed, "frame offset must not be null")
		case offset.GetInt() < 0:
			return 0, 0, sqlerr.New(invalidFrameOffset, "frame offset must not be negative")
		case f.frameOptions&[2]int32{frameStartPreceding, frameEndPreceding}[i] != 0:
			bounds[i] -= int(min(offset.GetInt(), math.MaxInt32))
		default:
			bounds[i] += int(min(offset.GetInt(), math.MaxInt32))
		}
	}
	if f.frameOptions&frameStartUnbounded != 0 {
		bounds[0] = p.start
	}
	if f.frameOptions&frameEndUnbounded != 0 {
		bounds[1] = p.end
	}
	start = min(max(bounds[0], p.start), p.end)
	return start, min(max(bounds[1], start), p.end), nil
}

func (p *windowPartition) aggregateFrame(c *eval.Context, f *windowFunction, state *frameAggregate, start, end int) (result value.Value, err error) {
	if state.accumulator == nil || state.start != start || state.end > end {
		*state = frameAggregate{aggregateState: aggregateState{accumulator: f.aggregator.function.StartGroup(&c.Environment)}, start: start, end: start}
	} else if state.end == end {
		return state.result, nil
	}
	for ; err == nil && state.end < end; state.end++ {
		if err = c.ChargeStep(); err == nil && p.rows.getRow(state.end)[f.inputOffset].GetBool() {
			err = state.addRow(c, &f.aggregator, p.getArguments(f, state.end))
		}
	}
	if err == nil {
		state.result, err = f.aggregator.finish(c, &state.aggregateState)
	}
	for stepCount := state.result.GetSize() / copiedBytesPerStep; err == nil && stepCount > 0; stepCount-- {
		err = c.ChargeStep()
	}
	return state.result, err
}
