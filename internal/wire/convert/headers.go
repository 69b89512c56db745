package convert

// NothingStoredHeader is "true" on the error of a SubmitBids call that has not stored any of its bids, and never will.
const NothingStoredHeader = "Tuvalo-Nothing-Stored"
