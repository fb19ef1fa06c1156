# F406: `recover` could exit 0 without rebuilding a region whose last zone had lost its key

- **Found by** CI, in one of four runs of `TestRecoverStartsAKeylessZoneWhoseHoldersLackTheClusterID`.
- **Symptom:** The command succeeded, and all nodes of eu stayed at 57P03.
- **Cause:** An empty replica learned that it needed a snapshot only after the last plan. That plan took it for a source, and had no rebuild.
- **Fix:** With a keyless node, the command plans again after the logs have resumed, until the region has caught up or needs a rebuild.
- **Test:** That test. It also passed on a build that discards the first plan's rebuild. No committed test forces this order.
- **Cost:** Such a recovery exits 1 if the region takes over a minute to catch up.
