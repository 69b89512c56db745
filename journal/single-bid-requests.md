# One bid per request, beyond capacity

## Problem

With one bid per request, a short burst beyond a gateway's capacity made bids too late for seconds after it had ended.
The queue stood in Go's scheduler, where each probe and each commit waited behind every unread request.
