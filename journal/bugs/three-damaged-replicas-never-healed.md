# Three damaged replicas never healed

**This bug is open.**

## How it showed

On 13a92d78, one of 9,000 fresh storms from 8,100,000 failed for want of progress. Three storage nodes still kept their damaged files when the time ran out,
and the first of them was still copying a range. The oracle had seen no wrong answer by then. The final audit was not reached.

## Cause

Not traced. The check came with the rule that damaged files are kept until another copy is whole. Find out first whether any row is left with no readable copy.

## Tests

    cargo run --release -p simulator -- 8107730 -v
