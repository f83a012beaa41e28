# Two questions for real machines

One machine of 32 cores has no wire and one host's steal, so it cannot answer these.

1. **Is a round trip 6 ms with 24 peers?** The smallest trial: 24 askers of 2 cores and 3 answerers of 8.
2. **Does steering settle, or does steal follow the load?** The smallest trial: 21 machines of 8 cores, 12 of them gateways.
