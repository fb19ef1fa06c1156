package membership

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const generationsPath = RecoveryPath + "/generations"

// Generation identifies a recovery. It is about its time in Unix microseconds, and 0 before the first one.
type Generation int64

func (g Generation) String() string {
	return time.UnixMicro(int64(g)).UTC().Format("2006-01-02 15:04:05 UTC")
}

// Generations has the newest Generation of each region that has had a recovery. It is immutable.
type Generations map[string]Generation

// Merge returns the newer Generation of each region.
func (g Generations) Merge(other Generations) Generations {
	merged := Generations{}
	maps.Copy(merged, g)
	for region, generation := range other {
		merged[region] = max(merged[region], generation)
	}
	return merged
}

// GenerationState is what one data directory knows of recoveries.
type GenerationState struct {
	// Current must be equal on both ends of a peer connection.
	Current Generations `json:"generations,omitempty"`
	// Prepared lists the later generations in whose recovery the data directory takes part.
	Prepared []Generation `json:"prepared_generations,omitempty"`
}

// RegisterGenerationHandler adds the path of Client.ExcludeAbandonedDisks to mux. mergeState must durably add its
// argument to the state of the process, and return the result.
func RegisterGenerationHandler(mux *http.ServeMux, mergeState func(GenerationState) (GenerationState, error)) {
	mux.HandleFunc("POST "+generationsPath, func(w http.ResponseWriter, r *http.Request) {
		var merged GenerationState
		newPostHandler(func(_ context.Context, request GenerationState) (err error) {
			merged, err = mergeState(request)
			return err
		}, func(w http.ResponseWriter, _ *http.Request) { serveJSON(w, merged) })(w, r)
	})
}

// ExcludeAbandonedDisks gives regions a new Generation, to which only the present disks of the nodes in participants, and
// empty disks, belong. participants must have the responding nodes of all regions. When it returns nil, they
// exchange no message with any other disk of regions. It may be repeated after any interruption.
//
// Nodes pass a Generation on to their peers. So all participants store it as prepared before the first one adopts it.
func (c *Client) ExcludeAbandonedDisks(ctx context.Context, regions, participants []string) error {
	known, err := c.mergeGenerationStates(ctx, participants, GenerationState{})
	if err != nil {
		return err
	}
	now := Generation(time.Now().UnixMicro())
	// The random part distinguishes two commands that follow a generation from a clock that was ahead.
	next := slices.Max(slices.AppendSeq(append(known.Prepared, now), maps.Values(known.Current))) + 1 + rand.N[Generation](1<<16)
	if _, err := c.mergeGenerationStates(ctx, participants, GenerationState{Current: known.Current, Prepared: []Generation{next}}); err != nil {
		return err
	}
	raised := Generations{}
	for _, region := range regions {
		raised[region] = next
	}
	_, err = c.mergeGenerationStates(ctx, participants, GenerationState{Current: raised})
	return err
}

// mergeGenerationStates sends request to the named nodes, and returns the union of their resulting states.
func (c *Client) mergeGenerationStates(ctx context.Context, names []string, request GenerationState) (union GenerationState, _ error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	states := make([]GenerationState, len(c.cluster.Nodes))
	var calls errgroup.Group
	for i, node := range c.cluster.Nodes {
		if slices.Contains(names, node.Name) {
			calls.Go(func() error {
				return c.callPath(ctx, node, http.MethodPost, generationsPath, encodeJSON(request), &states[i])
			})
		}
	}
	if err := calls.Wait(); err != nil {
		return union, fmt.Errorf("exclude the abandoned disks: %w", err)
	}
	for _, state := range states {
		union = GenerationState{Current: union.Current.Merge(state.Current), Prepared: append(union.Prepared, state.Prepared...)}
	}
	return union, nil
}
