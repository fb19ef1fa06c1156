package parser

// These approximate the heap that a Statement holds (journal/memory-bounds.md).
const statementOverheadBytes, literalOverheadBytes, treeBytesPerToken = 128, 24, 192

// EstimateMemory returns the approximate number of bytes that s holds.
func (s *Statement) EstimateMemory() int {
	byteCount := statementOverheadBytes + len(s.Text)
	for _, literal := range s.Literals {
		byteCount += literalOverheadBytes + len(literal.Text)
	}
	if s.Node == nil {
		return byteCount
	}
	// The tree has its own copy of each name and literal.
	return 2*byteCount + treeBytesPerToken*EstimateTokenCount(s.Text)
}

// EstimateTokenCount counts the words and punctuation characters of text, also within quotes, which may hold a routine's body.
func EstimateTokenCount(text string) (tokenCount int) {
	wasInWord := false
	for _, c := range []byte(text) {
		isInWord := 'a' <= c|0x20 && c|0x20 <= 'z' || '0' <= c && c <= '9' || c == '_' || c == '$' || c >= 0x80
		if c > ' ' && (!isInWord || !wasInWord) {
			tokenCount++
		}
		wasInWord = isInWord
	}
	return tokenCount
}
