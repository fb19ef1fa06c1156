# F122: `member` and `recover` dialed the local machine for a wildcard `http_address`

**Found by** the `operator` tester.

**Symptom.** With `":7480"`, both reached no node, while `status` worked.

**Cause.** Their client used the listen address as it is.

**Fix.** It uses `GetDialAddress`, like the other commands.

**Test.** `TestClientDialsThePeerHostOfAWildcardAddress`.

**Cost.** None.
