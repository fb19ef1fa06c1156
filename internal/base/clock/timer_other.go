//go:build !linux

package clock

import "context"

// NewTimer returns a stopped Timer.
func NewTimer(ctx context.Context) Timer { return newRuntimeTimer(ctx) }
