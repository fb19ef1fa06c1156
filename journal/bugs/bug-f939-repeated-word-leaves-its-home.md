# F939: a single word that is both a personal and a shared value reaches every region

- **Status:** Fixed. A large load that repeats words still passes as chance, which is F067.
- **Found by** the tester of admitted limitations.
- **Symptom:** An application that always copies a first name to a shared column sent each one abroad, without 42501.
- **Cause:** Every match of two single words counted as a coincidence, so that a rider named Florence could live in Florence.
- **Fix:** Such a match is a repetition unless the gateway has one of two kinds of evidence. This is a gateway's refusal, so it needs no gate.
  - In this or an earlier transaction, the shared argument repeated no personal value while the personal argument had one. An argument is identified by its statement's text and its index, so the evidence
    survives DDL and covers two statements of one transaction. NULL and the empty text are no evidence. The values that an interactive transaction has read count as one argument. No value is retained.
  - At most one in 16 of the transaction's personal single words is repeated. This serves arrays and long `VALUES` lists, whose rows have different indexes.
- **Cost:** Florence of Florence gets 42501 if she is the first to use the statement since the gateway started. An application that copies a name only sometimes, as a default for a nickname, supplies the evidence
  and is not protected. Each write with personal arguments hashes its statements' texts, and looks up each pair of a personal argument and a statement.
- **Tests:** `sql/repeated_word_test.go` and `TestTriggersAndRepeatedWordsKeepPersonalValuesAtHome`.
