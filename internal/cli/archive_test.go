package cli_test

import (
	"bytes"
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"filippo.io/age"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/archive"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var weedPath = flag.String("weed", "", "absolute path of SeaweedFS's program, for the test of an archive in S3")

// checkArchive runs an archive through a crash, and removes one of its objects at the end.
func checkArchive(t *testing.T, c *serviceCluster, location string, removeObject func(name string)) {
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.Join("archive.age"), []byte(identity.String()), 0o600))
	store := " --store " + location
	run := "archive run --key service.key --json --file-duration 600ms --recipient " + identity.Recipient().String() + store
	connection, _ := devnettest.Connect(t, c.Cluster)
	var rounds []network.Round
	submitBid := func(payload string) {
		receipt, err := devnettest.SubmitBid(devnettest.NewContext(t), connection, c.TraderKey, []byte(payload))
		require.NoError(t, err)
		rounds = append(rounds, receipt.Round)
		c.requireOutput(fmt.Sprint("round get ", receipt.Round, " --timeout 1m"))
	}
	submitBid("=1+1")
	first := c.startProcess(run)
	first.listNumbers("last_round", 1)
	second := c.startProcess(run)
	second.waitForNote("standing by")
	submitBid(strings.Repeat("large", 3000))
	first.killProcess()
	submitBid("0123")
	wait.Until(t, wait.NewCheck("the last bid's file", func() bool {
		stored := second.listNumbers("last_round", 1)
		return stored[len(stored)-1] >= int(rounds[2])
	}))
	require.NoError(t, second.Process.Signal(syscall.SIGTERM))
	require.NoError(t, second.Wait(), second.readOutput("stderr"))
	last := c.requireOutput(run + " --count 2")
	require.Equal(t, readNumber(t, last, "last_round")+1, readNumber(t, c.requireOutput("consumer list --key service.key --json --timeout 1m"), "next_round"))
	c.requireFailure(run+"-other", "the store is empty, but consumer archive exists")
	var expected []byte
	for _, round := range rounds {
		opened := c.requireOutput(fmt.Sprint("round open --key service.key --json ", round))
		require.Contains(t, string(opened), `"received_at"`)
		expected = fmt.Appendf(expected, `%s,"round":%d}`+"\n", bytes.TrimSuffix(opened, []byte("}\n")), round)
	}
	for _, member := range c.GetNodes(network.RoleGateway, network.RoleRegistry, network.RoleKeyper) {
		member.Kill()
	}

	reader := store + " --identity archive.age"
	require.Equal(t, 3, readNumber(t, c.requireOutput(fmt.Sprint("archive verify --json --through ", rounds[2], reader)), "bid_count"))
	c.requireOutput("archive verify --files-only" + store)
	c.requireFailure("archive verify"+store, "give --identity")
	c.requireFailure("archive verify --through 2999-01-01"+reader, "the archive lacks round")
	query := fmt.Sprint("archive query --trader ", network.GetIdentity(c.TraderKey), reader)
	require.Equal(t, string(expected), string(c.requireOutput(query+" --json")))
	formatTime := func(round network.Round) string {
		return c.Genesis.GetTriggerTime(round).UTC().Format("2006-01-02T15:04:05.000Z")
	}
	rows, err := csv.NewReader(bytes.NewReader(c.requireOutput(query + " --csv --from " + formatTime(rounds[0]) + " --to " + formatTime(rounds[1])))).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 2)
	require.Equal(t, []string{"payload", `"=1+1"`}, []string{rows[0][6], rows[1][6]})
	c.requireOutput(fmt.Sprint("archive export -o round.jsonl ", rounds[2], reader))
	require.Contains(t, string(c.requireOutput("round audit round.jsonl")), `"0123"`)

	opened, err := archive.OpenStore(location)
	require.NoError(t, err)
	require.ErrorIs(t, opened.Create(t.Context(), archive.File{}.GetName(), []byte("other")), fs.ErrExist)
	removeObject(archive.File{Sequence: 1}.GetName())
	c.requireFailure("archive verify"+reader, "has a gap")
	removeObject(archive.File{Sequence: uint64(readNumber(t, last, "sequence"))}.GetName())
	c.requireFailure("archive verify"+reader, "was truncated")
}

func TestArchiveInADirectory(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "archive")
	checkArchive(t, startServiceCluster(t, 0), "file://"+directory, func(name string) { require.NoError(t, os.Remove(filepath.Join(directory, name))) })
}

func TestArchiveInS3(t *testing.T) {
	if *weedPath == "" {
		t.Skip(`"make test-s3" runs this test`)
	}
	const accessKey, secretKey, bucket = "archiver", "test-secret", "records"
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	address := startSeaweedFS(t)
	admin, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1})
	require.NoError(t, err)
	c := startServiceCluster(t, 0)
	wait.Until(t, func() error {
		bucketErr := admin.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{})
		if _, err := admin.PutObject(t.Context(), bucket, "unrelated", strings.NewReader("1"), 1, minio.PutObjectOptions{}); err != nil {
			return errors.Join(bucketErr, err)
		}
		return nil
	})
	parameters := "?endpoint=http://" + address + "&region=us-east-1"
	c.requireFailure("archive verify --store s3://missing/prefix"+parameters, "bucket does not exist")
	c.environment = []string{"AWS_SECRET_ACCESS_KEY=wrong"}
	c.requireFailure("archive run --key service.key --store s3://records/market"+parameters, "signature")
	c.environment = []string{"AWS_REGION=us-east-1"}
	t.Setenv("AWS_ENDPOINT_URL", "http://"+address)
	checkArchive(t, c, "s3://records/market", func(name string) {
		require.NoError(t, admin.RemoveObject(t.Context(), bucket, "market/"+name, minio.RemoveObjectOptions{}))
	})
}

// startSeaweedFS returns the S3 address of a server that listens only on loopback, and takes its account from the environment.
func startSeaweedFS(t *testing.T) (address string) {
	directory := t.TempDir()
	arguments := []string{
		"server", "-dir=" + directory, "-ip=127.0.0.1", "-s3", "-s3.port.iceberg=0", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=32",
		"-s3.localSocket=" + filepath.Join(directory, "s3"), "-filer.localSocket=" + filepath.Join(directory, "filer"),
	}
	// A devnet that never starts reserves the ports.
	reserved := devnettest.Open(t, devnet.Options{KeyperCount: 2, RegistryCount: 1, GatewayCount: 1}).GetNodes()
	getPort := func(address string) string { return strings.TrimPrefix(address, "127.0.0.1:") }
	for index, service := range []string{"master", "volume", "filer", "s3"} {
		address = reserved[index].Config.PublicListen
		arguments = append(arguments, "-"+service+".port="+getPort(address), "-"+service+".port.grpc="+getPort(reserved[index].Config.PeerListen))
	}
	var log bytes.Buffer
	server := exec.CommandContext(t.Context(), *weedPath, arguments...)
	server.Dir, server.Stderr = directory, &log
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		if _ = server.Wait(); t.Failed() { // The context has killed it.
			t.Log(log.String()[max(0, log.Len()-4000):])
		}
	})
	return address
}

func TestArchiveHasEachAuctionOnce(t *testing.T) {
	t.Parallel()
	c, ctx := startServiceCluster(t, 0), devnettest.NewContext(t)
	connection, exchange := devnettest.Connect(t, c.Cluster)
	require.NoError(t, exchange.PrepareAuctions(ctx))
	closingRound, err := connection.FindRoundAfter(ctx, 110)
	require.NoError(t, err)
	for _, name := range []string{"bridge", "withdrawn", "distant"} {
		options := client.AuctionOptions{ClosingRound: closingRound, LatestRound: closingRound + 5000, IsCancellable: true}
		if name != "bridge" {
			options.ClosingRound += 5000
		}
		created, err := exchange.CreateAuction(ctx, name, options)
		require.NoError(t, err)
		sealed, err := created.Seal(ctx, c.TraderKey, []byte("for "+name))
		require.NoError(t, err)
		_, err = connection.Submit(ctx, sealed)
		require.NoError(t, err)
	}
	store := " --store file://" + t.TempDir()
	run := "archive run --key service.key --json" + store
	// Each run resumes with the auctions that the last file has left pending.
	next := readNumber(t, c.requireOutput(run+" --count 1"), "last_round") + 1
	_, err = exchange.CancelAuction(ctx, "withdrawn")
	require.NoError(t, err)
	require.Equal(t, 1, readNumber(t, c.requireOutput(fmt.Sprint(run, " --count ", int(closingRound)-next)), "auction_count"))
	require.Equal(t, 1, readNumber(t, c.requireOutput(run+" --count 1"), "auction_count"))
	require.Equal(t, 0, readNumber(t, c.requireOutput(run+" --count 1"), "auction_count"))

	require.Contains(t, string(c.requireOutput("archive verify"+store)), "4 files with 1 bids and 2 auctions")
	query := fmt.Sprint("archive query --json --trader ", network.GetIdentity(c.TraderKey), store)
	opened := bytes.TrimSuffix(c.requireOutput("auction open bridge --key service.key --json"), []byte("}\n"))
	require.Equal(t, fmt.Sprintf(`%s,"round":%d,"auction":"bridge"}`+"\n", opened, closingRound), string(c.requireOutput(query)))
	require.Empty(t, c.requireOutput(fmt.Sprint(query, " --to ", closingRound)))
	c.requireOutput("archive export --auction bridge -o bridge.jsonl" + store)
	require.Contains(t, string(c.requireOutput("auction audit bridge.jsonl")), `"for bridge"`)
	c.requireOutput("archive export --auction withdrawn -o withdrawn.json" + store)
	require.Contains(t, string(c.requireOutput("verify withdrawn.json")), "cancelled")
	c.requireFailure("archive export --auction distant"+store, "is not archived")
}

func TestArchiveStartsAfterItsFirstRunHasFailed(t *testing.T) {
	t.Parallel()
	c := startServiceCluster(t, 0)
	// A dangling link is an empty store in which every write fails.
	require.NoError(t, os.Symlink("volume", c.Join("archive")))
	run := "archive run --key service.key --json --count 1 --store file://" + c.Join("archive")
	c.requireFailure(run, "mkdir")
	registered := readNumber(t, c.requireOutput("consumer list --key service.key --json --timeout 1m"), "next_round")
	require.NoError(t, os.Mkdir(c.Join("volume"), 0o700))
	require.Equal(t, registered, readNumber(t, c.requireOutput(run), "first_round"))
}

func TestStandbyArchiverWaitsThroughAnOutageOfTheStore(t *testing.T) {
	t.Parallel()
	c := startServiceCluster(t, 0)
	// Replacing a link is atomic. While it is its own target, every read fails.
	directory := t.TempDir()
	linkStore := func(target string) {
		require.NoError(t, errors.Join(os.Symlink(target, c.Join("link")), os.Rename(c.Join("link"), c.Join("archive"))))
	}
	linkStore(directory)
	run := "archive run --key service.key --json --file-duration 200ms --store file://" + c.Join("archive")
	holder := c.startProcess(run)
	holder.listNumbers("last_round", 1)
	standby := c.startProcess(run)
	standby.waitForNote("standing by")
	linkStore("archive")
	holder.killProcess()
	standby.waitForNote("symbolic links")
	require.Contains(t, standby.readOutput("stderr"), "retrying the store")
	linkStore(directory)
	standby.listNumbers("last_round", 1)
}
