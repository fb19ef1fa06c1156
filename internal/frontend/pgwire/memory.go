package pgwire

import "github.com/domicile-db/domicile/internal/frontend/gateway"

// reportHeldMemory charges the session for what the connection keeps between calls: the arguments of the queued
// calls, and the arguments and rows of portals. It returns 53200 if that has grown beyond the node's budget.
func (c *connection) reportHeldMemory() error {
	byteCount := c.pipeline.argumentBytes
	if !c.transaction.isInteractive {
		byteCount += c.pipeline.heldRowBytes // an interactive transaction is charged for each row that it runs
	}
	for _, p := range c.portals {
		byteCount += p.measureMemory()
	}
	return c.session.SetHeldMemory(byteCount)
}

func (p *portal) measureMemory() int {
	if p.result != nil && p.resultBytes == 0 {
		p.resultBytes = gateway.MeasureResult(p.result)
	}
	if p.isStarted {
		// The pipeline or the transaction counts the arguments.
		return p.resultBytes
	}
	return gateway.MeasureValues(p.arguments)
}
