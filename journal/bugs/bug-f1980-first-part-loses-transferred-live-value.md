# F1980: a former owner's erasure destroys a live value in the first part of a continuous backup

- **Status:** Fixed from cluster version 5, if the row has kept all its values. F1981 is the rest.
- **Found by** the tester of the fixes to backups, and again as F1963 by the tester of the operator's tools.
- **Symptom:** A card of rider 1 preceded the backup. It passed to rider 2 with its token, and the subject key was declared. After rider 1's erasure the cluster had the token, and a restore of the newest time had NULL.
- **Cause:** The re-encryption bound each row to the owner in the backup's column, and to the one at the declaration. That suits a backup of one time, at which the row was the first owner's.
- **Fix:** In a continuous backup, a row that has all its backed-up values at the declaration gets only the owners of that time, as the changes do (F1824). A backup that is already rewritten keeps both.
- **Cost:** As in the cluster, the former owner's erasure leaves those values, also in a restore of a time at which the row was still theirs.
- **Test:** `TestFormerOwnerKeepsTheValuesThatTheFirstPartSharesWithALiveRow`.
