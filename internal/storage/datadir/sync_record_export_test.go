package datadir

import (
	"encoding/json"
	"errors"
	"strings"
)

// CheckAllSyncRecords checks the intact records, whichever lock they name.
func (d *Directory) CheckAllSyncRecords() error {
	names, err := d.ListFiles(".")
	for _, name := range names {
		var record syncRecord
		if data, readErr := d.ReadFile(name); strings.HasPrefix(name, syncRecordPrefix) && readErr == nil {
			err = errors.Join(err, json.Unmarshal(data, &record))
		}
		for name, end := range record.Ends {
			err = errors.Join(err, d.checkSyncedEnd(name, end))
		}
	}
	return err
}
