package tuvalov1

// AcceptIncompleteHeader, with the value "true", states that the caller reads BidRoot.MayBeIncomplete.
const AcceptIncompleteHeader = "Tuvalo-Accept-Incomplete"
