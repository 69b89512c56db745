# Where the time goes in a backlog and a closing round

## Questions

One machine cannot answer these, because there the client, its workers and 64 keypers share 32 cores, and the generators alone need twelve of them.

1. After a ten-minute outage at ten rounds a second and 10,000 bids/s, which machines limit the release of 6,000 rounds, and the opening of their 6 million bids?
2. What limits a closing round of 500,000 bids, and does a client on 2 cores keep up with 20,000 bids/s?
3. What does each change of the client, the workers and the keypers gain there, and does `peak` lose anything?
