package plpgsql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// PostgreSQL fetches the rows of a FOR loop in batches of these sizes, or singly where the body could commit.
const firstBatchRowCount, laterBatchRowCount = 10, 50

var transactionBlockSite = eval.NewSite("is in a transaction block")

// rowVisitor runs a loop's body for each of rows, and reports whether the loop is over.
type rowVisitor func(rows [][]value.Value) (isOver bool, err error)

// visitAllRows computes all rows of q before it calls visit.
func (q *query) visitAllRows(c *eval.Context, visit rowVisitor) error {
	memoryBytesBefore := c.MemoryBytes
	rows, err := q.collectRows(c)
	defer c.ReleaseMemory(c.MemoryBytes - memoryBytesBefore)
	if err == nil {
		_, err = visit(rows)
	}
	return err
}

func chooseBatchSizes(c *eval.Context) (first, later int, err error) {
	if GetState(c).atomicDepth > 0 {
		return firstBatchRowCount, laterBatchRowCount, nil
	}
	// Only the gateway knows this, so a replay takes it from the memo.
	isInBlock, err := c.Compute(transactionBlockSite, nil, func() (eval.Outcome, error) {
		return eval.Outcome{Disclosed: value.NewBool(c.Portal.IsInBlock)}, nil
	})
	if isInBlock.GetBool() {
		return firstBatchRowCount, laterBatchRowCount, err
	}
	return 1, 1, err
}

// visitBatches alternates between computing a batch of the rows of q, which IsInterleaved, and visit.
func (q *query) visitBatches(c *eval.Context, visit rowVisitor) error {
	batchSize, laterBatchSize, err := chooseBatchSizes(c)
	if err == nil {
		err = q.guards.checkShapes(c)
	}
	if err != nil {
		return err
	}
	var batch [][]value.Value
	bodyFrame, bodySnapshot, batchBytes := c.Frame, c.StatementSnapshot, 0
	// The query keeps the values that the variables had at its start.
	querySlots := c.PushValues(len(c.Slots))
	copy(querySlots, c.Slots)
	c.Slots = querySlots
	_, err = q.Run(c, func(row []value.Value) error {
		rowBytes := plan.MeasureRow(row)
		batch, batchBytes = append(batch, slices.Clone(row)), batchBytes+rowBytes
		if err := c.ReserveMemory(rowBytes); err != nil || len(batch) < batchSize {
			return err
		}
		queryFrame, querySnapshot := c.Frame, c.StatementSnapshot
		c.Frame, c.StatementSnapshot = bodyFrame, bodySnapshot
		isOver, err := visit(batch)
		c.Frame, c.StatementSnapshot = queryFrame, querySnapshot
		c.ReleaseMemory(batchBytes)
		batch, batchBytes, batchSize = batch[:0], 0, laterBatchSize
		if isOver && err == nil {
			return plan.ErrStop
		}
		return err
	})
	c.Frame = bodyFrame
	c.PopValues(querySlots)
	if err == nil {
		_, err = visit(batch)
	}
	c.ReleaseMemory(batchBytes)
	return err
}
