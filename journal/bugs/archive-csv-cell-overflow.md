# The largest payloads did not fit a cell of the CSV

Found by a model that queried hostile payloads. A binary payload of 16 KiB is 32,770 characters in hexadecimal, and Excel's cells hold 32,767. The trader chooses the rest.
Payloads from 16,383 bytes on are now Base64, with a prefix. No spreadsheet was run: the test is `cli.TestLargestPayloadFitsInACell`.

The same pass found that an error quoted an S3 endpoint with its password. `archive.TestStoreURLsAreStrict` has that case.
