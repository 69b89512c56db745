# The exchange's credentials

One key in the genesis read every bid, enrolled traders and changed gateways. The settlement service had to hold it, a ten-year token could
not be revoked, and the answer to a leak was a new network.

## Delegation

| Option | Verdict |
|---|---|
| A list of allowed keys in the gateways' state | It can be listed, but each new credential needs the root key on a connected machine |
| A long-lived bearer token with scopes | Every gateway and proxy that sees it can replay it |
| **A key with a grant that the root signs offline, and a replicated list of revocations** | Tokens stay short and bound to one gateway, and an opener checks the grant without state |

The cost: nobody can list the credentials. At first a mistyped ID was also revoked without complaint, and a recovery could lose a recent
revocation. [second-security-review.md](second-security-review.md) has the fixes.

A check at the start of a call is not enough, because a reader can park a call for a round an hour ahead. Reads are checked again before each
response, from memory. Writes first wait for a read index, so a revocation binds everywhere once it is acknowledged.

## Replacing the root

The root approves gateway changes, which every client verifies, so its successor has to be in the roster chain. Released clients compute
another hash for such a roster and stop there. Carrying the key outside the hash would have spared them, but released nodes drop unknown
fields when they relay a roster, and those clients would go on trusting the leaked key.

| Who may replace it | Failure |
|---|---|
| The root alone | A thief who is first owns the network, and a lost key is final |
| The keypers alone | A thief reads bids until 43 operators have answered |
| **Either** | The thief can still drop the keypers' proposal by committing changes of its own |

So once more keypers have approved a replacement than may be lying, the root commits nothing alone. A lower count would let liars block the
replacement of a gateway. A threshold of keypers can now take the exchange's role, which SECURITY.md says.
