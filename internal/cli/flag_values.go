package cli

import (
	"errors"
	"fmt"
	"math/big"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tuvalo-exchange/tuvalo/internal/duration"
)

// durationValue also accepts days and weeks.
type durationValue struct{ pflag.Value }

func (v durationValue) Set(text string) error {
	value, err := duration.Parse(text)
	if err != nil {
		return err
	}
	return v.Value.Set(value.String())
}

// decimalValue reads 043 as 43. pflag alone would read it as octal.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	value, isValid := new(big.Int).SetString(text, 10)
	if !isValid {
		return errors.New("expected a whole number without separators")
	}
	if v.Value.Set(value.String()) != nil {
		return errors.New("the number is out of range")
	}
	return nil
}

// wrapFlagValues changes how command and its subcommands parse every duration and integer, so that no flag can be forgotten.
func wrapFlagValues(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "duration":
			flag.Value = durationValue{flag.Value}
			if flag.DefValue == "0s" {
				flag.DefValue = "0" // The help omits only this zero default of a type that pflag does not know.
			}
		case "int", "uint32", "uint64":
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		wrapFlagValues(subcommand)
	}
}

// refuseZeroFlags refuses an explicit zero, which the options would take for "use the default".
func refuseZeroFlags(command *cobra.Command, names ...string) error {
	for _, name := range names {
		if flag := command.Flags().Lookup(name); flag.Changed && strings.TrimSuffix(flag.Value.String(), "s") == "0" {
			return fmt.Errorf("--%s is %s, expected a positive value", name, flag.Value)
		}
	}
	return nil
}
