package datadir

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// bindingNames are two copies of the binding, so that damage to one does not
// disable the ownership check.
var bindingNames = [2]string{"tuvalo.binding", "tuvalo.binding.copy"}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// RoleTrader binds the journal of a trader's session, whose NetworkID is its market's ID.
const RoleTrader network.Role = "trader"

// Binding names the node that owns a directory.
type Binding struct {
	NetworkID network.Hash
	Role      network.Role
	Self      network.Identity
}

func (b Binding) encode() []byte {
	return slices.Concat(b.NetworkID[:], b.Self[:], []byte(b.Role))
}

func parseBinding(payload []byte) (Binding, error) {
	if len(payload) < 64 || !slices.Contains(append([]network.Role{RoleTrader}, network.Roles...), network.Role(payload[64:])) {
		return Binding{}, fmt.Errorf("%w: malformed binding", ErrCorrupt)
	}
	return Binding{
		NetworkID: network.Hash(payload[:32]),
		Self:      network.Identity(payload[32:64]),
		Role:      network.Role(payload[64:]),
	}, nil
}

func (d *Directory) setBinding(binding Binding) {
	d.Binding = binding
	d.checksumSeed = crc32.Checksum(binding.encode(), checksumTable)
}

// ComputeChecksum returns the CRC-32C of the binding followed by parts.
func (d *Directory) ComputeChecksum(parts ...[]byte) uint32 {
	return extendChecksum(d.checksumSeed, parts...)
}

func extendChecksum(checksum uint32, parts ...[]byte) uint32 {
	for _, part := range parts {
		checksum = crc32.Update(checksum, checksumTable, part)
	}
	return checksum
}

// readBinding uses checksum seed 0, because any node must be able to read it.
func (d *Directory) readBinding(name string) (Binding, error) {
	payload, format, err := d.readEnvelopeAtStart(name, 0)
	if err != nil {
		return Binding{}, err
	}
	d.format.Store(max(d.format.Load(), format))
	return parseBinding(payload)
}

// checkBinding returns the copies that are absent or damaged.
func (d *Directory) checkBinding() (damagedNames []string, err error) {
	for _, name := range bindingNames {
		stored, err := d.readBinding(name)
		switch {
		case IsLost(err):
			damagedNames = append(damagedNames, name)
			// A new directory has neither copy.
			if errors.Is(err, ErrCorrupt) {
				d.bindingDamage = append(d.bindingDamage, NewDamage(name, err))
			}
		case err != nil:
			return nil, err
		case stored.NetworkID != d.NetworkID:
			return nil, fmt.Errorf("%w: its network is %s, but the network file describes %s", ErrWrongOwner, stored.NetworkID, d.NetworkID)
		case stored.Role != d.Role:
			return nil, fmt.Errorf("%w: its role is %s, not %s", ErrWrongOwner, stored.Role, d.Role)
		case stored.Self != d.Self:
			return nil, fmt.Errorf("%w: its identity is %s, but the key directory holds %s", ErrWrongOwner, stored.Self, d.Self)
		}
	}
	return damagedNames, nil
}

// GetDamage returns the damaged copies of the binding that Open found. It or RepairBinding rewrites them.
func (d *Directory) GetDamage() []Damage { return d.bindingDamage }

// RequireFormat makes every version that does not read format refuse the directory, with ErrNewerFormat.
func (d *Directory) RequireFormat(format uint32) error {
	d.bindingMutex.Lock()
	defer d.bindingMutex.Unlock()
	if format <= d.GetFormat() {
		return nil
	}
	if err := d.writeBinding(format, bindingNames[:]); err != nil {
		return d.RecordFailure(err)
	}
	d.format.Store(format)
	d.unrepairedBindingNames = nil
	return nil
}

// GetFormat returns the highest format that RequireFormat has made durable, in this process or an earlier one.
func (d *Directory) GetFormat() uint32 { return max(FormatVersion, d.format.Load()) }

// RepairBinding returns once the copies for which Open found no space are rewritten, or when ctx ends.
func (d *Directory) RepairBinding(ctx context.Context) error {
	for {
		d.bindingMutex.Lock()
		err := d.writeBinding(d.GetFormat(), d.unrepairedBindingNames)
		if err == nil {
			d.unrepairedBindingNames = nil
		}
		d.bindingMutex.Unlock()
		if !IsOutOfSpace(err) {
			return d.RecordFailure(err)
		} else if !wakeup.Sleep(ctx, spaceRetryInterval) {
			return nil
		}
	}
}

func (d *Directory) writeBinding(format uint32, names []string) error {
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		if err := d.replaceFile(name, encodeVersionedEnvelope(format, 0, name, d.encode())); err != nil {
			return fmt.Errorf("write %s: %w", name, err)
		}
	}
	return d.SyncDirectory(".")
}

func (d *Directory) adoptBinding() error {
	var causes error
	for _, name := range bindingNames {
		binding, err := d.readBinding(name)
		if err == nil {
			d.setBinding(binding)
			return nil
		}
		if !IsLost(err) {
			return err
		}
		causes = errors.Join(causes, err)
	}
	return fmt.Errorf("%w: no intact copy of the binding; the node rewrites it at its next start: %w", ErrCorrupt, causes)
}
