# F2201: the hash of a literal sends that literal to every region

- **Status:** Fixed, at every cluster version, for a hash whose inputs are only literals and parameters.
- **Found by** a tester who built a worldwide directory of phone numbers.
- **Symptom:** `INSERT ... VALUES ('world', hmac('+49...', 'key', 'sha256'))` put the number and the key on the links between the regions.
- **Cause:** Neither meets a personal column, so both were shared arguments of the program.
- **Fix:** The public form of the statement has a further parameter in place of each such call. The gateway computes it when it binds the statement, and logs NULL for the inputs that nothing else reads. A replica sees an ordinary statement, so no gate is needed.
  The check of repeated values still sees the inputs, so the hash of a value that is personal in the same transaction still needs `domicile.disclose`. If the call cannot become a parameter, as in `FROM md5($1)` or `hmac($1, (SELECT key ...), 'sha256')`, a logged transaction gets 42501.
- **Rejected:** Declaring the inputs personal and disclosing the hash. That changes the replay, prevents a write set, and stores the inputs in the personal section.
- **Limits,** which the manual states: A hash whose data also has a column, a subquery or a volatile call, or that is inside a routine, runs in the replay with its inputs. Refusing those would break `md5('user' || id)`.
- **Test:** `sql/testdata/hashed_arguments.txt`.
