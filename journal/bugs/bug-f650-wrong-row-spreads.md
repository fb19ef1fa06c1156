# F650: one replica's wrong row spread through a write set

**Symptom.** A stored row was changed on one node, with valid checksums. An `UPDATE` through that node's gateway copied it into another row. All three zones then had the wrong result, and no digest differed.

**Cause.** The leader validated only the versions that the gateway had read, and the zones installed the write set without reading a row.

**Fix.** A [second replica confirms the rows](../read-confirmation.md) before the write set is logged.

**Tests.** `TestWrongRowOfOneReplicaDoesNotSpread` fails without the gateway's confirmation, and `TestTwoDivergedRegionsStopServingEachOthersHomes` without that of the foreign home.
