package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReturningReplicaLagsAtOnceAndAnElectionIsNoLag(t *testing.T) {
	var detector lagDetector
	require.True(t, detector.checkLag(100, 10))
	require.False(t, detector.checkLag(110, 100))
	require.False(t, detector.checkLag(0, 100))
	require.False(t, detector.checkLag(120, 100))
}
