# The CLI could not give a restarted registry the keypers' new addresses

Found by a model that tested the registry as an operator, on real processes.

**How it showed.** All nodes stop, and the keypers return at other addresses. `committee propose` with those addresses ended as `unavailable`, and the network stayed down.

**Cause.** The SDK first approved a roster by its hash, and sent the whole roster only after `not_found`. A registry that has not read the keypers cannot deny a hash,
because they may hold that proposal. The registry's own tests called `ProposeRoster` directly.

| Option | Result |
|---|---|
| Answer `not_found` | Not built. After a restore it denies an acknowledged proposal |
| Send the roster after `unavailable` too | Not built. A refusal of the second call would hide the unknown outcome of the first |
| **Always send the roster** | Chosen. `ProposeRoster` also approves a known roster, in the released version too. Each approval now carries the roster |

An operator needs this version's CLI for the first approval of such a change.

Test: `client.TestKeyperAddressIsProposedToARestartedRegistryWithoutKeypers`.
