# The cryptographic design against the literature and its peers

The question was whether the starting design has a known flaw, and where it differs from deployed systems.

## What was read

- drand/kyber v1.3.3: `sign/tbls`, `encrypt/ibe`, and the justification handling in `share/dkg`.
- Shutter: `shlib/puredkg/puredkg.go` at 4d757a1 and `shlib/shcrypto/encryption.go` at 06c3176 (a BN254 version).
- The abstracts only of Gurkan et al., "Aggregatable Distributed Key Generation" (2021), and of Kate and
  Goldberg, "Distributed Private-Key Generators for Identity-Based Cryptography".
- Orochi Network's summary of the DKG properties of Gennaro, Jarecki, Krawczyk and Rabin.

The papers of Boneh and Franklin, Boldyreva, and Gennaro et al. were not opened, so no claim here rests on their text.

## Findings

| Subject | Finding | Consequence |
|---|---|---|
| Bias | The properties of Gennaro et al. include a uniform key. Joint Feldman lacks that: faulty dealers can get themselves excluded after seeing the others. Gurkan et al. state that, under weaker definitions, it is still secure for threshold BLS and ElGamal. | No second commitment round. The bias is a stated limit. |
| Threshold IBE | Kate and Goldberg state a proof for a distributed Boneh-Franklin key generator. | It is not our exact composition, which has no proof. The docs say so. |
| Complaints | kyber's justification and Shutter's apology publish the disputed share, so the dealer must keep its polynomial and be online. | Ours reveal a Diffie-Hellman value. That needs a proof of knowledge of the ephemeral scalar. |
| A missed complaint | Shutter's `ComputeResult` fails for a keyper whose accusation did not reach the chain. | This is the case that our late complaint repairs. |
| Rogue keys | Neither kyber's `DealBundle` nor Shutter's commitment message has a proof for the constant term. | Ours has one, sharing its challenge with the proof above. |
| Combining | kyber's `Recover` evaluates the public polynomial and checks a pairing for every share. | 43 checks at 1.1 ms against our one. |
| Chosen ciphertexts | Both derive `r` from the message (Fujisaki-Okamoto), so nothing can be prepared before the price is known, and opening multiplies again. | We hash `U` into the key and use an AEAD. The price is a gap assumption. |

## Checks against other libraries

kyber verifies our round keys in a test. A one-off script with noble-curves 2.5.2 reproduced `U`, the
pairing value, the key and the payload of all four bid vectors, and the five RFC 9380 vectors. Its
pairing needed no extra power, only the reverse order of coefficients.

The copy of the hash-to-curve vectors first opened in the CFRG repository was from an early draft, with
another tag. The committed ones are the RFC's, taken from gnark-crypto's tests.
