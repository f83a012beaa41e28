# A replaced machine stopped its successor, or did not stop at all

## How it showed

A replaced machine woke behind a partition. At the heal its successor stopped, and in one run both did. A replaced machine that had no journal and no
sequencer ran on, and took its successor's connections.

## Cause

An earlier disk listened for its successor for two seconds from its start, even if it could reach only a peer that was cut off from that one. At the heal it
claimed the place at once. Each group judged alone which machine was to stop, so two groups could stop one each. A machine without a log was judged by nobody.

## Fix

The two seconds count only while all the voters answer.

The name decides for the whole machine. Every two seconds the supervisor calls one of its nodes on loopback and by the machine's name. If two different processes answer,
`run` ends. It also ends if a replica hears of a successor while the name, which once led here, does not. The directory is marked unless the name has never led here,
since a new machine may start before its name has moved.

Where the name leads each machine to itself, as with two that hold one address, the replicas still decide. A replica must then find its rival running twice, at least
five seconds apart, so that a rival which is stopping does not take it along. A machine without a log [asks its neighbours](a-name-was-judged-from-one-side.md).

## Tests

`nor_after_it_has_long_been_alone_with_a_peer_that_cannot_hear_the_successor` in `consensus`, and in `tests/bugs/cluster`: `a_replaced_machine_that_wakes_up_leaves_its_successor_running.py`,
`a_replaced_machine_without_a_log_stops_when_it_wakes_up.py` and `a_replaced_machine_takes_no_place_while_its_successor_is_cut_off.py`.

## Attempts to break it

A second review found [two bugs](a-name-was-judged-from-one-side.md): a name that strayed to a neighbour stopped a sound machine, and one that led each rival to itself stopped neither.
By reading, a name that resolves slowly or not at all stops nobody, unless a replica has also heard of a successor.

The cleanup in `_namespaces.py` now passes over a machine that has already ended. That is as strict: it runs after the verdict, and each reproduction checks for itself which machines run.

## Cost

Two new messages, `GetLife` and `Life`. Two short connections from each supervisor to its own machine every two seconds.
