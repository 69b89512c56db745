package parity

import (
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

func writeFile(t testing.TB, disk vfs.FS, path string, data []byte) {
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(data))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func readFile(t testing.TB, disk vfs.FS, path string) []byte {
	file, err := disk.Open(path)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

// createProtectedFile stores random bytes as /file.
func createProtectedFile(t testing.TB, size int) (vfs.FS, []byte) {
	disk, data := vfs.NewMem(), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // Never fails.
	writeFile(t, disk, "/file", data)
	require.NoError(t, NewDirectory(disk, "/").ProtectFile("file"))
	return disk, data
}

func TestRepairRestoresTheFileAndItsParity(t *testing.T) {
	damages := map[string]func(data []byte) []byte{
		"nothing":   func(data []byte) []byte { return data },
		"last bit":  func(data []byte) []byte { data[len(data)-1] ^= 1; return data },
		"truncated": func(data []byte) []byte { return data[:max(0, len(data)-64<<10)] },
		"extent":    func(data []byte) []byte { clear(data[len(data)/3 : min(len(data), len(data)/3+64<<10)]); return data },
		"scattered": func(data []byte) []byte {
			for offset := 0; offset < len(data); offset += 7 * pageSize {
				data[offset] ^= 1
			}
			return data
		},
	}
	for _, size := range []int{1, pageSize, pageSize + 1, 100_000, stripeSize, 2*stripeSize + 5} {
		disk, expected := createProtectedFile(t, size)
		expectedParity := readFile(t, disk, "/file"+Suffix)
		for name, damage := range damages {
			for _, path := range []string{"/file", "/file" + Suffix} {
				if path != "/file" && name != "last bit" {
					continue
				}
				require.NoError(t, faultfs.RewriteFile(disk, path, damage))
				_, err := NewDirectory(disk, "/").RepairFile("file")
				require.NoError(t, err, "%s, size %d", name, size)
				require.True(t, slices.Equal(expected, readFile(t, disk, "/file")), "%s, size %d", name, size)
				require.True(t, slices.Equal(expectedParity, readFile(t, disk, "/file"+Suffix)), "%s, size %d", name, size)
			}
		}
	}
}

func TestMissingFileIsRestoredUnlessItWasRemoved(t *testing.T) {
	disk, expected := createProtectedFile(t, parityPageCount*pageSize)
	directory := NewDirectory(disk, "/")
	require.NoError(t, disk.Remove("/file"))
	_, err := directory.RepairFile("file")
	require.NoError(t, err)
	require.Equal(t, expected, readFile(t, disk, "/file"))

	require.NoError(t, directory.RemoveFile("file"))
	_, err = directory.RepairFile("file")
	require.NoError(t, err)
	names, err := disk.List("/")
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestDamageBeyondTheParityIsReported(t *testing.T) {
	disk, data := createProtectedFile(t, stripeSize)
	clear(data[:parityPageCount*pageSize+1])
	writeFile(t, disk, "/file", data)
	_, err := NewDirectory(disk, "/").RepairFile("file")
	require.ErrorIs(t, err, datadir.ErrCorrupt)
	require.Equal(t, data, readFile(t, disk, "/file"))
}

func TestGrowthDoesNotPreserveEarlierDamage(t *testing.T) {
	disk, expected := createProtectedFile(t, 5000)
	expected = append(expected, "appended"...)
	writeFile(t, disk, "/file", expected)
	require.NoError(t, faultfs.FlipBit(disk, "/file", 10))
	directory := NewDirectory(disk, "/")
	require.NoError(t, directory.ProtectFile("file"))
	require.NoError(t, faultfs.FlipBit(disk, "/file", 5003))
	_, err := directory.RepairFile("file")
	require.NoError(t, err)
	require.Equal(t, expected, readFile(t, disk, "/file"))
}

func TestUnreadableSectorIsRewritten(t *testing.T) {
	disk, _ := createProtectedFile(t, stripeSize)
	isRewritten := false
	failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isFirstPage := strings.HasSuffix(operation.Path, "file") && operation.Offset == 0
		isRewritten = isRewritten || isFirstPage && operation.Kind == errorfs.OpFileWriteAt
		if isFirstPage && operation.Kind == errorfs.OpFileReadAt && !isRewritten {
			return syscall.EIO
		}
		return nil
	}))
	pageCount, err := NewDirectory(failing, "/").RepairFile("file")
	require.NoError(t, err)
	require.Equal(t, 1, pageCount)
}

// No change to a parity file may alter an intact file.
func FuzzDamagedParity(f *testing.F) {
	f.Add(uint16(3), []byte{1})
	f.Add(uint16(headerSize), []byte{1, 2, 3, 4, 5, 6, 7, 8, 9})
	f.Fuzz(func(t *testing.T, offset uint16, replacement []byte) {
		disk, expected := createProtectedFile(t, 10_000)
		require.NoError(t, faultfs.RewriteFile(disk, "/file"+Suffix, func(data []byte) []byte {
			copy(data[int(offset)%len(data):], replacement)
			return data
		}))
		if _, err := NewDirectory(disk, "/").RepairFile("file"); err != nil {
			require.ErrorIs(t, err, datadir.ErrCorrupt)
		}
		require.Equal(t, expected, readFile(t, disk, "/file"))
	})
}

func BenchmarkEncodeFile(b *testing.B) {
	const size = 8 << 20
	disk, _ := createProtectedFile(b, size)
	file, err := disk.Open("/file")
	require.NoError(b, err)
	b.SetBytes(size)
	for b.Loop() {
		require.NoError(b, encodeFile(io.Discard, file, size))
	}
}

func TestUnreadableLastBlockIsRewritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	disk, expected := faultfs.NewPageCacheFS(vfs.Default, path), slices.Repeat([]byte{1}, pageSize+100)
	writeFile(t, disk, path, expected)
	directory := NewDirectory(disk, filepath.Dir(path))
	require.NoError(t, directory.ProtectFile("file"))
	disk.BreakBlock(pageSize)
	_, err := directory.RepairFile("file")
	require.NoError(t, err)
	require.Equal(t, expected, readFile(t, disk, path))
	require.True(t, disk.IsDurable())
}

// Parity of the zeros that stand for an unreadable page would make the next repair overwrite that page.
func TestTransientReadErrorChangesNoByte(t *testing.T) {
	for firstFailure := range 12 {
		disk, expected := createProtectedFile(t, pageSize+100)
		expected = append(expected, "appended"...)
		writeFile(t, disk, "/file", expected)
		readCount := 0
		failing := NewDirectory(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileReadAt || operation.Path != "/file" {
				return nil
			}
			if readCount++; readCount > firstFailure {
				return syscall.EIO
			}
			return nil
		})), "/")
		require.NoError(t, failing.ProtectFile("file"))
		_, err := failing.RepairFile("file")
		require.NoError(t, err)
		_, err = NewDirectory(disk, "/").RepairFile("file")
		require.NoError(t, err)
		require.True(t, slices.Equal(expected, readFile(t, disk, "/file")), "reads fail after %d", firstFailure)
	}
}

// A file of one page, such as a manifest, has only one parity page.
func TestFlippedBitsInAPageAndInItsOnlyParityPageAreRepaired(t *testing.T) {
	for _, bitIndex := range []int{0, 7, 4003, 8*pageSize - 1} {
		disk, expected := createProtectedFile(t, 1000)
		expectedParity := readFile(t, disk, "/file"+Suffix)
		damagedParity := slices.Clone(expectedParity)
		damagedParity[len(damagedParity)-pageSize+bitIndex/8] ^= 1 << (bitIndex % 8)
		writeFile(t, disk, "/file"+Suffix, damagedParity)
		require.NoError(t, faultfs.FlipBit(disk, "/file", 500))
		_, err := NewDirectory(disk, "/").RepairFile("file")
		require.NoError(t, err, "bit %d", bitIndex)
		require.Equal(t, expected, readFile(t, disk, "/file"))
		require.Equal(t, expectedParity, readFile(t, disk, "/file"+Suffix))
	}
}

func TestMiscorrectedParityPageChangesNoByte(t *testing.T) {
	disk, _ := createProtectedFile(t, pageSize)
	require.NoError(t, faultfs.RewriteFile(disk, "/file"+Suffix, func(data []byte) []byte {
		// Adding the generator polynomial keeps the checksum, so only the flipped bit shows in it.
		subtle.XORBytes(data[100:], data[100:], binary.LittleEndian.AppendUint64(nil, crc32.Castagnoli<<1|1))
		data[200] ^= 1
		return data
	}))
	require.NoError(t, faultfs.FlipBit(disk, "/file", 500))
	expected := readFile(t, disk, "/file")
	_, err := NewDirectory(disk, "/").RepairFile("file")
	require.ErrorIs(t, err, datadir.ErrCorrupt)
	require.ErrorContains(t, err, "rebuilt page")
	require.Equal(t, expected, readFile(t, disk, "/file"))
}
