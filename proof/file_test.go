package proof

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func newProof(n *networktest.Network, round network.Round) *Proof {
	epoch := n.GetEpoch(n.GetEntry(round).Assignment.Epoch)
	release := epoch.ComputeRelease(round)
	return &Proof{Release: release, Attestations: epoch.Attest(release, epoch.Verified.Roster.Threshold)}
}

// writeFile returns the file for rounds 2 to last. The committee changes with epoch 2.
func writeFile(t testing.TB, epochRounds uint64, last network.Round) (*networktest.Network, []byte) {
	t.Helper()
	n := networktest.New(t, networktest.Options{EpochRounds: epochRounds})
	n.GetEpoch(1)
	n.ChangeRoster(3, append([]networktest.Node{n.NewNode(network.RoleKeyper, 9)}, n.Keypers[1:]...), n.Registries, n.Gateways)
	var proofs []*Proof
	for round := network.Round(2); round <= last; round++ {
		proofs = append(proofs, newProof(n, round))
	}
	return n, writeProofs(t, n, proofs)
}

func writeProofs(t testing.TB, n *networktest.Network, proofs []*Proof) []byte {
	t.Helper()
	var output bytes.Buffer
	writer, err := NewWriter(&output, n.Chain.ID, proofs[0].Release.Round, proofs[len(proofs)-1].Release.Round)
	for i := 0; i < len(proofs) && err == nil; i++ {
		err = writer.Add(n.Chain, n.GetEntry(proofs[i].Release.Round), proofs[i])
	}
	if err == nil {
		err = writer.Close()
	}
	if err != nil {
		t.Fatal(err)
	}
	if proofs[len(proofs)-1].Anchor == nil {
		// Version 1 differs only in its number, and must stay readable.
		return bytes.Replace(output.Bytes(), []byte(`"format_version":2`), []byte(`"format_version":1`), 1)
	}
	return output.Bytes()
}

func TestFileVerifiesAcrossEpochsAndRosters(t *testing.T) {
	n, data := writeFile(t, 20, 45)
	next := network.Round(2)
	rounds, err := VerifyFile(context.Background(), n.Genesis, bytes.NewReader(data), func(opening *Opening, progress Progress) error {
		expectedSigner := "keyper-0"
		if next > 20 {
			expectedSigner = "keyper-9"
		}
		if opening.Release != n.ComputeRelease(next) || opening.Signers[0] != expectedSigner || progress != (Progress{uint64(next - 1), 44}) ||
			!opening.OpenedAt.Equal(n.Genesis.GetTriggerTime(next).Add(11*time.Millisecond)) {
			t.Errorf("round %d: unexpected opening %+v at %+v", next, opening, progress)
		}
		next++
		return nil
	})
	if err != nil || rounds != (Range{2, 45}) || next != 46 {
		t.Fatalf("verified %v and visited up to round %d, expected 2 to 45 (error %v)", rounds, next-1, err)
	}
}

func verifyBytes(genesis *network.Genesis, data []byte) (openings []Opening, err error) {
	_, err = VerifyFile(context.Background(), genesis, bytes.NewReader(data), func(opening *Opening, _ Progress) error {
		openings = append(openings, *opening)
		return nil
	})
	return openings, err
}

func TestReformattedFileVerifies(t *testing.T) {
	n, data := writeFile(t, 2, 3)
	var document map[string]any
	if err := json.Unmarshal(data, &document); err != nil {
		t.Fatal(err)
	}
	indented, _ := json.MarshalIndent(document, "", "\t")
	header, records, _ := strings.Cut(string(data), `,"records":`)
	for name, text := range map[string]string{
		"sorted, indented, CRLF, byte order mark": "\ufeff" + strings.ReplaceAll(string(indented), "\n", "\r\n") + "\r\n\r\n",
		"records first": `{"records":` + strings.TrimSuffix(records, "}\n") + "," + header[1:] + "}",
	} {
		if openings, err := verifyBytes(n.Genesis, []byte(text)); err != nil || len(openings) != 2 {
			t.Errorf("%s: %d rounds, expected 2 (error %v)", name, len(openings), err)
		}
	}
}

func TestAnyChangedValueIsRefused(t *testing.T) {
	n, _ := writeFile(t, 2, 3)
	anchored := newProof(n, 3)
	anchored.Anchor = &Anchor{BidSet: ComputeBidSet(3, nil)}
	anchored.Anchor.Signatures = networktest.SignVotes(n.Registries, 3, anchored.Anchor.ComputeAnchorDigest(n.Chain.ID))
	data := writeProofs(t, n, []*Proof{newProof(n, 2), anchored})
	matches := regexp.MustCompile(`[0-9a-f]"?[,}\]]`).FindAllIndex(data, -1)
	for _, match := range matches {
		changed := bytes.Clone(data)
		changed[match[0]] = map[bool]byte{true: '2', false: '1'}[data[match[0]] == '1']
		if _, err := verifyBytes(n.Genesis, changed); err == nil {
			t.Errorf("accepted a change after %s", data[max(match[0]-90, 0):match[0]])
		}
	}
	if len(matches) < 100 {
		t.Errorf("changed %d values, expected at least 100", len(matches))
	}
}

func TestDamagedFilesAreRefused(t *testing.T) {
	n, data := writeFile(t, 3, 5)
	text, lines := string(data), strings.SplitAfter(string(data), "\n")
	for i := range len(lines) - 1 {
		for name, changed := range map[string][]string{"removed": slices.Delete(slices.Clone(lines), i, i+1), "truncated": lines[:i]} {
			if _, err := verifyBytes(n.Genesis, []byte(strings.Join(changed, ""))); err == nil {
				t.Errorf("accepted a file %s at line %d", name, i)
			}
		}
	}
	for cause, changed := range map[string]string{
		"after the document":        text + "{}",
		"unknown or repeated field": strings.Replace(text, `"records"`, `"last_round":5,"records"`, 1),
		"is missing":                strings.Replace(text, `"format_version":1,`, "", 1),
		"format_version is 3":       strings.Replace(text, `"format_version":1`, `"format_version":3`, 1),
		"exactly one":               strings.Replace(text, `{"epoch":`, `{"proof":{},"epoch":`, 1),
		"consecutive":               strings.Replace(text, lines[4], lines[4]+lines[4], 1),
		"holds 0 proofs":            lines[0] + "]}",
		"exceeds":                   lines[0] + `"` + strings.Repeat("a", 2*maxRecordSize),
	} {
		if _, err := verifyBytes(n.Genesis, []byte(changed)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error %v, expected %q", err, cause)
		}
	}
	if _, err := verifyBytes(networktest.New(t, networktest.Options{Seed: 1}).Genesis, data); err == nil || !strings.Contains(err.Error(), "network_id") {
		t.Errorf("another genesis: error %v", err)
	}
}

func TestVerifyFileStopsEarly(t *testing.T) {
	n, data := writeFile(t, 2, 9)
	ctx, cancel := context.WithCancel(context.Background())
	if _, err := VerifyFile(ctx, n.Genesis, bytes.NewReader(data), func(*Opening, Progress) error { return io.ErrClosedPipe }); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("error %v, expected that of visit", err)
	}
	cancel()
	if _, err := VerifyFile(ctx, n.Genesis, bytes.NewReader(data), func(*Opening, Progress) error { return nil }); !errors.Is(err, context.Canceled) {
		t.Errorf("error %v, expected context.Canceled", err)
	}
}

func TestWriterRefusesGaps(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	writer, err := NewWriter(io.Discard, n.Chain.ID, 1, 2)
	if err != nil || writer.Add(n.Chain, n.GetEntry(2), newProof(n, 2)) == nil || writer.Close() == nil {
		t.Errorf("expected a skipped round and an early Close to fail (error %v)", err)
	}
}

func FuzzVerifyFile(f *testing.F) {
	n, data := writeFile(f, 2, 3)
	releases := []network.Release{n.ComputeRelease(2), n.ComputeRelease(3)}
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		openings, _ := verifyBytes(n.Genesis, data)
		for _, opening := range openings {
			if !slices.Contains(releases, opening.Release) {
				t.Fatalf("verified the forged release %+v", opening.Release)
			}
		}
	})
}

// BenchmarkVerifyFile verifies 256 rounds at 43 of 64.
func BenchmarkVerifyFile(b *testing.B) {
	n := networktest.New(b, networktest.Options{Keypers: 64, EpochRounds: 3600})
	proofs := make([]*Proof, 256)
	var group sync.WaitGroup
	for i := range proofs {
		group.Go(func() { proofs[i] = newProof(n, network.Round(i+1)) })
	}
	group.Wait()
	data := writeProofs(b, n, proofs)
	for b.Loop() {
		if _, err := verifyBytes(n.Genesis, data); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(data)/len(proofs)), "bytes/round")
}
