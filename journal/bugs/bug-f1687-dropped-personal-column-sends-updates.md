# F1687: dropping a personal column sends an update of every row

- **Status:** Fixed. It is a duplicate of [F1661](bug-f1661-removal-of-dropped-values-reaches-a-slot.md), which has the cause, the fix and the test.
- **Found by** the tester of clients and connectors.
