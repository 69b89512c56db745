# In a long outage, one stream exhausted nginx's connections

Found by a model that tested the clients behind nginx, with one worker and Debian's `worker_connections 768`.

While the keypers were down, every `bid submit` failed after about 6 minutes over HTTP/1.1, and after 12.5 minutes over HTTP/2. `round stream` watches each overdue round
at each gateway, up to 1,024, so that their bids are fetched before the outage ends. Each watch takes a connection from nginx to the gateway.

The client is unchanged, because fewer watches would move those fetches into the backlog's opening. The shipped file cannot set `worker_connections`, which belongs outside
the `http` block, so it now states the values to set. They follow from the 1,024 watches, and were not tested in an outage of that length.

`client.TestStreamInAnOutageFitsTheDefaultConnectionsOfNginx` is an expected failure. It counts one stream's watches at a mock gateway that releases nothing.
