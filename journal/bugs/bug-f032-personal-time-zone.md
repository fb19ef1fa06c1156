# F032: a personal computation ignored a new time zone, and an interval's fields

**Symptom.** Found by the `clients`, `sql` and `privacy` testers. After `SET LOCAL TIME ZONE`, `seen_at::date` of a personal column returned and stored the
earlier zone's result. `x::interval day` and `x::interval hour` gave one result.

**Cause.** The memo's key had neither the zone nor the modifier of an interval type.

**Fix.** Every key now includes the zone, in `findOutcome`, so no site can omit it. A site includes the modifier of each function's result.

**Tests.** `TestPersonalComputationFollowsTheTimeZone` and `TestPersonalCastsDifferByIntervalFields`.

**Cost.** One hash for each computation outside UTC. Programs of version 2 keep their keys.
