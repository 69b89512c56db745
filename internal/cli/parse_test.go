package cli

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var firstTrader, secondTrader = network.Identity{0xab}, network.Identity{0xcd}

func expandTraders(text string) string {
	return strings.NewReplacer("$1", firstTrader.String(), "$2", secondTrader.String(), "$UPPER", strings.ToUpper(firstTrader.String())).Replace(text)
}

func TestParseTraderList(t *testing.T) {
	expected := []client.Trader{{Identity: firstTrader, BidsPerSecond: 50}, {Identity: secondTrader, BidsPerSecond: 7}}
	for _, text := range []string{
		"$1 50\n$2",
		"Identity Bids per second # desk A\n$1 50\n$2",
		"identity\n$1 50\n$2",
		"sep=;\r\n$1;50\r\n$2;",
		"\ufeff\"SEP=|\"\nName, legal|identity|rate\nAcme, Inc.|$1|50\n|$2|",
		"Identity list, desk A;;\nExported 2027-01-08;;\n;;\n\"Name, legal\";Identity;Rate\nAcme;$1;50.0\n;$2;",
		"Trader identity list\n\nidentity rate\n$1 50\n$2",
		"Name,Bids per second,Identity,Desk\r\n\"Acme, Inc.\",50,$1,4\r\n,,,\r\n# left\r\n\"Two\nlines\",,$2,9\r\n",
		"desk\tidentity\trate\n\t$1\t50\n7\t$2",
		"\ufeffIdentity,Rate\r\n$UPPER,50\r\n\r\n$2,\r\n,\r\n",
		"# desk A\r\"$1\";\"50\"\r\t$2 # default rate\r$1\t50",
	} {
		if traders, err := parseTraderList(expandTraders(text), 7); err != nil || !slices.Equal(traders, expected) {
			t.Errorf("%q: traders are %v, %v", text, traders, err)
		}
	}
	for text, cause := range map[string]string{
		"$1 50\n$1 60":                          "line 2: trader",
		"$1,\"1,000\"":                          "line 1: rate",
		"$1 0":                                  "line 1: a rate of 0 is ambiguous",
		"Traders\n$1":                           `line 1: identity is "Traders"`,
		"$1\nidentity\n$2":                      `line 2: identity is "identity"`,
		"Title\nidentity,rate\n1.2E+63,5\n$1,5": `line 3: identity is "1.2E+63"`,
		"name identity\nAcme $1":                "line 1: separate the columns",
		"$1,#N/A":                               "line 1: rate",
		"name,identity\nAcme,":                  "line 2: identity",
		"identity,rate,desk\n$1,1,000,A":        "line 2 has 4 columns",
		"name,identity,max rate\nAcme,$1,5":     "may be the rate",
		"identity,rate,rate\n$1,5,6":            "2 rates",
		"name,identity,maxRate\nAcme,$1,5":      "may be the rate",
		"name,identity,MAXRATE\nAcme,$1,5":      "may be the rate",
		"name,identity,orderLimit\nAcme,$1,5":   "may be the rate",
		"identity,account\n$1,50":               "may be the rate",
		"identity account\n$1 4711":             `line 2: column "account" may be the rate`,
		"identity rate_per_minute\n$1 4711":     "may be the rate",
		"identity desk rate\n$1 7":              "may be the rate",
		"#REF!,5":                               "line 1: identity",
		"$1 1.000":                              "line 1: rate",
		"$1 4294967296":                         "line 1: rate",
		"$1 $2":                                 "line 1: rate",
		"\n\nabcd":                              "line 3: identity",
		"\xff\xfea\x00\n":                       "not UTF-8",
	} {
		if _, err := parseTraderList(expandTraders(text), 7); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: error is %v, expected %q", text, err, cause)
		}
	}
}

// An accepted list parses to the same traders after "trader list" has printed it.
func FuzzParseTraderList(f *testing.F) {
	f.Add(expandTraders("identity;rate\n$1;5\n# comment\n$2"))
	f.Fuzz(func(t *testing.T, text string) {
		traders, err := parseTraderList(text, 3)
		if err != nil {
			return
		}
		var printed strings.Builder
		for _, trader := range traders {
			fmt.Fprintln(&printed, formatTrader(trader))
		}
		if again, err := parseTraderList(printed.String(), 0); err != nil || !slices.Equal(again, traders) {
			t.Fatalf("%q: second parse gives %v, %v", text, again, err)
		}
	})
}

func TestParseTimeKeepsTheZone(t *testing.T) {
	expected := time.Date(2030, 1, 31, 14, 0, 0, 0, time.UTC)
	for _, text := range []string{"2030-01-31T14:00:00Z", "2030-01-31t14:00:00z", " 2030-01-31 15:00:00+01:00 ", "2030-01-31T14:00:00.000Z"} {
		if instant, err := parseTime(text); err != nil || !instant.Equal(expected) {
			t.Errorf("%q: time is %v, %v", text, instant, err)
		}
	}
}

// An accepted number is read as the decimal digits that were typed.
func FuzzParseRoundSelector(f *testing.F) {
	for _, seed := range []string{"7", "+010", "++1", "-1", "0x10", "1_0", "LATEST", "2030-01-31T14:00:00Z", "18446744073709551616"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		selector, err := parseRoundSelector(text)
		if err != nil || selector.latest || selector.instant != nil {
			return
		}
		digits, relative := strings.CutPrefix(strings.TrimSpace(text), "+")
		if relative != selector.relative || strings.TrimLeft(digits, "0") != strings.TrimLeft(fmt.Sprint(selector.number), "0") {
			t.Fatalf("%q was read as %+v", text, selector)
		}
	})
}
