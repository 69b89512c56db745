# The README on a clean clone

Two cores of a busy Zen 5 machine, empty Go build and npm caches, and Go modules already downloaded.

| Step | Time |
|---|---|
| `make demo` with only `go`, `make` and `sh` on the path | 89 s, of which 77 s are the build |
| `make demo` again | 12 s |
| `make test`, with the caches empty again | 6 min 8 s |
| `make test` three more times, with only the test results discarded | 4 min 5 s to 5 min 14 s |

The first `make test` hung in `internal/transport` until the timeout of 10 minutes. That was a fault of the mesh, not of the
test; see [mesh-carrier.md](mesh-carrier.md#a-connection-that-stalls-in-one-direction). The four runs above came after the fix, and passed.

The examples of `docs/reference/cli.md` and `docs/reference/api.md` ran unchanged.

## Files as people save them

85 variants of a node's `config.toml` and two scenario files were loaded, with other line ends, encodings, spacing, letter
case and missing values. None was misread. 25 were refused with the line or the key, among them bare carriage returns, quoted
numbers and `action = "KILL"`.
