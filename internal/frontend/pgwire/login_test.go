package pgwire

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// F2280: the event loop runs fewer than GOMAXPROCS+1 handshakes at once, so none may block while it waits for a read index.
func TestLoginsAwaitTheCatalogConcurrently(t *testing.T) {
	for _, parameters := range []string{"?user=clerk", "?user=domicile&role=domicile"} {
		loginCount := runtime.GOMAXPROCS(0) + 1
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		var waitingCount atomic.Int64
		allAreWaiting := make(chan struct{})
		_, server := startDirectServer(t, serveRead, func(s *Server) {
			s.LoadCatalog = func() (*catalog.Catalog, error) {
				if waitingCount.Add(1) == int64(loginCount) {
					close(allAreWaiting)
				}
				select {
				case <-allAreWaiting:
					return catalog.NewEmpty(), nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
		})
		var logins errgroup.Group
		for range loginCount {
			logins.Go(func() error {
				client, err := pgconn.Connect(ctx, server.url+parameters)
				if err != nil {
					return err
				}
				return client.Close(ctx)
			})
		}
		require.NoError(t, logins.Wait(), "parameters %s", parameters)
	}
}
