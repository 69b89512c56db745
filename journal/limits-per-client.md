# Limits that one client cannot exhaust

## Problem

Every bound of a listener was first come, first served. 24 slow uploads held a route's 96 MiB, idle connections held all
16,384 slots, and with 1,024 descriptors they stopped a gateway, because it could not open a file.

## Options

| Option | Outcome |
|---|---|
| A fixed quota per address | Rejected. Behind a reverse proxy, or a broker's NAT, 10,000 traders are one address |
| A minimum upload speed | Rejected. It covers one resource, and more connections at that speed hold as much |
| No quota while there is room; at the limit, the address that holds the most loses its oldest lease | Chosen |

One mechanism (`internal/node/fairshare`) now covers connections, open requests, request bodies, blocked writes and peers'
handshakes. It also works when everyone shares one address, because idle connections and unfinished uploads go first and a
newcomer is never the victim. The exchange leaves the competition once its token is verified. The round service's own
first-come limit is gone.

## Found by the test

The test with 256 descriptors failed on a loaded machine although the limits added up. The peer listener cancelled its oldest
handshake through a context, and its accept loop outran the goroutines that closed the sockets. An eviction now closes the
socket before the next accept.
