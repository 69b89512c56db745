# The live page showed stale auctions

A model-run tester found five faults in Chromium.

| Fault | Cause | Fix |
|---|---|---|
| Under the pointer or the focus, the table froze while the page said "Live" | It was not drawn, so that a link cannot move before a click | Only the names keep their rows. The other cells stay current, and the heading says when newer auctions wait |
| A closed auction was "scheduled" | The log has no status for the close | The gateway reports that the cutoff has passed |
| A phone hid the close | The rule that hides the round key applied to every table | It spares the auctions |
| A receipt's verdict outlasted a cancellation | The page waited only for the closing round | It asks again every 2 s while the auction can be cancelled |
| "has no auction" outlasted the creation | A refusal was final | The lookup of an auction repeats it |

The last two cost one lookup every 2 s for each such visible tab, as a pending auction's lookup already did.

Test: `live-page-auctions.test.js`.
