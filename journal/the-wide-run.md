# The wide run

## The question for real machines

What sets the p99 with 48 journals and 300 subscribers, and what rate holds within 100 ms there?
One machine cannot tell: 500 processes on 32 cores only wait for each other, and it has neither a wire nor starved hosts.
The smallest cluster that can has 12 machines for storage, 6 for followers, 3 each for routers, checkers and the sequencer, and enough gateways to load them.
