package proof

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Evidence is saved in three forms of JSON. This file converts the other two to the first.
//
//	                  keys        bytes        64-bit integers
//	Go and the CLI    snake_case  hexadecimal  numbers
//	TypeScript        camelCase   hexadecimal  numbers
//	HTTP API          camelCase   base64       strings, and absent if 0

var (
	capitalPattern = regexp.MustCompile(`[A-Z]`)
	// Every byte string has more than 20 characters in either encoding.
	integerPattern = regexp.MustCompile(`^(0|[1-9][0-9]{0,19})$`)
	textFields     = []string{"name", "peer_address", "url", "trigger_time", "received_at", "payload", "status", "anchor_status", "error", "reason", "client_id", "action", "signers"}
)

// parseObject returns the object in the valid JSON data, in the Go form.
func parseObject(data []byte) (map[string]any, error) {
	var object map[string]any
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	if decoder.Decode(&object) != nil {
		return nil, errors.New("expected a JSON object")
	}
	return normalizeObject(object)
}

func normalizeObject(object map[string]any) (normalized map[string]any, err error) {
	normalized = make(map[string]any, len(object))
	for key, value := range object {
		key = strings.ToLower(capitalPattern.ReplaceAllString(key, "_$0"))
		if _, isRepeated := normalized[key]; isRepeated {
			return nil, fmt.Errorf("field %.64q occurs in two spellings", key)
		}
		if normalized[key], err = normalizeValue(key, value); err != nil {
			return nil, err
		}
	}
	return normalized, nil
}

func normalizeValue(key string, value any) (_ any, err error) {
	switch value := value.(type) {
	case map[string]any:
		return normalizeObject(value)
	case []any:
		for index := 0; index < len(value) && err == nil; index++ {
			value[index], err = normalizeValue(key, value[index])
		}
	case string:
		if !slices.Contains(textFields, key) {
			return normalizeString(value), nil
		}
	}
	return value, err
}

func normalizeString(text string) any {
	if integerPattern.MatchString(text) {
		return json.Number(text)
	}
	if _, err := hex.DecodeString(text); err == nil {
		return text
	}
	if data, err := base64.StdEncoding.DecodeString(text); err == nil {
		return hex.EncodeToString(data)
	}
	return text
}

// decodeObject fills target from a result of parseObject, and refuses unknown fields.
func decodeObject(object map[string]any, target any) error {
	data, err := json.Marshal(object)
	if err != nil {
		return err
	}
	return network.DecodeJSON(data, target)
}

// ParseReceipt reads a receipt as the CLI, either SDK or the HTTP API gives it: alone, or within the result of a
// submission, a lookup or "bid check". It verifies nothing. Unlike Receipt.Verify, VerifyEvidence also checks what surrounds the receipt.
func ParseReceipt(data []byte) (*Receipt, error) {
	var receipts []*Receipt
	err := ReadSavedBids(bytes.NewReader(data), func(saved *SavedBid) error {
		if receipt := saved.GetReceipt(); receipt != nil {
			receipts = append(receipts, receipt)
		}
		return nil
	})
	if err != nil {
		return nil, err
	} else if len(receipts) != 1 {
		return nil, fmt.Errorf("found %d receipts, expected 1", len(receipts))
	}
	return receipts[0], nil
}
