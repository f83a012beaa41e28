# A COPY was sent a setting

Found by the tester of clients, a model.

## How it showed

With lib/pq, a `COPY FROM STDIN` of over 5 to 10 s lost its connection if its role had just been busy.

## Cause

Before it gives a pass back, a gateway sends each open transaction a ParameterStatus. During a `COPY`, lib/pq takes only a notice, an error or the end.

## Fix

From the request for the data to the next ReadyForQuery, the gateway sends a `DEBUG` notice instead. A client that prints notices, such as psql, may show that line.
To send nothing would let a resumed image of the machine go on with the transaction.

## Test

`tests/bugs/transactions/a_long_copy_is_sent_no_message_that_its_driver_rejects.py`.
