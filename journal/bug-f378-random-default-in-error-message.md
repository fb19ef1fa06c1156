# F378: a shared random default reaches a personal column through `SQLERRM`

- **Found** by the tester of the fixes of F343 and [F359](bug-f359-random-default-becomes-personal.md).
- **Symptom:** `DEFAULT gen_random_uuid()::text::int` failed with a message that quotes the UUID. A handler returned it, and it became personal without 42501.
- **Cause:** A default's draw counts as confined to its column, and only an error's detail counts as a read of it.
- **Open:** No fix was attempted. Counting every `SQLERRM` would refuse ordinary handlers around inserts with random keys, as in F321.
- **Test:** the expected failure `storeRandomDefaultFromErrorMessage`.
