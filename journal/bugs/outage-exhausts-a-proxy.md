# In a long outage, one stream exhausted nginx's connections

Found by a model that tested the clients behind nginx, with one worker and Debian's `worker_connections 768`.

While the keypers were down, every `bid submit` failed after about 6 minutes over HTTP/1.1, and after 12.5 minutes over HTTP/2. `round stream` watched each overdue round
at each gateway, up to 1,024, so that their bids were fetched before the outage ended. Each watch takes a connection from nginx to the gateway.

A stream now watches at most 64 rounds. The cost is that the sealed bids of an outage's later rounds are fetched while its backlog opens. That was not measured.
An earlier change only told operators to raise `worker_connections`, which several streams through one nginx still need.

`client.TestStreamInAnOutageFitsTheDefaultConnectionsOfNginx` counts one stream's watches at a mock gateway that releases nothing.
