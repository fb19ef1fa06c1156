package backup

import (
	"context"

	"github.com/domicile-db/domicile/internal/base/background"
)

// runPipeline calls consume with each item that produce emits. produce runs on another goroutine, at most two items ahead, and
// must return the error of emit. runPipeline returns once both have ended, with the first error.
func runPipeline[T any](ctx context.Context, produce func(emit func(T) error) error, consume func(T) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	items := make(chan T, 1)
	go func() {
		defer close(items)
		emit := func(item T) error {
			items <- item
			return context.Cause(ctx)
		}
		if err := background.Call(func() error { return produce(emit) }); err != nil {
			cancel(err)
		}
	}()
	for item := range items {
		if ctx.Err() != nil {
			continue
		}
		if err := background.Call(func() error { return consume(item) }); err != nil {
			cancel(err)
		}
	}
	return context.Cause(ctx)
}
