package changelog

import (
	"errors"
	"sort"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A shard merges the bounded adds that wait for a transaction in doubt, to bound its memory, and its replicas merge different
// ones. So the log stores each such add, and computes their rows once the row of the last is known.

// addRun is the argument of Recorder.RecordAddRun.
type addRun struct {
	key            txn.Key
	after, through txn.Position
	row            row.Row
}

var errAddOverflow = errors.New("a merged bounded add cannot be reversed within 64 bits")

func encodeDeltas(deltas []row.Delta) []byte {
	var w codec.Writer
	codec.PutList(&w, deltas, row.Delta.Encode)
	return w
}

// expandRuns appends one change for each pending add of runs, in which those of one key are in order.
func (l *homeLog) expandRuns(runs []addRun) error {
	if len(runs) == 0 {
		return nil
	}
	// The first pass leads back to the row below the first add in the log, which may lack the earlier ones.
	err := l.visitAdds(runs, func(run *addRun, _ txn.Position, deltas []row.Delta) (err error) {
		for i := range deltas {
			deltas[i].Amount = -deltas[i].Amount
		}
		return run.applyDeltas(deltas)
	})
	if err != nil {
		return err
	}
	var payload codec.Writer
	err = l.visitAdds(runs, func(run *addRun, position txn.Position, deltas []row.Delta) error {
		change := Change{Position: position, Key: run.key, Previous: run.row}
		if err := run.applyDeltas(deltas); err != nil || run.row == nil {
			return err
		}
		change.Row = run.row
		if change.encode(&payload); len(payload) < maxBatchBytes {
			return nil
		}
		defer func() { payload = payload[:0] }()
		return l.appendBlock(payload, false, nil)
	})
	return errors.Join(err, l.appendBlock(payload, false, nil))
}

func (r *addRun) applyDeltas(deltas []row.Delta) error {
	var fits bool
	if r.row, fits = r.row.ApplyDeltas(deltas); !fits {
		return errAddOverflow
	}
	return nil
}

// visitAdds calls visit with each pending add of runs, in position order.
func (l *homeLog) visitAdds(runs []addRun, visit func(*addRun, txn.Position, []row.Delta) error) error {
	byKey := map[string][]*addRun{}
	after, end := Cursor{Position: runs[0].after}, Cursor{}
	for i := range runs {
		run := &runs[i]
		byKey[string(run.key)] = append(byKey[string(run.key)], run)
		after.Position, end.Position = txn.MinPosition(after.Position, run.after), txn.MaxPosition(end.Position, run.through)
	}
	after.Position = txn.MaxPosition(after.Position, txn.MaxSeal(l.floor, l.through).GetLastPosition())
	for after.Less(end) {
		blocks, through := l.selectBlocks(after, end, true)
		adds, err := l.readBlocks(blocks, after, through, func(key txn.Key) bool { return byKey[string(key)] != nil })
		if err != nil {
			return err
		}
		for _, add := range adds {
			candidates := byKey[string(add.Key)]
			index := sort.Search(len(candidates), func(i int) bool { return !candidates[i].through.Less(add.Position) })
			if index == len(candidates) || !candidates[index].after.Less(add.Position) {
				continue
			}
			r := codec.NewReader(add.Row)
			if err := visit(candidates[index], add.Position, codec.GetList(&r, row.DecodeDelta)); err != nil {
				return err
			}
		}
		after = through
	}
	return nil
}
