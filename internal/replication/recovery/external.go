package recovery

// IsExternalFenceBetween reports whether a fence that a required witness has recorded may lie between two terms.
func IsExternalFenceBetween(lowerTerm, higherTerm uint64) bool {
	// The replica that chose the fence may have forgotten some of the terms up to lowerTerm.
	return higherTerm > lowerTerm+unrecordedTermCount/2
}

// CountUsedTerms returns higherTerm - lowerTerm without the terms that such fences have skipped.
func CountUsedTerms(lowerTerm, higherTerm uint64) uint64 {
	for IsExternalFenceBetween(lowerTerm, higherTerm) {
		lowerTerm += unrecordedTermCount
	}
	return max(higherTerm, lowerTerm) - lowerTerm
}
