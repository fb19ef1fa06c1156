# F1510: a consumer that stops reading keeps its connection

- **Status:** Fixed.
- **Found by** the author of the fixes of the change feed, from an earlier tester's lead.
- **Symptom:** After the timeout of 60 s, the connection of a hung consumer with a full socket buffer stayed open, with its temporary slots. Those retained changes until they were lost.
- **Cause:** The connection looked for the end of its stream only when it had written everything.
- **Fix:** It closes once the consumer has timed out.
- **Test:** None in the suite, since it takes over a minute. A script on real processes saw the temporary slot remain without the fix, and disappear with it.
