package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedDialsOfDifferentProcessesDoNotAddUp(t *testing.T) {
	for _, isRestarting := range []bool{false, true} {
		var symptoms peerSymptoms
		for index := range minOneWayCount {
			certificate := []byte{0}
			if isRestarting {
				certificate[0] = byte(index)
			}
			symptoms.recordProcess(certificate)
			symptoms.oneWay.record("connection refused")
		}
		_, isReported := symptoms.oneWay.findRecent(minOneWayCount)
		require.Equal(t, !isRestarting, isReported)
	}
}
