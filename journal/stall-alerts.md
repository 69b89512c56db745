# Showing stalls and unanchored rounds

## A stalled release alerted after 121 s

The rule waited for a minute without a change of the released round, and then for another minute.

| Rule | Outcome |
|---|---|
| Shorter ranges | Rejected: a range must hold two scrapes and exceed the period, so each deployment would have to edit it |
| The released round is below the triggered round of 10 s ago | Rejected: with scrapes 15 s apart both come from one sample, which may have caught a round in flight |
| The lag times the period | Rejected: with a period of a minute it waits for the next trigger, and it misses a stopped registry |
| Compute the due round from the genesis and the scrape's timestamp | Chosen: one sample decides, for triggers, releases and closes alike. It depends on Prometheus's clock |

A real Prometheus that scraped a devnet of 18 nodes every 15 s, in one run, from the pause to the alert:

| Paused | First node | Last node |
|---|---|---|
| Two of four keypers | 11.7 s | 26.7 s |
| Three of five registry nodes | 12.8 s | 22.7 s |
| Two of one market's three gateways | 23.8 s | 23.8 s |

## Every node was ready through 31 unanchored rounds

Readiness steers load balancers and rolling restarts. A late anchor or a slow link affects all gateways of a market, so failing `/readyz` would
take a market that still opens rounds out of service. The market got a health of its own in `status`, and the page a headline.

Anchoring counts as failing while 3 of the last 10 rounds have no anchor. A bound on the share of the last 60 rounds would keep the warning
up for most of a minute after the cause had gone. A gateway counts from memory, and reads the archive only while an anchor is missing there.
