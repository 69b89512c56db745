# Clients behind proxies

| Problem | Tried or considered | Chosen |
|---|---|---|
| A batch passed nginx's 1 MiB and was resent unchanged | Only a smaller batch: fails again at any lower limit | Stay 32 KiB under 1 MiB; after HTTP 413, halve the request and keep the lower size |
| nginx offers only HTTP/1.1 by default | HTTP/1.1 on the one transport: Go then stops using unencrypted HTTP/2 on loopback | One transport per URL scheme |
| nginx buffers a stream | Padding each message to the buffer's size, which is unknown | `X-Accel-Buffering: no` |
| Other proxies ignore that header | Polling after any stall would fetch an outage's backlog one round at a time | Poll only if two streams were silent and the node holds the missing release. That [was not enough](fault-check-with-liars.md#findings): a further stream must be silent too |
| Node 20's `fetch` ignores `HTTPS_PROXY` | Leaving it to the `fetch` option | undici's `EnvHttpProxyAgent`, loaded only if the variable is set |

`make test-proxies` runs the CLI and both SDKs through a forward proxy and nginx, with its defaults, with the shipped file,
and with forced buffering and a limit of 100 KB.

## One table of retry rules

Writing `testdata/vectors/retry_rules.json` showed where the SDKs differed: the hedge delay (150 and 250 ms), the back-off,
three codes that only Go took as refusals, `round_full` as final only in Go, and a proxy's JSON body, which only Go took for a
node's refusal. Both now follow the table.
