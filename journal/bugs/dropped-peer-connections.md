# Silently dropped peer connections were replaced late or never

Found by two models that dropped the packets of single connections between real processes.

## How it showed

With two registry nodes down, one dead connection between two others delayed a release by 11.7 s. After a firewall had forgotten the idle connections,
every revocation failed for minutes, while all nodes were ready.

## Cause

A live connection was pinged after 10 s and replaced after 15 s, as long as the peer's own connection delivered. A bulk connection was never checked.

## Fix

On both lanes a ping follows what was sent: within 1 s if one end is a registry node, and otherwise within 2 s. An idle connection is pinged every 10 s. If the pong is 1 s late, the
node starts a handshake with the peer, and ends the session if that overtakes the pong. A plain timeout of that length would also end sessions on
a congested link, where a new one cures nothing. The limit grows with the bytes that are ahead of the ping or its pong, at 128 kbit/s.

## Cost

One ping and pong per used connection every 1 or 2 s, where there was one every 10 s. A connection that dies with 1 MiB in flight is replaced only after about a minute.

## Test

`TestDroppedConnectionIsReplacedSoonAfterItsUse`
