package framelog

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// Sizes maps the name of a file to the end of its last commit.
type Sizes map[string]int

// GetSizes returns those of all files. No commit may be in progress.
func (l *Log) GetSizes() Sizes {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sizes := Sizes{}
	for _, file := range l.files {
		sizes[file.name] = file.size
	}
	return sizes
}

// GetLatestSize returns the file and the end of the latest commit, which must exist.
func (l *Log) GetLatestSize() (name string, size int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.current.name, l.current.size
}

// VerifySizes returns the files of stopped logs that are absent, or whose valid commits end before their entry in sizes.
func VerifySizes(directory *datadir.Directory, sizes Sizes) (damage []datadir.Damage, _ error) {
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		scan, err := readFile(directory, name)
		if err != nil {
			return nil, err
		}
		end := 0
		if len(scan.frames) > 0 {
			end = scan.frames[len(scan.frames)-1].getEnd()
		}
		if damage = append(damage, scan.damage...); end < sizes[name] {
			damage = append(damage, datadir.Damage{File: name, Detail: fmt.Sprintf("the valid commits end at byte %d, expected at least %d", end, sizes[name])})
		}
	}
	return damage, nil
}
