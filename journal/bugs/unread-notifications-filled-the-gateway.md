# Unread notifications filled the gateway

## How it showed

A role with no grant opened twenty listeners, kept them in transactions, and sent each 47 MB. A gateway that was limited to 512 MB took 1,013 MB.

## Cause

Each listener may have 64 MB unread. That is allocated by the thread, and so counted for no session.

## Fix

While a gateway is over half full ([at first three quarters](listeners-queues-were-not-counted.md)), the listeners of a thread may have a quarter of its memory unread together. Beyond that, the one that has the most fails, and what it had is freed at once.

## Tests

`tests/bugs/limits/unread_notifications_stay_within_the_gateways_memory.py`.

## Attempts to break it

A second review got past the bound with [many listeners of one channel](listeners-queues-were-not-counted.md).

## Cost

While memory was scarce, a listener could lose its connection with less than 64 MB unread. [Files](a-full-gateway-dropped-its-listeners.md) have mended that.
