# A check of recorded facts

A salvage took a superseded settlement from a peer of the previous version; see `backfill.TestSalvageCopiesNoSupersededRecordOfAnOutdatedPeer`.
