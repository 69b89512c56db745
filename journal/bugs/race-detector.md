# The tests did not run under the race detector

Found by a model that compared CI with the journal. Under the detector, the replication tests had crashed once, and `TestGroupWithFullDisksRestartsAndRecoversByExpiry` had failed once.

**No data race was found** in one run each of `internal/replication`, `internal/node`, `internal/gateway` and their subpackages, `internal/registry` and `internal/keyper`.

**The failures.** The tests of the gateway and the registry run whole networks in one process, with short rounds. With everything instrumented, on four cores that other tests shared,
more than 20 of them timed out, many before their first round. The full-disk test's bids were too late or expired. With four arithmetic packages left uninstrumented, and `-parallel 2`,
all passed: the gateway's in 210 s, the registry's in 98 s and the keyper's in 82 s. Both things changed at once, so their shares are unknown.

```sh
B=github.com/consensys/gnark-crypto/ecc/bls12-381
CGO_ENABLED=1 go test -race -parallel 2 -gcflags=$B=-race=false -gcflags=$B/fp=-race=false -gcflags=$B/internal/fptower=-race=false \
  -gcflags=github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel=-race=false ./internal/gateway
```

A wider exemption, of all cryptographic packages, gave reports inside the caches of `crypto/tls` and `encoding/json`, which neither other build gave.
The linker probably kept an uninstrumented instance of `sync.Map`'s generic code.

`TestStalledReadersOfOneCredentialHoldBoundedResponses` also failed, because a busy gateway shed one of the bids that set it up. It now submits such a bid again.
The full-disk test is unchanged, and still needs a machine that seals and stores 51 large bids within 6 s.

**The crash** did not repeat; the replication tests passed in 927 s. It had been in the detector's runtime, while running a timer. In Go 1.26.8, `unlockAndRun` uses one race context for
all timers of a `synctest` bubble, and `maybeRunChan` can call it from several threads. That is the likely cause, but it is not proven. [golang/go#78156](https://github.com/golang/go/issues/78156) reports
a crash of the detector under `synctest`.
