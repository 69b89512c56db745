# A dealer that cheats an absent keyper

## Problem

Promise 3 says that any 43 keypers release every round, and the fault model allows 21 liars. One case breaks that. An honest
keyper posts no review, because it is down for the complaint phase. One lying dealer encrypts a bad share to it. When it returns,
its repair needs 43 good shares of that dealer, and only 42 honest keypers have one. If the 21 liars then stay silent, the epoch's
rounds wait, and so does every later round, because releases are in order.

The exact limit: promise 3 holds while the keypers that are down, lying, or cheated and not yet repaired number at most 21.
Repair shares accumulate on the board, so the 43 helpers need not be up at the same time.

## No repair after the fact exists

The 42 honest keypers are a coalition of 42. Anything that they can compute from their secrets and the board, 42 colluders can
too, and the two cases differ only in who behaves badly. So a procedure that gives them a 43rd share of a dealing must use
something that exists only for a cheated dealing, and a cheating dealer supplies nothing but a wrong ciphertext. The registry holds
only the commitments, which give the share times the generator of G1; a key share needs the scalar. The fix has to come before the
key is fixed.

## Options, before anything was built

These costs were computed for 64/43 from two measurements on a loaded Zen 5 core: 58 to 69 µs for a multiple of the
generator and 91 to 101 µs for a multiple of another G1 point. Today's DKG takes 12 CPU-seconds in all.

| Option | Closes the gap | Cost |
|---|---|---|
| A new DKG after a late complaint | No | Assignments never change and bids are already sealed to them, for 72 to 132 minutes by default. The first withheld round blocks all later epochs, so it does not even bound the outage |
| Abort on a late complaint before the epoch is scheduled | No | An epoch is scheduled within a second of its reviews, and the victim is away for longer |
| Dealers publish the shares of absent keypers | Yes | One absent keyper gives 42 colluders the 43rd share |
| Present keypers check a sharing of each absent share | No | Secrecy needs degree 42 again, and so 43 honest helpers again |
| Registry nodes hold or check the absent shares | Yes | A registry majority with 22 keypers would hold the key of an epoch with 21 absent ones, unnoticed. Today it can only tick early, which leaves signed evidence |
| Activate only an epoch that all 64 reviewed, else extend the last one | Yes | One keyper that is down or lying stops all key changes until a committee change removes it |
| Verifiable encryption of every share, in the dealing | Yes | 84 CPU-seconds for each verifier and a board of 34 MB |
| Verifiable encryption of absent keypers' shares, in a further phase | Yes | Nothing if all are present. See below |

The last two use a cut-and-choose proof. For a share `x`, each repetition encrypts a random `r` and `r + x` to the recipient, and a
challenge bit opens one of the two. The recipient needs one repetition whose other half is right. A repetition costs a verifier
two multiplications, 0.16 ms, costs the dealer twice that, and takes about 64 bytes. Hashed challenges need 128 repetitions;
40 suffice if the registry draws the challenge after the dealer has committed.

| Absent keypers | Proofs | Repetitions | CPU per verifier | CPU of all dealers | Board |
|---|---|---|---|---|---|
| 1 | 63 | 40 | 0.4 s | 0.8 s | 0.16 MB |
| 21 | 903 | 40 | 5.8 s | 12 s | 2.3 MB |
| 21 | 903 | 128 | 18 s | 37 s | 7.4 MB |

If only the five registry nodes verify, which is enough because the proofs protect availability and not secrecy, the middle row
makes a DKG with 21 absent keypers about 53 CPU-seconds.

The first version kept the limit and documented it. That underrated it: no 21 liars are needed. With 21 keypers away, one dealer
cheats them all, endorses and disappears, and 63 honest keypers then hold 42 shares for good.

## The scheme

| Scheme | For one dealing with 21 absent | Verdict |
|---|---|---|
| Groth's chunked ElGamal | About 25 kB; 14 ms to verify (estimates) | Not built. Its range proof is approximate, so a bad dealer can cost its victim 2^25 additions for each of 16 chunks. With 21 such dealers that is hours, and the round is due in 3 s |
| ElGamal chunks with exact range proofs | Seconds to prove 5,376 bits (estimate) | Not built. Bulletproofs of our own are the opposite of easy to get right |
| Cut-and-choose over a Shamir sharing, 64 of 132 opened | Half of the work below, the same size (estimate) | Not built. Batching its recipients needs a union bound over 2^128 subsets |
| Binary cut-and-choose, one proof per recipient | 172 kB; 430 ms to verify (the table above) | Too slow |
| **The same with shared ephemeral keys and one weighted check** | **102 kB; 243 ms to prove, 112 ms to verify, 0.9 ms to decrypt** | Built |

The measured row is `go test ./internal/crypto/dkg -bench Coverage -cpu 1` on a loaded Zen 5. Three things made it small enough:

- The two halves of a repetition are two pads on one ciphertext, so a recipient costs 32 bytes a repetition instead of 64.
- One random linear combination checks all recipients, which leaves one multiplication per recipient and repetition.
- Those 128 multiplications have one base. With a table and affine additions that share their inversions, each takes about 33 µs
  instead of 95. We had guessed 11: a field multiplication takes 50 ns here, not 30. Half of the profile is that multiplication.

## Where the proofs go

The plan was a fourth phase, after the reviews, for those that had not reviewed. Writing down the upgrade showed three faults in it.

- Dealers without a proof would have to be excluded, which changes the key. A keyper of the first version cannot follow that, so an
  old keyper that was away would come back without a share, exactly when it is needed.
- A dealer would have to keep its polynomial for the proof. With exactly 43 dealers, any restart aborts the DKG.
- Every keyper would download 4.4 MB that only a cheated one needs.

So the leader names the absent keypers when the DKG starts, and the registry takes a dealing only with its proof, which it stores
beside the board. The entries are byte for byte those of the first version. The price is a retry if a keyper fails between the start and its
review: in `bad-dealers`, the kill of 21 keypers hit such a DKG, and the retry started 0.6 s after the abort. Liars can fall silent one at a time,
which gives 21 retries of up to 17 s, within the 12 minutes by which an hourly DKG starts early. Covering everyone after the second
abort would end that, but makes a board of 268 MB at 256 keypers. `schedule.TestKeypersThatFallSilentOneByOneCostOneRetry` expects the failure.

A node's version is its own claim, so the choice of the board's version is a one-way switch. Otherwise one liar among 43 present keypers
could claim the old version and get the old board.

## Results

`scenarios/bad-dealers.toml` on one busy 32-core machine, one run each: 21 dealers cheat 21 absent keypers and disappear when those return.

| Board | DKG with 21 absent | Release p99 meanwhile | After the liars disappear |
|---|---|---|---|
| Version 1 | 0.4 to 0.5 s | 54 ms | No round until they return; 13 violations |
| Version 2 | 1.5 to 1.9 s | 69 ms | 1,323 shares recovered; slowest release 85 ms |

The simulation had hidden the fault: its healing step skipped cheated keypers, as the documented limit allowed. Without that exemption, random
faults still recovered only one share in 100 seeds. One seed in eight now stages the attack, which gives about 50.

On separate virtual machines with one core per keyper and two per registry node, under `peak`'s load, with 21 keypers absent:

| Layout | DKG, start to activation | |
|---|---|---|
| Four regions, five registry nodes | 3.4 and 2.8 s | 1.7 to 1.9 s with everyone present. No tick was more than 4 ms late |
| The same, while the 21 were starting | 5.2 s | They were covered and dealt too, so there were 60 proofs |
| One site, three registry nodes | 3.4, 3.2, 2.2 and 2.8 s | 6.5 s for the one that yielded to a backlog |

An upgrade from the first version's binaries, node by node with one of seven keypers away, had a key change at every step and no failure at any sample. Boards
became version 2 with the fifth keyper. The absent keyper then returned with the old binary, and its shares were needed and worked.
