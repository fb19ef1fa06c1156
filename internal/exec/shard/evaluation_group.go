package shard

import (
	"github.com/domicile-db/domicile/internal/base/workspace"
)

// One goroutine coordinates all distributed transactions of a node. It evaluates the first few short programs of a Run
// itself, which costs less than waking another goroutine. The others share Jobs, so they use all processors under load.

// groupedEvaluation is a suspended transaction, and the copy of it on which a Job works.
type groupedEvaluation struct {
	original    *transaction
	copied      transaction
	exchange    exchange
	global      workspace.Source
	isResponder bool
	result      evaluation
	err         error
}

// evaluationGroups is the part of the Engine's scheduler that batches evaluations.
type evaluationGroups struct {
	// isGrouping is set if the scheduler may use groups, and inlineCount is the evaluations of this Run without one.
	isGrouping  bool
	inlineCount int
	// offloadLevel is the argument of Engine.SetOffloadLevel.
	offloadLevel int
	openGroup    *[]groupedEvaluation
	freeGroups   []*[]groupedEvaluation
}

// maxFreeGroupCount bounds evaluationGroups.freeGroups.
const maxFreeGroupCount = 16

// tryGroupEvaluation reports whether it has suspended t, which needs no slot, until a Job has evaluated it.
func (e *scheduler) tryGroupEvaluation(t *transaction, global workspace.Source, isResponder bool) bool {
	if !e.isGrouping || e.offloadLevel == 0 && e.inlineCount < e.InlineEvaluationCount {
		e.inlineCount++
		return false
	}
	if e.openGroup == nil {
		if e.openGroup = takeFree(&e.freeGroups); *e.openGroup == nil {
			*e.openGroup = make([]groupedEvaluation, 0, 2*e.InlineEvaluationCount)
		}
	}
	group := (*e.openGroup)[:len(*e.openGroup)+1]
	item := &group[len(group)-1]
	item.original, item.global, item.isResponder = t, global, isResponder
	item.copied.record, item.copied.transactionState = t.record, t.transactionState
	if t.exchange != nil {
		item.exchange, item.copied.exchange = *t.exchange.copyInputs(), &item.exchange
	}
	*e.openGroup = group
	t.setPause(pausedForWork)
	if len(group) == cap(group) {
		e.startEvaluationGroup()
	}
	return true
}

// startEvaluationGroup makes the open group, if there is one, a Job.
func (e *scheduler) startEvaluationGroup() {
	group := e.openGroup
	if group == nil {
		return
	}
	e.openGroup = nil
	e.statistics.GroupedEvaluationCount += uint64(len(*group))
	e.jobs = append(e.jobs, &Job{node: e.nodeState, finish: func() { e.finishEvaluationGroup(group) }, run: func() error {
		var replay workspace.Replay
		for i := range *group {
			item := &(*group)[i]
			item.result, item.err = e.evaluate(&item.copied, &replay, item.global, item.isResponder)
			// The effects are in the memory of replay.
			replay = workspace.Replay{}
		}
		return nil
	}})
}

func (e *scheduler) finishEvaluationGroup(group *[]groupedEvaluation) {
	for i := range *group {
		item := &(*group)[i]
		t, result, used, err := item.original, item.result, item.exchange.received, item.err
		t.nextStep = func() error {
			if err != nil {
				return err
			}
			return e.applyJobEvaluation(t, result, &exchange{received: used})
		}
		e.resume(t)
	}
	if clearBuffer(group); len(e.freeGroups) < maxFreeGroupCount {
		putFree(&e.freeGroups, group)
	}
}
