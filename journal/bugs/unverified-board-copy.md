# A wiped keyper stored a liar's copy of a board

**Found by** a model that read the code.

**Cause.** A keyper that derives its share from another keyper's copy checks only that share. It then stored the whole copy, which could have wrong ciphertexts for all others.
Each disk replacement could so destroy one copy of a board that a tender needs for months, once the registry has lost its own.

**Fix.** The keyper still uses its share at once. It then asks all keypers for the hashes of their copies, with the code that the registry uses for this, and stores the one that 22 have.
Checking the entries' signatures would not do, because a lying dealer can sign a second dealing. The question is a new kind of message, of wire level 6.

If a threshold answers and no 22 agree, more copies are lost than the fault model allows. The keyper then stores the one that it has, as before: the registry could otherwise never collect 22 again.
With fewer answers it stores nothing, and tries again.

**Test.** `registry.TestWipedKeyperStoresNoBoardThatOnlyALiarHas`.
