// Package duration parses every duration that a user types: in a flag, an argument or a file.
package duration

import (
	"fmt"
	"time"

	"github.com/xhit/go-str2duration/v2"
)

// Parse accepts what time.ParseDuration does, and also days of 24 hours and weeks of 7 days.
func Parse(text string) (time.Duration, error) {
	value, err := str2duration.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf(`%.40q is not a duration such as "200ms", "1h30m" or "30d" (the units are ms, s, m, h, d and w)`, text)
	}
	return value, nil
}
