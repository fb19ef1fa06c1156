# F1233: a take-over that is refused for an unreadable backup has already fenced the owner

- **Status:** Fixed.
- **Found by** the tester of the fixes to backups.
- **Symptom:** The command failed, and the owner's erasures got 40003.
- **Cause:** The newer backups were read only after the fence, since the owner can add to them until then.
- **Fix:** `backup take-over` reads them before the fence too. If only the second pass fails, its error says that the take-over has begun.
- **Cost:** A second pass over the newer backups.
- **Test:** `TestRefusedTakeOverDoesNotFenceTheOwner`.
