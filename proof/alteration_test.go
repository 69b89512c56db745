package proof

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// leafPattern matches a scalar JSON value, with its field name unless it is an element of a list.
var leafPattern = regexp.MustCompile(`("\w+":)?("[^"]*"|\d+|true|false)([,}\]\n])`)

func alterValue(value string) string {
	switch {
	case value == "true" || value == "false":
		return fmt.Sprint(value == "false")
	case value[0] != '"':
		return "1" + value
	case value[1] == '1':
		return `"2` + value[2:]
	}
	return `"1` + value[2:]
}

// listAlterations yields text with each value changed, each field preceded by a contradicting one, and each object extended.
func listAlterations(text string) iter.Seq2[string, string] {
	return func(yield func(description, altered string) bool) {
		for _, match := range leafPattern.FindAllStringSubmatchIndex(text, -1) {
			start, valueStart, valueEnd := match[0], match[4], match[5]
			name, value := text[start:valueStart], alterValue(text[valueStart:valueEnd])
			yield("changed "+text[max(start-40, 0):valueEnd], text[:valueStart]+value+text[valueEnd:])
			if name != "" {
				yield("repeated "+name, text[:start]+name+value+","+text[start:])
				yield("repeated in capitals "+name, text[:start]+name+value+","+strings.ToUpper(name)+text[valueStart:])
			}
		}
		for _, match := range regexp.MustCompile(`\{"`).FindAllStringIndex(text, -1) {
			for _, field := range []string{`"note":1,`, `"included":false,`, `"exchange_approval":"` + strings.Repeat("ab", 64) + `",`} {
				yield("added "+field+" to "+text[match[0]:][:20], text[:match[0]+1]+field+text[match[0]+1:])
			}
		}
	}
}

func TestEveryFieldOfSavedEvidenceIsChecked(t *testing.T) {
	a := newAuction(t, 3)
	a.ChangeRoster(4, a.Keypers, a.Registries, a.Gateways)
	receipt, inclusion := encodeJSON(a.signReceipt(a.bids[0])), a.proveFirstBid(a.bids, a.anchor)
	inclusion.BidHash = a.bids[0].ComputeHash()
	response := *inclusion
	response.Schedule = nil
	incomplete := a.proveFirstBid(a.bids[1:], nil)
	incomplete.BidHash, incomplete.LostAnchor, incomplete.Root.MayBeIncomplete = incomplete.Leaves[0].BidHash, a.anchor, true
	incomplete.Root.Sign(a.Gateways[0].Key, a.Chain.ID, 0)
	incomplete.Leaves = incomplete.Leaves[:1]
	for kind, text := range map[string]string{
		"receipt":            `{"trigger_time":"2026-01-01T00:00:06Z",` + receipt[1:],
		"submission":         `{"verdicts":[{"receipt":` + receipt + `}]}`,
		"lookup":             `{"receipt":` + receipt + `}`,
		"check":              a.saveCheck(a.bids, a.anchor, true),
		"unanchored check":   a.saveCheck(a.bids, nil, true),
		"inclusion":          `{"included":true,` + encodeJSON(inclusion)[1:],
		"inclusion response": `{"included":true,` + encodeJSON(response)[1:],
		"kept receipt":       `{"sealed":` + encodeJSON(HexBytes(a.bids[0].Bytes())) + "," + receipt[1:],
		"opened bid":         `{"status":"ok","payload":"70726963652030",` + encodeJSON(a.keepFirstBid())[1:],
		"lost anchor":        `{"included":true,` + encodeJSON(incomplete)[1:],
		"proof file":         a.saveProofFile(t, auditedRound),
		"export":             a.exportBids(t, a.bids, a.anchor),
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			// A verifier that knows the rosters must still check the file's copies.
			for _, chain := range []*network.Chain{a.Chain.Rewind(), a.Chain} {
				verifyText := func(text string) error {
					return VerifyEvidence(t.Context(), chain, bytes.NewBufferString(text), func(Finding) error { return nil })
				}
				if chain != a.Chain && errors.Is(verifyText(text), network.ErrUnknownRoster) {
					continue
				}
				require.NoError(t, verifyText(text))
				for description, altered := range listAlterations(text) {
					if AssumeSortedLeaves(verifyText(altered)) == nil {
						t.Errorf("accepted: %.110s", description)
					}
				}
			}
		})
	}
}
