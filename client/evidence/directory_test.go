package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubdirectoryHoldsTenThousandRounds(t *testing.T) {
	directory := &Directory{path: "evidence"}
	require.Equal(t, "evidence/0000010000/round-19999.jsonl", directory.GetPath(19_999))
	require.Equal(t, "evidence/0000020000/round-20000.jsonl", directory.GetPath(20_000))
}
