package datadir

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

// Damage is one finding of a store's Verify function.
type Damage struct {
	// File is relative to the data directory.
	File string `json:"file"`
	// Detail names the record or the rounds, if known, and the cause.
	Detail string `json:"detail"`
}

func (d Damage) String() string { return d.File + ": " + d.Detail }

// NewDamage describes the error of reading the file name.
func NewDamage(name string, err error) Damage {
	if errors.Is(err, ErrNotFound) {
		return Damage{File: name, Detail: "the file is missing"}
	}
	return Damage{File: name, Detail: strings.TrimPrefix(err.Error(), fmt.Sprintf("read %s: ", name))}
}

// Verify checks both copies of the binding.
func Verify(d *Directory) ([]Damage, error) {
	damagedNames, err := d.checkBinding()
	var damage []Damage
	for _, name := range damagedNames {
		_, cause := d.readBinding(name)
		damage = append(damage, NewDamage(name, cause))
	}
	return damage, err
}

// storeFilePattern matches the names that the stores give their files. A node never reads others, such as .DS_Store or state.bak.
var storeFilePattern = regexp.MustCompile(`^([0-9a-z-]+(\.(share|index|0|1))?|traders-.*)$`)

// VerifyFiles checks a subdirectory whose store writes only with WriteFile and OverwriteFile.
func VerifyFiles(d *Directory, subdirectory string) ([]Damage, error) {
	names, err := d.ListFiles(subdirectory)
	if err != nil {
		return nil, err
	}
	var damage []Damage
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !storeFilePattern.MatchString(name) }) {
		name = path.Join(subdirectory, name)
		if _, err := d.ReadFile(name); IsLost(err) {
			damage = append(damage, NewDamage(name, err))
		} else if err != nil {
			return damage, err
		}
	}
	return damage, nil
}
