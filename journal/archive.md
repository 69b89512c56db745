# The archive

Five years of records were required, and the only form was one export file for each round. "All bids of trader X last March" meant auditing 2.6 million of them, about 11 hours. A deleted file went unnoticed.

## One object for each file

| Option | Why not, or why |
|---|---|
| Data, index and manifest as three objects | A crash leaves orphans, which a verifier cannot tell from tampering |
| **One object, with the manifest as its first line, written with `If-None-Match`** | Chosen. It is there or not, and of two writers only one stores file n |

The writer has no local state. It reads the last manifest, and the gateways' consumer only holds the rounds back. An upload without an answer is repeated with the same bytes, and the stored first line shows whose it is.

## Bids by trader, evidence by round

Storing each export beside an index would have doubled the size, or made a query read a block for each round. So a file has each bid once, in its trader's block, and the export without its bids.
`verify` puts the export together again and gives it to the existing audit, so the archive has no verification of evidence of its own. zstd removes the epoch's record and the rosters that each export repeats.

A record has the bid's 32-byte key instead of its payload. A query then needs no pairing, and a large payload is not stored twice.

## What a query verifies

The full evidence of one bid is a proof with 43 signatures, an epoch record and several pairings, some milliseconds for each round. A trader who bids in every round of a month would wait for hours.
So the archiver signs each manifest, which has the hash of every block, and a query checks that and the trader's own signatures. `verify` shows once that those blocks are what the evidence says.

## The tree of summaries

A month has 8,640 files when idle, and about 300,000 at 20,000 bids a second. Opening each index would make a query's time follow the range, not the answer.
Every 64th file therefore lists which of the last 64 has each trader, every 4,096th does so for those lists, and so on.

The writer has no identity, so it cannot read an encrypted list back after a crash. The options were:

| Option | Why not, or why |
|---|---|
| Keep the lists in a local file | State outside the store, which a standby lacks |
| Tags keyed with the writer's credential | A credential lasts at most a year, and a standby may have another |
| **Tags that hash the archive's ID and the trader's identity, not encrypted** | Chosen. Whoever knows an identity and can read the store learns which files have that trader, and nothing of its bids |

An auction's name has a tag too, so finding its export needs no second index.

## Truncation

A chain of hashes shows every change but the loss of its end. `head.json` counts the files. It is signed in another domain than a manifest: otherwise the first line of an earlier file would pass for a head.
An old copy of the head still hides a truncation, and nothing offline can prevent that. `verify --through` and the consumer's position cover it.

## Auctions

Rounds are consecutive, so the last one says where to resume. Auctions end in any order, so each file stores the highest number seen and the pending ones. That list is a block, not part of the manifest,
because a writer that starts a week behind sees a week of auctions as pending. An auction goes with its opening round, since the gateways keep it at least as long as that round.

## The library

With minio-go and age, the program links 63 modules instead of 47. The whole change took it from 62.6 MB to 68.3 MB, unstripped. The AWS SDK and gocloud.dev were not measured. minio-go's default chain of credentials is not used, so nothing asks for instance metadata.

## Figures

[The guide](../docs/guides/archive.md#speed) has the large inputs, from one run each on a machine with other load. With one bid, `verify` took 31 ms, `query` 16 ms, and each `consumer` command under 40 ms.

The query of a month with one bid in each file took 0.3 ms for each, on 4 cores. It reads a manifest, checks its signature and decapsulates the file's key, so a sparse answer costs far more for each bid than a dense one, at 9 µs.

Not measured: a writer that follows a live load of 20,000 bids a second, because 4 cores cannot also run that network; a month in S3; and `verify` with the proofs of 64 keypers, which checks the epoch's record again for each round.
The stored form takes about 515 bytes for a bid of 64, of which about 50 are the record's header.
