// Package dkg implements one epoch's distributed key generation: joint Feldman over a totally ordered board,
// with verifiable complaints and, for absent members, verifiable encryption. The same board reshares an
// existing secret to another committee.
//
// A Session verifies entries without state. A Board applies them in log order, and its outcome is a pure
// function of the accepted entries. A Participant reads a Board and returns what its keyper posts next.
// The package performs no I/O and starts no goroutine.
//
// Whoever orders the entries can stall a DKG, but cannot learn a share: a Participant acts only on entries
// that its own Session has verified. No share of an honest dealer is ever published.
//
// A board of version 2 names its covered members when it starts. Each dealing then comes with a coverage proof,
// from which they can decrypt their shares, and the complaint phase closes only once every other member has
// reviewed. So every member can derive its secret share. The proofs are kept beside the entries.
// A board of version 1 has the same entries, covers nobody and needs no particular review. The registry starts
// none, but replays and finishes stored ones.
//
// # Notation
//
// docs/design/cryptography.md defines the encodings, the digest D, the generator G and the group order q.
// The committee has n members and threshold t. Points in entries and in Z are uncompressed.
//
//	Z(name; fields)   the SHA-512 of D(name; fields), reduced modulo q
//	S                 the session ID, D(dkg-session; network ID, epoch, roster hash)
//	x                 a keyper's decryption key, Z(dkg-decryption-key; seed)
//	X                 x·G, which the roster lists
//
// # Entries
//
// Sizes are in bytes. A keyper signs D(dkg-entry; S, index, all preceding bytes*).
//
//	leader's entry:  format version 1 (1) | kind (1) | epoch (8)
//	keyper's entry:  the same | index (2) | body | signature
//	list:            count (2) | items that start with a dealer's index (2), in ascending order
//
//	kind  entry             accepted in phase   body, or effect
//	1     dealing           dealing             t commitments, R, n ciphertexts, c, z0, z1; 6,444 bytes at 64/43
//	2     review            complaints          list of complaints, possibly empty; excludes those dealers
//	3     endorsement       endorsing           epoch hash, signature on it
//	4     late complaint    endorsing, active   non-empty list of complaints; exposes those dealers
//	5     repair            endorsing, active   non-empty list of dealer and share
//	6     close_dealing     dealing             needs t dealings
//	7     close_complaints  complaints          needs t dealers that are not excluded, and the review of every
//	                                            member that is not covered; fixes the epoch record
//	8     activate          endorsing           needs t endorsements
//	9     abort             all before active   ends the epoch
//
// A keyper's first dealing, review and endorsement count.
//
// # Dealing
//
// Dealer d draws coefficients a[k] and a scalar y. It publishes C[k] = a[k]·G and R = y·G. The ciphertext for
// member i is its share plus Z(dkg-pad; S, d, i, R, y·X[i]), modulo q. It is 0 if X[i] is not a valid point;
// that member gets no share and cannot complain.
//
// A Schnorr proof shows knowledge of a[0], against rogue keys, and of y, so that no complaint decrypts another
// dealing. It is valid if
//
//	c = Z(dkg-dealing-proof; S, d, (commitments, R, ciphertexts)*, z0·G − c·C[0], z1·G − c·R)
//
// C[0] and R must be in the subgroup. Each other commitment must be on the curve, and stands for its subgroup
// component: the share check and the epoch record remove the cofactor component after summing.
//
// # Complaints
//
// A complaint of member i is d, R, K = x·R, c, z, with R and K in the subgroup and
//
//	c = Z(dkg-complaint-proof; S, i, d, R, K, z·G − c·X[i], z·R − c·K)
//
// Its nonce is Z(dkg-complaint-nonce; S, i, d, x, R). The board accepts it if the share that K decrypts does not
// match the commitments.
//
// A cheated member that missed the complaints on a board of version 1 posts a late complaint. The others publish
// their shares from that dealer, and with t of them the victim interpolates its own. The key does not change.
//
// # Coverage proofs
//
// A coverage proof is a publicly verifiable encryption of the covered members' shares s[i], by cut-and-choose
// with 128 repetitions j. Below, i runs over the covered members with a valid X[i], ascending, and k from 0 to
// 255. V[i] = s[i]·G is the subgroup component of the commitments' value at i + 1. The dealer computes:
//
//	statement        T      = D(dkg-coverage; S, d, (commitments, R, ciphertexts)*, each i)
//	scalars          u[k]   = Z(dkg-coverage-nonce; T, y, k)
//	keys             U[k]   = u[k]·G
//	pads             p[i,k] = Z(dkg-coverage-pad; T, i, k, u[k]·X[i])
//	ciphertexts      e[i,j] = s[i] + p[i,2j] + p[i,2j+1]
//	their digest     E      = D(dkg-coverage-ciphertexts; T, each U[k], each e[i,j] by j and then i)
//	weights          w[i]   = Z(dkg-coverage-weight; E, i)
//	pad commitments  A[j]   = (Σ w[i]·p[i,2j])·G
//	challenge        h      = D(dkg-coverage-challenge; T, each w[i], each A[j])
//	its bits         b[j]   = bit j mod 8 of byte ⌊j/8⌋ of h, from the lowest
//
// The proof is h and, for each j, the opened scalar u[2j+b[j]], the closed key U[2j+1−b[j]] and each e[i,j]:
// 16,416 bytes plus 4,096 per member. The verifier recomputes the opened keys, their pads and the weights.
// It takes A[j] as defined if b[j] = 0, and otherwise as
//
//	(Σ w[i]·(e[i,j] − p[i,2j+1]))·G − Σ w[i]·V[i]
//
// It accepts if they give h.
//
// A member whose ordinary ciphertext is bad fetches the proof. It subtracts the opened pad and the pad of x times
// the closed key, skipping keys outside the subgroup, and takes the first result that matches V[i]. It posts nothing.
//
// # Soundness of coverage proofs
//
// The input of E fixes every plaintext m[i,j] = e[i,j] − p[i,2j] − p[i,2j+1] before the weights exist. Call a
// repetition bad if one of its plaintexts differs from s[i], or one of its keys is outside the subgroup. Such a
// key cannot be opened. Otherwise the two formulas for A[j] differ by (Σ w[i]·(m[i,j] − s[i]))·G, which for a bad
// repetition is zero with probability 1/q. So the input of h allows at most one value of b[j] for each bad
// repetition. A member fails to decrypt only if all 128 are bad. With hashes as random oracles, a dealer that makes
// Q queries gets such a proof accepted with probability at most Q·(2⁻¹²⁸ + 128/q). At worst it costs a member
// 128 tries.
//
// # Secrecy of coverage proofs
//
// A simulator that knows only the corrupt members' shares picks h and all u[k], picks e[i,j] at random for each
// honest i, takes A[j] from the verifier's formula and programs the oracle to give h. That differs from a real
// proof only for an adversary that hashes y, or x times a closed key for an honest member, which solves the
// Diffie-Hellman problem in G1. Two conditions keep those values secret:
//
//   - No repetition is opened both ways. The scalars are derived from y and T, so one statement has one proof,
//     and another covered set has independent scalars, even if the dealer's randomness repeats.
//   - Nobody publishes x times a closed key. A complaint reveals x·R only for an R whose scalar its dealer has
//     proved to know.
//
// Secrecy therefore does not depend on who is covered, or on anyone verifying the proofs. The registry node that
// receives a dealing verifies its proof; keypers do not repeat that, because a lying registry node can stop the
// network anyway.
//
// # Resharing
//
// The dealers are the committee of a previous epoch, with threshold t'. They deal to its successor, whose members
// review and endorse; n and t are the successor's. The differences from a board of version 2 are:
//
//   - The session ID is D(dkg-resharing; S, previous epoch hash, each covered member).
//   - a[0] is the dealer's secret share, so C[0] must be its verification key. Its other scalars come from ChaCha8
//     with the seed D(dkg-resharing-seed; session ID, d, a[0], log head, 32 random bytes).
//   - The ciphertexts are followed by a log head, also in both proofs' statements: the index (8) and hash of the
//     dealer's last final auction record.
//   - Both closing entries need t' dealers. The epoch's polynomial is Σ λ[d]·f[d] over the first t' that are not
//     excluded, where λ[d] are their Lagrange coefficients at 0. Its constant term is the previous secret.
//   - There are no late complaints and no repairs.
//   - A member endorses only once it has those dealers' auction records, and has verified their coverage proofs.
//     A lost hourly key costs an hour of rounds, but the dealers retire and nobody could deal this one again.
//
// Any t' dealers include an honest one, of whose polynomial t − 1 members learn nothing. So the secret holds against
// t' − 1 dealers and t − 1 successors together, through any number of attempts. The previous shares stay valid.
package dkg
