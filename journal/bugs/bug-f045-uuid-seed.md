# F045: gen_random_uuid() had 64 bits of seed

**Symptom.** Found by the `leads` tester in the code. Two transactions with one seed, which is likely after 5 billion, drew the same UUIDs.

**Cause.** A UUID followed from the seed alone.

**Fix.** Its low bits are combined with the transaction's start time, so a duplicate needs one seed in one microsecond. That adds nothing to the log.

**Tests.** `TestTransactionsWithOneSeedDrawDifferentUUIDs`.

**Cost.** None. Programs of version 2 keep their UUIDs.
