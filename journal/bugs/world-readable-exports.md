# Exports were created world-readable

Found by a model that watched the temporary directory with inotify during `round stream --export-dir`. It opened 10 of 60 exports while their mode
was 0644, and read the bids through those descriptors.

The pending file was created in the shared temporary directory with 0644, and restricted afterwards. It is now created with 0600, beside its
destination. A crash can leave such a file there, whose name starts with a dot.

Test: `outputfile.TestFileHasItsModeFromItsCreation`.
