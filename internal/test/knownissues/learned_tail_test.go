package knownissues

import (
	"fmt"
	"sync"
)

// Concurrent updates of the highest score make the gateway declare the rest of the index in every later call.
func writeAboveIndexEntryInDoubt(c *cluster) string {
	const playerCount, sessionCount, callCount = 2000, 8, 10
	s := insertRidersInEveryHome(c)
	s.runSQL(`CREATE TABLE players (home region, id int, league int, score int, PRIMARY KEY (home, id));
		CREATE UNIQUE INDEX ON players (home, league, score);
		CREATE PROCEDURE add_score(rider_home region, player_id int, points int) LANGUAGE sql AS $$
			UPDATE riders SET state = 'busy' WHERE home = rider_home AND id = 1;
			UPDATE players SET score = score + points WHERE home = 'eu' AND id = player_id $$`)
	s.runSQL(fmt.Sprintf("INSERT INTO players SELECT 'eu', g, 1, 1000 * g FROM generate_series(1, %d) g", playerCount))
	var group sync.WaitGroup
	for i := range sessionCount {
		writer := c.openSession("eu")
		group.Go(func() {
			for call := range callCount {
				_, _ = writer.trySQL(fmt.Sprintf("CALL add_score('eu', %d, %d)", playerCount, 300+i+call)) // a failed call only makes the bug less likely
			}
		})
	}
	group.Wait()
	if !isolateDuringWrite(c, "CALL add_score('us', 1, 1)", "SELECT score FROM players WHERE home = 'eu' AND id = 1") {
		return ""
	}
	return c.openSessionWithTimeout("eu", probeTimeout).probePersistentError(0, "UPDATE players SET score = 0 WHERE home = 'eu' AND id = 1000", "55P03")
}
