# F720: `domicile backup` and `restore` failed on a temporary refusal

- **Symptom:** One 53000 from an overloaded node, or one 57P03 from a node that was catching up or purging, ended the command and deleted the backup.
- **Cause:** The coordinator sent each command once, including the ten status polls of each second.
- **Fix:** A node sends both codes before it runs the command, so the coordinator retries them with backoff for 45 s. While it selects a zone, it first tries the other zones, and waits only if none answers.
- **Test:** `TestCommandIsRetriedOnlyAfterATemporaryRefusal`, `TestZoneSelectionSkipsARefusingNodeAndRetriesIfNoneIsLeft`.
