package jsonb

import (
	"math"
	"math/bits"
	"slices"
)

// A unit of work visits one node, or comparedBytesPerUnit of its text. Units are part of the program format.
const comparedBytesPerUnit, minReportedUnitCount = 256, 1024

// WorkFunc receives the units of work since its last call. Its error ends the operation.
type WorkFunc func(unitCount int) error

// containmentTest is the state of Contains. Its results are arbitrary once err is set.
type containmentTest struct {
	report    WorkFunc
	unitCount int
	err       error
}

// Contains implements the @> operator. Its work can be the product of the sizes of n and other.
func (n Node) Contains(other Node, report WorkFunc) (bool, error) {
	if n.Kind == Array && other.IsScalar() {
		other = Node{Kind: Array, Children: []Node{other}}
	}
	t := containmentTest{report: report}
	isContained := t.containsNode(n, other)
	return isContained, t.err
}

// countWork reports whether the test may go on.
func (t *containmentTest) countWork(unitCount int) bool {
	if t.unitCount += unitCount; t.unitCount >= minReportedUnitCount && t.err == nil {
		t.unitCount, t.err = 0, t.report(t.unitCount)
	}
	return t.err == nil
}

func (t *containmentTest) containsNode(n, other Node) bool {
	if !t.countWork(1 + min(len(n.Text), len(other.Text))/comparedBytesPerUnit) {
		return false
	}
	if n.Kind != other.Kind || n.IsScalar() {
		return compareNodes(n, other) == 0
	}
	if n.Kind == Array {
		return t.containsElements(n, other.Children)
	}
	for _, expected := range other.Children {
		if !t.countWork(len(expected.Key) / comparedBytesPerUnit) {
			return false
		}
		if member, isFound := n.GetMember(expected.Key); !isFound || !t.containsNode(member, expected) {
			return false
		}
	}
	return true
}

// containsElements computes its work from sizes, because the comparisons of a sort may change with Go's release.
func (t *containmentTest) containsElements(array Node, expectedElements []Node) bool {
	arrayUnitCount, passCount := array.countUnits(math.MaxInt), bits.Len(uint(len(array.Children)))
	if !t.countWork(arrayUnitCount * passCount) {
		return false
	}
	// Sorting keeps arrays of scalars from taking quadratic time.
	sorted := slices.SortedFunc(slices.Values(array.Children), compareNodes)
	for _, expected := range expectedElements {
		if !t.countWork(expected.countUnits(arrayUnitCount) * passCount) {
			return false
		}
		if _, isFound := slices.BinarySearchFunc(sorted, expected, compareNodes); isFound {
			continue
		}
		if expected.IsScalar() || !slices.ContainsFunc(array.Children, func(n Node) bool { return t.containsNode(n, expected) }) {
			return false
		}
	}
	return true
}

// countUnits returns the work of visiting all of n, or stops at maxCount.
func (n Node) countUnits(maxCount int) int {
	count := 1 + (len(n.Key)+len(n.Text))/comparedBytesPerUnit
	for index := 0; index < len(n.Children) && count < maxCount; index++ {
		count += n.Children[index].countUnits(maxCount - count)
	}
	return min(count, maxCount)
}
