package witness

import "context"

// ConfirmConsumerUse returns once both witnesses have synced that the market has consumers. It precedes each
// addition, so no log has a consumer of which a recovery could be unaware.
func (c *Client) ConfirmConsumerUse(ctx context.Context) error {
	c.learnRecord(&record{HasConsumers: true})
	return c.Confirm(ctx, func() (Decision, error) { return Decision{NeedsConfirmation: true}, nil })
}

// HasConsumers follows CommitClaim, and reports whether any earlier generation may have added a consumer.
// It uses the keypers' value too, because a registry node's stored record may be from a version that did not merge that field.
func (c *Client) HasConsumers() bool {
	return c.getRecord().GetHasConsumers() || c.positions.record.Get().GetHasConsumers()
}
