package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/duration"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// DefaultAdminListen is the admin listener's address when the file names none.
const DefaultAdminListen = "127.0.0.1:7402"

// Config is a node's configuration file. Relative paths are resolved against
// the file's directory.
type Config struct {
	NetworkFile   string `toml:"network_file"`
	KeyDirectory  string `toml:"key_directory"`
	DataDirectory string `toml:"data_directory"`
	// RosterFile, from "tuvalo committee export", lets an empty node find peers when no member of the genesis is left.
	RosterFile string `toml:"roster_file,omitempty"`

	PeerListen   string `toml:"peer_listen"`
	PublicListen string `toml:"public_listen"`
	AdminListen  string `toml:"admin_listen"`
	// The certificate serves the public listener, and the admin listener if that is not on loopback.
	TLSCertificateFile string `toml:"tls_certificate_file,omitempty"`
	TLSKeyFile         string `toml:"tls_key_file,omitempty"`

	LogLevel slog.Level `toml:"log_level"`

	Keyper   KeyperConfig   `toml:"keyper,omitempty"`
	Registry RegistryConfig `toml:"registry,omitempty"`
	Gateway  GatewayConfig  `toml:"gateway,omitempty"`

	// Bootstrap is the --bootstrap flag of a registry node or gateway.
	Bootstrap bool `toml:"-"`
}

// KeyperConfig is the [keyper] section.
type KeyperConfig struct {
	// TakeOverAuctions is a roster version. It approves that the keypers of that roster continue the auction log without an earlier
	// committee that has lost its keys. The auctions whose keys only such a committee has then never open. 0 approves nothing.
	TakeOverAuctions uint64 `toml:"take_over_auctions,omitempty"`
}

// RegistryConfig is the [registry] section. A zero value selects the default.
type RegistryConfig struct {
	// EpochsAhead is the number of epoch durations that are scheduled beyond the due round. The voters' lowest value applies.
	EpochsAhead uint64 `toml:"epochs_ahead,omitempty"`
	// StartWithoutKeypers lets gateways start although the keypers cannot say whether this node's disk is an old copy.
	// It is for reading the history of a network that has lost its keypers, because a restore then goes undetected.
	StartWithoutKeypers bool `toml:"start_without_keypers,omitempty"`
}

// Duration is a time.Duration that is written like "1h30m" or "30d" in TOML.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It refuses negative durations.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = duration.Parse(string(text)); err == nil && d.Duration < 0 {
		return fmt.Errorf("duration %q is negative", text)
	}
	return err
}

// GatewayConfig is the [gateway] section. A zero value selects the default.
type GatewayConfig struct {
	// BidRetention is how long a round's bids are kept after it has opened, without the time in which no round opens.
	// The longest value of the market's gateways applies, also that of one which is down or does not vote.
	BidRetention Duration `toml:"bid_retention,omitempty"`
	// TraderBidsPerSecond limits a trader that was enrolled without a rate of its own.
	TraderBidsPerSecond uint32 `toml:"trader_bids_per_second,omitempty"`
	// ServeDrand serves the round keys to tlock and drand clients. It is off because those clients also encrypt to
	// rounds outside a chain's epoch, which never open. Turn it on if your users ask for the chain of each round.
	// See journal/drand-chain-index.md.
	ServeDrand bool `toml:"serve_drand,omitempty"`
}

// LoadConfig reads and validates a configuration file.
func LoadConfig(path string) (Config, error) {
	config := Config{AdminListen: DefaultAdminListen}
	if err := LoadTOML(path, &config); err != nil {
		return Config{}, fmt.Errorf("config file %s: %w", path, err)
	}
	for _, field := range []*string{&config.NetworkFile, &config.KeyDirectory, &config.DataDirectory, &config.RosterFile, &config.TLSCertificateFile, &config.TLSKeyFile} {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(filepath.Dir(path), *field)
		}
	}
	if err := cmp.Or(config.Validate(), refuseZeroSettings(path)); err != nil {
		return Config{}, fmt.Errorf("config file %s: %w", path, err)
	}
	return config, nil
}

// refuseZeroSettings refuses an explicit zero, which would select the default although its author
// meant none or no limit. The file is decoded over other values, so a zero can only come from it.
func refuseZeroSettings(path string) error {
	config := Config{Registry: RegistryConfig{EpochsAhead: 1}, Gateway: GatewayConfig{BidRetention: Duration{1}, TraderBidsPerSecond: 1}}
	if err := LoadTOML(path, &config); err != nil {
		return err
	}
	for key, isZero := range map[string]bool{
		"registry.epochs_ahead":          config.Registry.EpochsAhead == 0,
		"gateway.bid_retention":          config.Gateway.BidRetention.Duration == 0,
		"gateway.trader_bids_per_second": config.Gateway.TraderBidsPerSecond == 0,
	} {
		if isZero {
			return fmt.Errorf("%s is 0, expected a positive value; remove the line to use the default", key)
		}
	}
	return nil
}

// LoadTOML decodes a file into value. It refuses unknown keys, and its errors name the line.
func LoadTOML(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff")))).DisallowUnknownFields().Decode(value)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		return fmt.Errorf("line %d: %w (expected UTF-8 TOML)", line, err)
	}
	return err
}

// Validate checks that required keys are set and that plain HTTP stays on loopback.
func (c *Config) Validate() error {
	var listeners listenerSet
	for _, field := range []struct{ key, value string }{
		{"network_file", c.NetworkFile}, {"key_directory", c.KeyDirectory}, {"data_directory", c.DataDirectory},
		{"peer_listen", c.PeerListen}, {"public_listen", c.PublicListen}, {"admin_listen", c.AdminListen},
	} {
		if field.value == "" {
			return fmt.Errorf("%s is missing", field.key)
		}
		if !strings.HasSuffix(field.key, "_listen") {
			continue
		}
		if err := listeners.add(field.key, field.value); err != nil {
			return fmt.Errorf("%s: %w", field.key, err)
		}
		if field.key != "peer_listen" && c.TLSCertificateFile == "" && !isLoopbackAddress(field.value) {
			return fmt.Errorf("%s %q is not a loopback address, so tls_certificate_file and tls_key_file are required", field.key, field.value)
		}
	}
	if (c.TLSCertificateFile == "") != (c.TLSKeyFile == "") {
		return errors.New("tls_certificate_file and tls_key_file must be set together")
	}
	return nil
}

// listenerSet holds the addresses that a node will bind.
type listenerSet []listenAddress

type listenAddress struct {
	key, host string
	port      int
}

// add fails for an address that no machine can bind beside the earlier ones.
func (s *listenerSet) add(key, address string) error {
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	port, err := net.DefaultResolver.LookupPort(context.Background(), "tcp", service)
	if err != nil {
		return err
	}
	if net.ParseIP(host).IsUnspecified() {
		host = ""
	}
	for _, other := range *s {
		if port != 0 && port == other.port && (host == other.host || host == "" || other.host == "") {
			return fmt.Errorf("%s already uses port %d", other.key, port)
		}
	}
	*s = append(*s, listenAddress{key, host, port})
	return nil
}

func isLoopbackAddress(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && network.IsLoopbackHost(host)
}
