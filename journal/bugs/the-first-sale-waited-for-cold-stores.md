# The first sale waited for cold stores

Found by a reviewer of 0.5.0, a model, on 32 machines. S4.

## How it showed

A sale that opened at its full rate on stores that nobody had read had a reads' p99 of 3 to 10 s. The same stores carried it easily once they were warm.

## Cause

A store warmed its cache only when readers missed. So its widest fills came just when the crowd had, and took the time that the readers needed.

## Fix

A store reads its rows in while it has time, and all wide fills yield to readers. [The five rules](../five-rules-for-overload.md#rule-5-and-the-cold-start) has the figures. A sale that opens at once after a load is still ten to forty times slower than a warm one.

## Cost

After a start or a load, a store whose files fit takes processor time and up to three quarters of its cache, whether or not anybody reads it.

## Test

`tests/bugs/checkouts/the_first_sale_on_cold_stores_is_served.py`, which judges a time, and storage's `an_idle_store_warms_itself_as_far_as_its_rows_fit`.
