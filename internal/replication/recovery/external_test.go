package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSkippedTermsAreNotCounted(t *testing.T) {
	require.EqualValues(t, 3, CountUsedTerms(4, 7))
	require.EqualValues(t, 5, CountUsedTerms(4, 9+2*unrecordedTermCount))
	require.Zero(t, CountUsedTerms(12, 4+unrecordedTermCount))
}
