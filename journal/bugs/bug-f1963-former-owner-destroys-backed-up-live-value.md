# F1963: a former owner's erasure destroys another subject's live value in the first part of a backup

- **Status:** Fixed for a continuous backup as F1980 and F1981.
- **Found by** the tester of the operator's tools.
- **Symptom:** A backed-up card passed from rider 1 to rider 2 with its token, and got its subject key. After rider 1's erasure, a full and a continuous backup restored NULL.
- **Cause and fix:** See F1980. A full backup has only a time at which the card was rider 1's, so it keeps both owners.
- **Test:** `TestFormerOwnerKeepsTheValuesThatTheFirstPartSharesWithALiveRow`.
