package eval

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// MaxDepth bounds the sum of the depths of the running plans, in levels of an expression. It keeps a goroutine's stack far
// below the size at which the Go runtime ends the process. It is part of the log format.
const MaxDepth = 200_000

// TryEnterPlan adds depth to the running plans, unless that exceeds MaxDepth. LeavePlan must then follow.
func (c *Context) TryEnterPlan(depth int) bool {
	if c.depth > 0 && c.depth+depth > MaxDepth {
		return false
	}
	c.depth += depth
	return true
}

// LeavePlan undoes TryEnterPlan.
func (c *Context) LeavePlan(depth int) { c.depth -= depth }

// RunPastMaxDepth follows a TryEnterPlan that has failed, and returns 54000. A record before cluster version 5 has no such limit,
// so its replay calls retry instead, on a new stack.
func (c *Context) RunPastMaxDepth(retry func() error) (err error) {
	if c.Mode != Replay || c.ClusterVersion >= 5 {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the running queries and routines are nested more than %d levels deep", MaxDepth)
	}
	outerDepth := c.depth
	c.depth = 0
	RunOnNewStack(func() { err = retry() })
	c.depth = outerDepth
	return err
}

// RunOnNewStack calls run in another goroutine and waits for it. A panic of run continues in the caller.
func RunOnNewStack(run func()) {
	failures := make(chan any)
	go func() {
		defer func() { failures <- recover() }()
		run()
	}()
	if failure := <-failures; failure != nil {
		panic(failure)
	}
}
