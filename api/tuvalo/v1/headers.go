package tuvalov1

// AcceptIncompleteHeader, with the value "true", states that the caller reads BidRoot.MayBeIncomplete.
const AcceptIncompleteHeader = "Tuvalo-Accept-Incomplete"

// AcceptUnwitnessedHeader, with the value "true", states that the caller reads BidRoot.IsUnwitnessed.
const AcceptUnwitnessedHeader = "Tuvalo-Accept-Unwitnessed"

// NodeHeader is on every response of a node. An error without it may be a proxy's, and says nothing about the request.
const NodeHeader = "Tuvalo-Node"

// NetworkHeader has the ID of the node's network, in hex. A response that names another network says nothing about the request.
const NetworkHeader = "Tuvalo-Network"
