# A false `auction key lost` in a partition

A model-run tester cut off a gateway from just before an opening until the erasure of its sharing, and the keypers from then on. In four of five runs a waiting `auction open` failed with `auction key lost`, although every keyper had the release.

A keyper counts as live for 4 s after its last message. So both samples of the loss check, 1.5 s apart, used advertisements from before the release.

A sample now counts only keypers with a message after the previous sample. So the second one rests on a threshold of advertisements that arrived after the gateway knew the erasure.
A lock that is already lost stays so under the earlier rule, so that one late heartbeat does not change the answer.

A true loss is reported later if heartbeats are late. Advertisements carry no time, so messages that a link delays by seconds can still count.

Test: `release.TestLockIsUnavailableOnlyByAdvertisementsAfterItsErasure`, which fails without the comparison of the times.
