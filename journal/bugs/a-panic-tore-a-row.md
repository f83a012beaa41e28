# A panic tore a row

Found by a model, with a panic in printing `pg_proc.procost`.

## How it showed

The client got the start of a row's message, with a length of zero, and then the error. So it could not read the error.

## Cause

The gateway took a row back after an error or a stop, but a real panic passed by.

## Fix

`put_message` takes back any message whose body unwinds. It costs a comparison for each message.

## Test

`a_panic_leaves_no_part_of_its_message`, in the gateway's `backend.rs`. No known statement panics there any more.
