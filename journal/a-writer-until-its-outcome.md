# A writer until its outcome

**The problem.** A poller takes a gap in serial ids for final once `pg_locks` shows no writer. But only a live session of a present gateway was listed. A commit can outlive both: its client is told 40003, its gateway dies and is restarted, or `scale` drops its gateway.
**The decision.** The poller's gateway asks the checkers which attempts can still commit, and waits for their verdicts. A topology that drops a gateway begins a generation, and that gateway makes no attempt under it. No clock decides, and a commit pays one lookup in the topology.
**The number.** Such a query of `pg_locks` takes two more snapshots and one round trip to each checker.

## An attempt that has lost its session

| option | verdict |
|---|---|
| The gateway remembers each unknown outcome, and is silent until a cut has passed its deadline | Not built. A gateway that is restarted has forgotten them |
| The same, and a new gateway is silent for the longest deadline | Not built. A large entry's deadline grows with its size and with each void, so there is no useful bound. Every new cluster would refuse `pg_locks` for that long |
| A restarted gateway begins a generation when it is first asked | Not built. A look at `pg_locks` would void every attempt in flight, and make sequences skip |
| **Ask the checkers** | Built. An attempt that can commit has intents, and that rule is already the one on which every commit rests |

The order matters. The gateways are asked first. A writer that they do not list has ended its transaction, so any attempt of it had been granted by then, and is either among the checkers' answers or has its verdict.
The wait is only for the attempts of the first answer, so a stream of new commits does not lengthen it. Transactions that are listed with a lock are left out, or each look would wait for their early grants to run out.

A large commit without locks that takes over 2 s gives the poller 40001, although its session is listed. The survey's answer names no transaction for it, and 40001 is a right answer there.

## A gateway that leaves

| option | verdict |
|---|---|
| Count a gateway that has left as silent for some seconds | Not built. A paused gateway can wake later than any limit |
| Checkers refuse its attempts | Not built. An attempt names its thread's random id, and not its gateway |
| **A new generation, and the gateway refuses itself** | Built. An attempt takes its generation from a topology. Under an older one it is void, and the newer one tells the gateway that it has left |

The gateway's own transactions still commit, since it gives back its passes as it stops. The cost is that of any generation: the attempts in flight are made again, once for each `scale` that drops gateways.

## A gateway that is gone for good

It used to block every poller and `DROP DATABASE` until an operator removed it. Placement now lists a gateway as *absent* once it is dead, after 30 s. That begins a generation and stops its commits, just as leaving does, so nobody need ask it.
The sequencer stamps the epoch at which it comes off the list, and no transaction that began earlier commits there. The 30 s decide only when pollers go on, and never what they are told.

| option | verdict |
|---|---|
| The poller that is blocked lists the gateway | Not built. With one link cut between two gateways, any role could keep failing the other's transactions |
| Placement takes the gateway off the list when it answers | Not built. Placement takes no detours, so one cut link would keep a sound gateway from ever committing |
| Remove it from the topology | Not built. Its supervisor would not start it again |
| **Placement lists it, and it takes itself off** | Built. It is then not listed again for five minutes, so a lasting cut costs its open transactions that often |

A gateway that dies again within those five minutes holds pollers up until they are over. One on a machine that is under maintenance is never dead.
A `REVOKE` still waits for an absent gateway's passes, since those allow reads, which no generation stops.

## Wrong guesses

- I first had the survey fail if the gateway's first thread knew an older topology than the asker. A slot changes the topology hundreds of times a second, and that thread looks ten times a second. So the asker now names the gateways.
- A group draws for all its members at once. With one sequence for two tables, a follower could get a number from before its table had any writer. The group now draws afresh for a member that writes a relation which no earlier drawer does.

## What is left

Before the cluster's version is 11, checkers cannot be asked, and a sequencer of 0.5.0 begins no generation. The old gaps remain until `ledgerline upgrade`.
