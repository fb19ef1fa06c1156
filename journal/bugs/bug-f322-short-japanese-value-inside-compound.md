# F322: a Japanese value of four letters inside a longer word got 42501

- **Found by** the `compatibility` tester. bd2cc5f accepted it.
- **Symptom:** The personal value キャロル with the shared value クリスマスキャロル割 got 42501, and so did a whole `COPY` with such values.
- **Cause:** Each syllable had become a word, so that a phone number or an address is found in text without spaces. Four syllables have the entropy for that search.
- **Fix:** A value of fewer than five letters must start and end at a word boundary: a change of script, an honorific such as 様, or a character that is no syllable. Longer values are found as before.
- **Tests:** `TestFourSyllablesInsideACompoundAreACoincidence`. `TestEmbeddedPersonalValueIsNotStoredAsShared` has the names and the address that must still be refused.
- **Cost:** A name of four ideographs that other ideographs adjoin is not found, as in bd2cc5f. Nothing tells it from 羽田空港定額.
