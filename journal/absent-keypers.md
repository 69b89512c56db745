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

## Options

None was built. Costs are computed for 64/43 from two measurements on a loaded Zen 5 core: 58 to 69 µs for a multiple of the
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

## Decision

The limit stays, and SECURITY.md states it. The proofs for absent keypers are the option to build, but as a protocol version of
its own and with a review:

- They add two phases and three kinds of entry. A released registry node or keyper refuses those, so a rolling upgrade needs a
  switch in the replicated state.
- A dealer must keep its polynomial until the proof, and must never answer two challenges for one commitment, also after a restart
  or on a rolled-back board. Both halves of one repetition reveal the share, which turns a loss of availability against 21
  liars into a loss of secrecy against 42.
- The seconds of verification fall on the nodes that tick, exactly while 21 keypers are down.
