# An auditor's controls

**Problem.** A security review of 0.4.1 found no host rules, only the balancer's address in the log, 478 wrong passwords answered in 3 s, one shared password for the console,
no audit line for `export` or a denial, and a removed machine that could still export a table.

**Decision.** Add each in the form that PostgreSQL's operators know, off the path of a statement. A login pays for one lookup in a hash table, and for the rules if there are any.

| control | choice | other options, and why not |
|---|---|---|
| Host rules | A file on each machine, named by an option. One word that is not understood spoils the whole file | In the catalog, one mistake would lock out whoever could mend it. An optional file among the credentials would fail open on the machine that lacks it. To skip a rule with `ldap` or a host name could let in whom it rejects. `ipnet` reads the addresses |
| Client certificates | A file of authorities of their own | In `authority.pem`, whoever issues people's certificates could issue a node's |
| The PROXY protocol | Required from the listed addresses, and read by `ppp` | If it were optional, a client could send its own header through a balancer that sends none |
| Wrong passwords | Every answer to that user and address is late, the right one too, by 1 s at most | Delaying only refusals, as `auth_delay` does, is useless against a guesser who hangs up after 10 ms. A queue for each user and address would bound parallel guesses too, but one pod with an old password behind a shared address would then lock the sale out |
| The console | It searches the whole catalog only for a name that it does not know, once in 2 s at most, and otherwise reads the known roles by key | To load the catalog after each change of schema would add a reader on every machine to each migration. The price is that a console which no operator has used knows only `ledgerline` during an outage |
| Commands | The command hands each line to the local supervisor, and waits for a receipt | In the operator's terminal the line is lost. A message to a gateway needs a new form, and fails when `force-rejoin` is needed most. To refuse a command that cannot be logged would keep an operator from mending the log |
| A removed machine | `scale` lists the host in the topology. Each supervisor copies the list to a file, which is read with the revocation lists | `scale` cannot sign a revocation, since the authority's key is on no machine. A list of the allowed hosts would refuse a new machine before `scale` has run. The switch has no topology, which is why there is a file |

A removal has two steps, because `scale` may run on the machine that it removes, and that machine has to hear that its nodes are gone before it deletes their data.

## What a login costs

A gateway's processor time for each of 480 logins with TLS and SCRAM, by eight clients, in unoptimized builds on a busy machine. The three were run in turn. The noise is larger than any difference.

| | three runs, ms |
|---|---|
| Before | 2.9, 3.0, 3.5 |
| After, without rules | 3.7, 2.6, 2.8 |
| After, with 51 rules of which the last matches | 3.1, 3.9, 3.1 |

## Two holes in the first version

The first database has two names, `ledgerline` and `postgres`. A rule that rejected a user for the first name let it in under the second, if a later rule allowed `all`. A rule now meets every name of its database.
And the supervisor took lines only from its own user, so `sudo ledgerline export` printed a warning and left none.

## The chart

Pods of one StatefulSet are alike, so zones and roles need a set each. The chart derives the sets from the hosts' names. Several sets would roll at the same time and could stop two replicas of a group,
so they use `OnDelete`. One set with `topologySpreadConstraints` was the other option. It cannot promise that a pod lands in the zone which the cluster file gives it.

## Not done

- Nothing bounds how long a deleted row stays in storage's files. That would take a compaction of everything on a schedule, which competes with a sale.
- The delay does not count guesses at many users from one address.
