package main

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// An event is one line of the record. Its times are Unix seconds.
type event = map[string]any

func getTime() float64 { return float64(time.Now().UnixMicro()) / 1e6 }

func writeEvent(kind string, start float64, fields event, err error) {
	fields["kind"], fields["start"] = kind, start
	if _, found := fields["end"]; !found {
		fields["end"] = getTime()
	}
	if err != nil {
		fields["code"], fields["error"] = connect.CodeOf(err).String(), fmt.Sprintf("%.300s", err.Error())
		fields["from_server"] = connect.IsWireError(err)
	}
	line, err := json.Marshal(fields)
	exitOnError(err)
	outputMutex.Lock()
	defer outputMutex.Unlock()
	_, err = output.Write(append(line, '\n'))
	exitOnError(err)
}

func abbreviate(data []byte) string { return hex.EncodeToString(data[:min(len(data), 8)]) }

func digestParts(parts ...[]byte) string {
	hasher := sha256.New()
	for _, part := range parts {
		hasher.Write(part)
	}
	return abbreviate(hasher.Sum(nil))
}

func exitOnError(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "recorder:", err)
		os.Exit(2)
	}
}

func describeOutcome(err error) string {
	if refusal, isRefusal := errors.AsType[*client.RefusalError](err); isRefusal {
		return "refused:" + refusal.GetReasonName()
	} else if _, isUnknown := errors.AsType[*client.UnknownOutcomeError](err); isUnknown {
		return "unknown"
	} else if errors.Is(err, client.ErrNotSent) {
		return "not_sent"
	} else if err != nil {
		return "other"
	}
	return "ACK"
}

func describeTime(receipt *proof.Receipt) map[string]int64 {
	if receipt == nil {
		return nil
	}
	return map[string]int64{abbreviate(receipt.BidHash[:]): int64(receipt.ReceivedAt)}
}

// describePayload returns a session's label, which precedes the first space, or else the payload's digest.
func describePayload(payload []byte) string {
	if label, _, _ := strings.Cut(string(payload), " "); strings.HasPrefix(label, "session/") {
		return label
	}
	return digestParts(payload)
}

func describeRelease(release *pb.Release) string {
	return fmt.Sprint(release.GetEpoch(), ":", digestParts(release.GetKey(), release.GetSignature()))
}

func describeStatus(status pb.RoundAnchorStatus) string {
	return strings.ToLower(strings.TrimPrefix(status.String(), "ROUND_ANCHOR_STATUS_"))
}
