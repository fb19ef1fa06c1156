package knownissues

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/pgxroute"
)

func routeReadsWhileNodeIsCutOff(c *cluster) string {
	const query = "SELECT state FROM riders WHERE home = 'eu' AND id = $1"
	insertRiders(c.openSession("eu-a-1"))
	config, err := pgxpool.ParseConfig(c.GetNode("eu-a-1").SQLURL)
	require.NoError(c.t, err)
	var router *pgxroute.Router
	c.waitUntil("the router has started", func() bool {
		router, err = pgxroute.New(c.t.Context(), config)
		return err == nil
	})
	defer router.Close()
	c.isolateNodes("eu-a-2")
	time.Sleep(15 * time.Second) // The router probes every node several times.
	ctx, cancel := context.WithTimeout(c.t.Context(), setupTimeout)
	defer cancel()
	for id := range riderCount {
		if _, routedError := router.SelectPool("eu", id).Exec(ctx, query, id); routedError != nil {
			if _, err := router.GetDefaultPool().Exec(ctx, query, id); err != nil {
				return describeRaceErrors("", err)
			}
			return describeRaceErrors("55R01", routedError)
		}
	}
	return ""
}
