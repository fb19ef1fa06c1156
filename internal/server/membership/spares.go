package membership

import (
	"context"
	"slices"
	"sync"
)

// ListSilentSpares returns the names of the members of all regions that run no virtual node, and do not answer before ctx ends.
func (c *Coordinator) ListSilentSpares(ctx context.Context) []string {
	var spares []Member
	for _, p := range c.Directory.current.Load().placements {
		spares = append(spares, slices.DeleteFunc(slices.Clone(p.Members), func(m Member) bool { return m.IsRemoved || len(p.ListAssignments(m.ID)) > 0 })...)
	}
	names := make([]string, len(spares))
	var calls sync.WaitGroup
	for index, member := range spares {
		calls.Go(func() {
			if c.exchange(ctx, member, exchangeRequest{}) == nil {
				names[index] = member.Name
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
