# The handover stopped at 64 live long-term keys

A model-run tester changed the committee 63 times, with a pending auction after each change. The last handover made no resharing.

Each change adds a key, and each live key has a board. The planner used the hourly limit of 64 boards, and only a resharing lets one be pruned.

Long-term keys now have their own limit of 1,024 boards, and the last is kept for a resharing. Reaching it takes over 1,000 committee changes in 90 days, and then delays only the next handover.
A keyper of wire level 5 ignores a board head with over 64, so that limit stays while one is connected. The head's size limit rose from 64 to 256 KiB.

Resharing the newest key instead of making another was rejected: new auctions would get a key that every earlier committee can compute.

Test: `schedule.TestHandoverStartsWithAnyNumberOfLiveKeys`.
