# One journal's leader that was put back stopped the whole cluster

Found by the author of [a nearby fix](a-journal-filled-its-lost-positions-again.md), a model, by reading, and reproduced in the routers' stories.

## How it showed

A leader was put back with its memory, and heard a router before its followers. The cluster announced lost commits and took no more, although both followers had them all. One fault must never do that (D146).

## Cause

A leader that lacked a covered position of its own term was sure of the loss at once. But that shows only that this one replica has gone back.

## Fix

It serves that router nothing, as before. It speaks of a loss only once its rollback counter has risen twice, which takes a peer that remembers no later moment of it.

An empty entry would prove the same. But it would fill the very position that is missing.

## Cost

The alarm for such a position comes with a later tail, a few hundred milliseconds on.

## Test

`nor_does_a_leader_that_is_put_back_alone_and_hears_a_router_before_its_followers`.
