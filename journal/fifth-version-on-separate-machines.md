# Verified keys and frequent rounds on separate machines

## Questions

One machine cannot answer these, because there the gateways, the client and 64 keypers share 32 cores and no link has a delay.

1. With verified keys, how long does `peak` take from the trigger to the last plaintext, in one site and in four regions? Which stage is furthest from its floor?
2. How many machines does the load of the `venue-*` scenarios need, and does it hold through failures?
3. Do running nodes recover when their links go from 2 to 80 ms?

The smallest layout has eleven 8-core machines: five gateways, the client, a load generator, and four for the keypers and the registry.
