package eval

import "github.com/domicile-db/domicile/internal/sql/value"

// stackMeasurementInterval is the number of bytes that expressions compute between two measurements of the stack.
const stackMeasurementInterval = 16 << 20

// ChargeRead counts the work of an operation that visits all of v. The size of a personal value is not public, and a
// replica never visits it, so it is not charged.
func (c *Context) ChargeRead(v value.Value) error {
	if !v.IsLarge() || c.HasPersonalArguments {
		return nil
	}
	return c.ChargeSteps(v.CountReadSteps())
}

// ChargeAllocation counts v, which an expression has just computed. It fails if the variables, registers and
// arguments of all running statements and routines exceed the memory budget. A value counts once for each of them.
func (c *Context) ChargeAllocation(v value.Value) error {
	if c.allocatedBytes += v.GetSize(); c.allocatedBytes < stackMeasurementInterval {
		return nil
	}
	c.allocatedBytes = 0
	byteCount := v.GetSize() + measureValues(c.stack)
	for _, segment := range c.outgrownStacks {
		byteCount += measureValues(segment)
	}
	defer c.ReleaseMemory(byteCount)
	return c.ReserveMemory(byteCount)
}

// measureValues leaves out small values, because the number of unused elements depends on earlier executions.
func measureValues(values []value.Value) (byteCount int) {
	for _, v := range values {
		if v.IsLarge() {
			byteCount += v.GetSize()
		}
	}
	return byteCount
}
