package drandapi

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	schemeID = "pedersen-bls-unchained"
	beaconID = "tuvalo"
)

// chainInfo is drand's description of a chain.
type chainInfo struct {
	PublicKey   network.G1    `json:"public_key"`
	Period      uint32        `json:"period"`
	GenesisTime int64         `json:"genesis_time"`
	Hash        network.Hash  `json:"hash"`
	GroupHash   network.Hash  `json:"groupHash"`
	SchemeID    string        `json:"schemeID"`
	Metadata    chainMetadata `json:"metadata"`
}

type chainMetadata struct {
	BeaconID string `json:"beaconID"`
}

// beacon is a round of an unchained scheme. Clients refuse one that has a previous_signature, even an empty one.
type beacon struct {
	Round      network.Round `json:"round"`
	Randomness network.Hash  `json:"randomness"`
	Signature  network.G2    `json:"signature"`
}

// checkGenesis refuses a network whose trigger times drand's format cannot express.
func checkGenesis(genesis *network.Genesis) error {
	if genesis.GetPeriod()%time.Second != 0 {
		return fmt.Errorf("drand's API needs a period of whole seconds, but this network's period is %s", genesis.GetPeriod())
	}
	if genesis.Time.Nanosecond() != 0 {
		return fmt.Errorf("drand's API needs a genesis time on a whole second, but this network's is %s", genesis.Time.Format(time.RFC3339Nano))
	}
	return nil
}

// newChainInfo uses the epoch hash as the group hash, so the chain hash binds the network and the committee.
func newChainInfo(genesis *network.Genesis, publicKey network.G1, epochHash network.Hash) chainInfo {
	info := chainInfo{
		PublicKey: publicKey, Period: uint32(genesis.GetPeriod() / time.Second), GenesisTime: genesis.Time.Unix(),
		GroupHash: epochHash, SchemeID: schemeID, Metadata: chainMetadata{BeaconID: beaconID},
	}
	times := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, info.Period), uint64(info.GenesisTime))
	info.Hash = sha256.Sum256(slices.Concat(times, publicKey[:], epochHash[:], []byte(beaconID)))
	return info
}
