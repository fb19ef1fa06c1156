package plan

import (
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxListedSpanCount is the number of spans of a scan from which lists add no more. Their columns are then only filtered.
const maxListedSpanCount = 1 << 18

// spanOverheadBytes approximates the memory of a table.Span without its keys.
const spanOverheadBytes = 96

// spanScan is a generated candidate. It computes all its spans before it reads one.
type spanScan struct {
	guards filter
	// groups has an element for each index.
	groups     []spanGroup
	sortedness sortedness
	isReverse  bool
	isUnique   bool
	// mayRepeatRows means that two spans may lead to one row.
	mayRepeatRows bool
	// dominatorIndexes lists the earlier spanScans of its adaptiveScan that displace it if their guards are true.
	dominatorIndexes []int
}

// spanGroup is the branches on one index.
type spanGroup struct {
	reader *table.Reader
	// keyReader requests no column, and so reads only the index.
	keyReader *table.Reader
	branches  []spanBranch
}

// spanBranch is a generated branch.
type spanBranch struct {
	// source and home may be nil.
	source       *operator
	home         *keyValues
	homeTests    filter
	prefix       []keyValues
	nullMask     uint32
	lower, upper keyBound
	isPersonal   bool
	// ignoresErrors means that an operand which fails restricts nothing. The filter returns the error if a row reaches the operand.
	ignoresErrors bool
	// fallback replaces the branch if source has over maxSourceRowCount rows, or an error that is ignored. It has only the tests of
	// the home that do not read source.
	fallback          *spanBranch
	maxSourceRowCount int
}

// spanList is the spans of one run of a spanScan.
type spanList struct {
	reservation
	scan *spanScan
	// spans is parallel to scan.groups.
	spans     [][]table.Span
	spanCount int
	// isTruncated means that a span lacks part of the prefix of its branch.
	isTruncated bool
}

// spanBuilder adds the spans of one group to a spanList.
type spanBuilder struct {
	*spanList
	table      *table.Table
	groupIndex int
	// homeRegister is -1 for a table without a home column.
	homeRegister int
}

func (s *spanScan) hasPersonalIndex() bool {
	return slices.ContainsFunc(s.groups, func(group spanGroup) bool { return group.branches[0].isPersonal })
}

func (s *spanScan) addFlags(flags kv.Flags) kv.Flags {
	if s.isReverse {
		return flags | kv.Reverse
	}
	return flags
}

// computeSpans fills l. The caller releases it, also after an error.
func (l *spanList) computeSpans(c *eval.Context, scanned *table.Table, homeRegister int) error {
	l.spans = make([][]table.Span, len(l.scan.groups))
	for i := range l.scan.groups {
		group, builder := &l.scan.groups[i], spanBuilder{l, scanned, i, homeRegister}
		for j := range group.branches {
			var err error
			if branch := &group.branches[j]; branch.source == nil {
				err = builder.addBranch(c, branch)
			} else {
				err = builder.addSourceRows(c, branch)
			}
			if err != nil {
				return err
			}
		}
		l.spans[i] = group.reader.MergeSpans(c, l.spans[i], l.scan.addFlags(0))
	}
	return nil
}

// addSourceRows adds branch for each row of its source.
func (b *spanBuilder) addSourceRows(c *eval.Context, branch *spanBranch) error {
	rowCount, firstIndex := 0, len(b.spans[b.groupIndex])
	err := branch.source.run(c, func(c *eval.Context) error {
		if rowCount++; rowCount > branch.maxSourceRowCount && !branch.isPersonal {
			return errEnoughRows
		}
		return b.addBranch(c, branch)
	})
	if !errors.Is(err, errEnoughRows) && !branch.isIgnored(err) {
		return err
	}
	b.spans[b.groupIndex], b.isTruncated = b.spans[b.groupIndex][:firstIndex], true
	return b.addBranch(c, branch.fallback)
}

func (b *spanBranch) isIgnored(err error) bool {
	return b.ignoresErrors && eval.FindRecoverableError(err) != nil
}

// listHomes returns the homes in which branch may have rows.
func (b *spanBuilder) listHomes(c *eval.Context, branch *spanBranch) (homes []txn.Home, err error) {
	names := []value.Value{value.Null}
	if branch.home != nil {
		if names, err = branch.home.listValues(c, nil); err != nil && !branch.isIgnored(err) {
			return nil, err
		}
	}
	if homes = b.table.ListHomes(c, names); b.homeRegister >= 0 && (branch.home == nil || err != nil) {
		homes = c.ListHomesByName()
	}
	allowed := homes[:0]
	for _, home := range homes {
		if b.homeRegister >= 0 {
			c.Row[b.homeRegister] = value.NewText(c.GetHomeName(home))
		}
		if isAccepted, err := branch.homeTests.accepts(c); isAccepted || eval.FindRecoverableError(err) != nil {
			allowed = append(allowed, home)
		} else if err != nil {
			return nil, err
		}
	}
	return allowed, nil
}

// evaluateKeys returns the values of the leading columns of branch.prefix. If those are all its columns, it sets the bounds of keys.
func (b *spanBuilder) evaluateKeys(c *eval.Context, branch *spanBranch, keys *table.Range) (lists [][]value.Value, err error) {
	combinationCount := 1
	for i := range branch.prefix {
		list, err := branch.prefix[i].listValues(c, nil)
		combinationCount *= len(list)
		isTooLong := len(list) > 1 && combinationCount > len(list) && combinationCount > maxUnprunedCombinationCount || len(list) > 1 && b.spanCount > maxListedSpanCount
		if branch.isIgnored(err) || err == nil && isTooLong && !branch.isPersonal {
			b.isTruncated = true
			return lists, nil
		} else if err != nil {
			return nil, err
		}
		lists = append(lists, list)
	}
	if keys.Lower, err = branch.lower.evaluate(c); err == nil {
		keys.Upper, err = branch.upper.evaluate(c)
	}
	if branch.isIgnored(err) {
		*keys, err = table.Range{}, nil
	}
	return lists, err
}

func (b *spanBuilder) addBranch(c *eval.Context, branch *spanBranch) error {
	homes, err := b.listHomes(c, branch)
	if len(homes) == 0 {
		return err
	}
	var keys table.Range
	lists, err := b.evaluateKeys(c, branch, &keys)
	if err != nil {
		return err
	}
	keys.Prefix, keys.NullMask = make([]value.Value, len(lists)), branch.nullMask&uint32(1<<len(lists)-1)
	reader := b.scan.groups[b.groupIndex].reader
	return visitCombinations(func(index int) ([]value.Value, error) { return lists[index], nil }, keys.Prefix, 0, func() error {
		for _, home := range homes {
			if span, mayHaveRows := reader.BuildSpan(home, &keys); mayHaveRows {
				b.spans[b.groupIndex], b.spanCount = append(b.spans[b.groupIndex], span), b.spanCount+1
				if err := b.reserve(c, spanOverheadBytes+len(span.Keys.Start)+len(span.Keys.End)); err != nil {
					return err
				}
			}
		}
		return c.ChargeStep()
	})
}

// errSpanComplete is returned by a visitor of scanSpans that needs no more rows of the current span.
var errSpanComplete = errors.New("no more rows of the span are needed")

// scanSpans reads the rows of l into values, and calls visit for each. isFirst marks the first row of a span. With readsOnlyKeys,
// it reads no column.
func (l *spanList) scanSpans(c *eval.Context, flags kv.Flags, readsOnlyKeys bool, values []value.Value, visit func(stored table.Stored, isFirst bool) error) error {
	// The error of visit bypasses the Store, which then records only the visited part of the span.
	var visitErr error
	var isFirst bool
	visitRow := func(stored table.Stored) (bool, error) {
		visitErr, isFirst = visit(stored, isFirst), false
		return visitErr == nil, nil
	}
	for i, spans := range l.spans {
		reader := l.scan.groups[i].reader
		if readsOnlyKeys {
			reader = l.scan.groups[i].keyReader
		}
		for j := range spans {
			isFirst, visitErr = true, nil
			if err := reader.ScanSpan(c, &spans[j], l.scan.addFlags(flags), values, visitRow); err != nil {
				return err
			}
			if visitErr != nil && !errors.Is(visitErr, errSpanComplete) {
				return visitErr
			}
		}
	}
	return nil
}

// getSortedness is that of the spans as they were computed.
func (l *spanList) getSortedness() sortedness {
	if l.isTruncated && l.scan.sortedness == sortedInEachSpan {
		return unsorted
	}
	return l.scan.sortedness
}

// generateSpanScan generates chosen, a candidate for item.
func generateSpanScan(b *compiler, item *fromItem, chosen *candidate) *spanScan {
	s := &spanScan{guards: b.generateAll(chosen.guards), sortedness: chosen.sortedness, isReverse: chosen.isReverse, isUnique: chosen.isUnique()}
	for rest := chosen.branches; len(rest) > 0; {
		var grouped []branch
		index := rest[0].index
		grouped, rest = partition(rest, func(other branch) bool { return other.index == index })
		group := spanGroup{reader: item.table.NewReader(index, item.relation.listUsedOrdinals()), keyReader: item.table.NewReader(index, nil)}
		for _, planned := range grouped {
			group.branches = append(group.branches, generateSpanBranch(b, planned))
		}
		s.groups = append(s.groups, group)
	}
	s.mayRepeatRows = len(s.groups) > 1 || s.hasPersonalIndex()
	return s
}

func generateSpanBranch(b *compiler, planned branch) spanBranch {
	generated := spanBranch{
		homeTests: b.generateAll(planned.homeTests), lower: b.generateBound(planned.lower), upper: b.generateBound(planned.upper), isPersonal: planned.isPersonal(),
	}
	if planned.source != nil {
		_, ownTests := partition(planned.homeTests, func(test *expr) bool { return test.readsAny([]*relation{planned.source.query.outputs}) })
		generated.source, generated.fallback = b.buildSource(planned.source), &spanBranch{homeTests: b.generateAll(ownTests)}
		if generated.maxSourceRowCount = maxListedSpanCount; planned.source.isKeyHint {
			generated.maxSourceRowCount = maxHintRowCount
		}
	}
	if planned.home != nil {
		generated.home = new(b.generateKeyValues(planned.home))
	}
	for position, k := range planned.prefix {
		if generated.prefix = append(generated.prefix, b.generateKeyValues(k)); k.isNullTest {
			generated.nullMask |= 1 << position
		}
	}
	// The filter evaluates a failed operand again, which must have no effect. Continuing after a failed personal computation
	// would be a branch on its input.
	runsCode := planned.source != nil || slices.ContainsFunc(planned.listConstraints(), func(k *constraint) bool {
		return k.subquery != nil || slices.ContainsFunc(k.operands, isNotRepeatable)
	})
	generated.ignoresErrors = !generated.isPersonal && !planned.hasObservableOperands() && (!runsCode || !b.summary.UsesPersonal)
	return generated
}
