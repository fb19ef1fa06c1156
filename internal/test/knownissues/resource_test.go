package knownissues

import (
	"fmt"
)

func eraseLargeSubject(c *cluster) string {
	const rowCount, batchSize = 40000, 500
	s := c.openSession("eu")
	insertRiders(s)
	s.runSQL(`CREATE TABLE trips (home region, rider_id bigint, id int, address personal.text, route text, phone personal.text,
		PRIMARY KEY (home, rider_id, id), UNIQUE (home, phone), FOREIGN KEY (home, rider_id) REFERENCES riders)`)
	for id := 0; id < rowCount; id += batchSize {
		s.runSQL(fmt.Sprintf("INSERT INTO trips SELECT 'eu', 1, g, 'address', repeat('x', 10000) FROM generate_series(%d, %d) g", id+1, id+batchSize))
	}
	return s.probeSQL("CALL domicile.erase('riders', 'eu', 1)")
}
