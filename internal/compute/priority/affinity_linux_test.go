package priority

import (
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFindCoreSkipsTheCoresThatAreNotAllowed(t *testing.T) {
	var cores unix.CPUSet
	expected := []int{2, 3, 70}
	for _, core := range expected {
		cores.Set(core)
	}
	for index, core := range expected {
		require.Equal(t, core, findCore(&cores, index))
	}
}

func TestMoveToCoreReachesEachCoreAndKeepsTheAffinity(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &before))
	for index := range before.Count() {
		// The kernel may move the thread away before it has read its core.
		const maxAttemptCount = 100
		core := int32(-1)
		for attempt := 0; attempt < maxAttemptCount && int(core) != findCore(&before, index); attempt++ {
			MoveToCore(index, before.Count())
			_, _, errno := unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0)
			require.Zero(t, errno)
		}
		require.Equal(t, findCore(&before, index), int(core))
	}
	MoveToCore(before.Count(), before.Count()+1) // A pool of another size has no core for each thread.
	require.NoError(t, unix.SchedGetaffinity(0, &after))
	require.Equal(t, before, after)
}
