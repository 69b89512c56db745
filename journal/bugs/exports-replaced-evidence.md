# An export replaced other evidence

Found by a model that followed the exchange's guide with two markets. The second market's stream replaced the first one's exports. After a restore of the gateways,
a replay replaced the only copy of an acknowledged bid with an empty round. Every `-o` renamed over whatever was there, also a private key.

| Option | Verdict |
|---|---|
| Refuse any existing file | A restart repeats a round, so the stream could never resume |
| Accept equal bytes | Two honest exports differ: any gateway signs the bid set, and any four registry nodes the anchor |
| Skip an existing file | It hides another market's file, a truncated one, and an anchor that arrived later |
| The market in each path | It moves the documented paths, and does not cover the restore |
| **Verify both files and compare what they show** | Chosen. Only a repeat pays for it, and it opens no bid |

The new file replaces the old only if it shows all of that and more. On a conflict `-o` fails. A stream keeps both instead, because after a recovery it must go on settling.
Two markets in one directory would then alternate in owning the plain name, so `.market` refuses the second at its start. `committee export` replaces only a prefix of its rosters.

Two writers must not both find no file. A hard link would decide that, but FAT and some network mounts have none, and it does not cover a replacement. So they lock the directory.

The cost: a script that exports different rounds to one name must remove the file first. Two of our own tests did that.
The auction example also replaced a settlement when it repeated a round; a saved sale now stands. The guides' `> receipt.json` lost the previous receipt, and now appends.

Tests: `markettest.TestNoCommandReplacesEvidence` and the example's `TestRepeatedRoundKeepsItsSale` failed before. `proof.TestFileReplacesAnotherOnlyIfItShowsAllOfThatAndMore` has the cases.
