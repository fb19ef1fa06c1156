# F153: the expiry metric ignored the certificate authority

**Found by** the `operations` tester.

**Symptom.** The metric reported a year while the authority was about to expire, after which no node was ready.

**Cause.** It covered only the node's own two certificates.

**Fix.** It also covers the authority that signed the node's certificate.

**Test.** `TestExpiryIsThatOfTheFirstCertificateToExpire`.

**Cost.** None.
