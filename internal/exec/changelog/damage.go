package changelog

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"
)

// isDamage reports whether err shows that stored bytes are wrong or gone. Other errors, such as a full disk, leave them intact.
func isDamage(err error) bool {
	pathError, isOfFile := errors.AsType[*fs.PathError](err)
	_, isOfSystem := errors.AsType[syscall.Errno](err)
	return !isOfSystem || errors.Is(err, fs.ErrNotExist) || isOfFile && pathError.Op == "read" && errors.Is(err, syscall.EIO)
}

// gap is the changes in (after, through], some of which are in a damaged block.
type gap struct{ after, through Cursor }

// addGap makes l cover none of the changes of b.
func (l *homeLog) addGap(b *block) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.gaps = append(l.gaps, gap{NewSealCursor(b.earlierThrough), b.last})
	l.gaps = slices.DeleteFunc(l.gaps, func(g gap) bool { return !NewSealCursor(l.floor).Less(g.through) })
}

// limitToGapLocked returns limit, or the start of the first gap above after. isInGap means that the next change may be damaged.
func (l *homeLog) limitToGapLocked(after, limit Cursor) (_ Cursor, isInGap bool) {
	for _, g := range l.gaps {
		if after.Less(g.after) {
			limit = selectLower(limit, g.after)
		} else if after.Less(g.through) {
			isInGap = true
		}
	}
	return limit, isInGap
}
