// Package archive keeps a market's bids, with their evidence, in a directory or an S3 bucket.
//
// A store holds numbered files, which never change, and a head:
//
//	head.json                      how many files there are at least, and the hash of the last one's manifest
//	000000/000000000042.tuvalo     file 42, with consecutive rounds from the one after file 41's last
//
// A file is one object, so a crash leaves all of it or none:
//
//	manifest    one line of signed JSON: the rounds, the previous manifest's hash, and the hashes of all that follows
//	cursor      the auctions that a later file has to take
//	recent      the rounds, hashes and auction numbers of the last files, for their substitutes
//	summaries   tables of the traders that have bids in this file and, in every 64^k-th file, in each part of the last 64^k
//	body        optionally an age file, of:
//	  bids      one block of records for each trader
//	  index     the table from a trader to its block
//	  entries   in zstd, one JSON object for each round and auction: its export without the sealed bids
//	  auctions  what a query needs to know of those auctions
//
// A manifest also names the last earlier file with a mark, so that each reader finds the gaps of its range without reading every file.
//
// A lost file can get a substitute, which has its rounds and names the hash that the next file expects; see refill.go.
// A damaged file is copied before it is replaced; see damaged.go.
//
// Every block is found through a blockRef, which has its hash. So a query verifies what it reads against the signed manifest,
// and reads little else. That shows what the exchange's archiver wrote. Verify also rebuilds each export from its entry
// and the records, and audits it, which shows that the archiver wrote what the network's evidence says.
//
// See journal/archive.md.
package archive
