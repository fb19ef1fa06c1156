package plan

import "slices"

// A * marks all its columns as used. The log stores the statistics that a write reads, so their scan must know which columns
// are only copied to outputs that nothing reads.

// recordCopies notes the targets of q that are plain columns. reader receives the outputs of q, and is nil for EXISTS.
func (b *compiler) recordCopies(q *query, reader *relation) {
	if len(b.systemRelations) == 0 || b.scope.ClusterVersion < 5 || q.isGrouped {
		return
	}
	for i, target := range q.targets[:q.columnCount] {
		if target.expr.op != opColumn || q.isKeyTarget(i) {
			continue
		}
		source, output := target.expr.column, q.outputs.columns[i]
		if !slices.Contains(source.copies, output) { // a common table may have several readers
			source.copies = append(source.copies, output)
		}
		if reader != nil {
			output.copies = append(output.copies, reader.columns[i])
		}
	}
}

// affectsResult reports whether c or one of its copies has a use other than being copied. It is valid only after binding.
func (c *column) affectsResult() bool {
	return c.useCount > len(c.copies) || slices.ContainsFunc(c.copies, (*column).affectsResult)
}
