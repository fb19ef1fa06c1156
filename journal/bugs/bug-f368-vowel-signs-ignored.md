# F368: words that differ in vowel signs counted as a repeated personal value

- **Found by** the `applications` tester. bd2cc5f has it too.
- **Symptom:** An `INSERT` of the personal name मीनल and the shared note मनाली got 42501.
- **Cause:** The comparison dropped all combining marks, which in Indic and Southeast Asian scripts include most vowels.
- **Fix:** It keeps the vowel signs of those scripts, decomposed. It still drops the other marks, such as accents, Arabic and Hebrew points, nuktas and viramas, which vary between spellings. The entropy of a value is unchanged, and a name is still found before a suffix that starts with a vowel sign.
- **Test:** `TestWordsWithDifferentVowelSignsDoNotMatch`. `TestRepetitionWithCombiningMarksIsFound` passes with and without the fix.
- **Cost:** An inflection that replaces a vowel of a name no longer matches it, as in Latin letters. Words that differ only in a dropped mark, such as a Thai tone mark, still match.
- **Also a cost:** The `migrators` tester showed that another spelling of a name's vowel no longer counts as a repetition, as with Latin letters.
