# All mutants in one build

**The problem.** Each planted bug needed a build of its own, of up to a minute. So about 60 had never been run, and nobody had noticed that others were no longer caught.
**The decision.** The scratch copy gives each edited function one more body for each mutant, and an environment variable chooses among them.
**The number.** Of 224 mutants, 221 were caught, half of them by seed 8. One build served for nearly all.

## Options

| option | verdict |
|---|---|
| One build for each mutant | As it was: 5 to 66 s each, even at a low level of optimisation |
| A switch around each edited expression | An edit may be half of a condition, a field or a pattern, so each would need its switch written by hand |
| Switches in the production code | No. A release must have no way to turn a rule off |
| **A switch around each function's body** | Built. The list's format stays as it was. A function that returns an `impl Trait` has its bodies boxed |

The price is that one mutant which no longer compiles stops them all. The compiler's error shows which.

## The survivors

Each was a gap in the simulator. None was equivalent to the real code. The numbers are those of the first failing seed, so read them as orders of magnitude.

| mutant | survived | what changed | caught at |
|---|--:|---|--:|
| A rerun keeps the bases of its first run | 1,000 | An assertion: no base lies beyond the write set | 13 |
| A later statement passes over a recorded outcome | 1,000 | A transaction asks for its own outcome, and goes on | 13 |
| A client's lock is given away | 1,000 | The client checks that it still holds what it asked for | 7 |
| A second absence does not widen the gap | 1,000 | An ambush: two absences, with the peers cut off | 1 |
| A checker grants any generation | 3,000 | An assertion | 3 |
| A replica whose log does not match the cut serves it | 3,000 | The ambush leaves one router nobody else to ask | 1,289 |
| A copy is called safe before it is flushed | 3,000 | The copy is looked for on its disk | 7 |
| One that has only locked trusts a checker that has forgotten | 3,000 | A story that locks long after its snapshot | 3 |
| A parent's delete does not validate its children | 750 | An errand that adds the child after the snapshot | 2 |
| A short range of integers is listed without its ends | 750 | The twins ask for such ranges | 5 |

Three are not shown to be caught. "A savepoint forgets the base that it lies within" was caught within 3,000 seeds earlier the same day, and then survived as many. The two newest were cut short:
"a storage node that seems dead is removed while a slot needs its row log", and "a batch has the same index entry twice". Two mutants of copied files took 1,711 seeds, even with such copies made common.

Two lessons came back. Most of these had once been caught, and had slipped out of reach as the system or the workload changed, so the whole list must be run after every
change of a role. And to check a claim where it is made, as with a copy that is called safe, takes a few seeds, where waiting for its consequences takes thousands.

## Assertions

The seven core crates had 19 assertions in 14,300 lines, and now have about 100 in 15,600. Each states a relation between two pieces of state, and prints both.
They run in production. Of 219 mutants, 15 met an assertion or a panic outside the simulator before the oracle saw anything.

## What a seed costs

A storm's profile is flat. Copying, comparing and allocating memory are a fifth of it, and the agenda's heap 6%. The scenarios with changes of schema were another matter: up to
73% of their time went to the oracle, which looked for each key among a subscriber's 256 ranges one by one. It now searches them by halves, and checks just the same.
In processor time on a busy machine, a turn of a storm then cost 7 to 11% less, and one of `migrations` 43% less. Link-time optimisation took off only 4 to 7% more for storms, and is not used.

## Release 0.4

All 351 mutants were run on the code of b42cfd46. Each seed that catches one passes without it.

| caught by | mutants |
|---|--:|
| One of the first 100 seeds | 273 |
| One of the first 1,000 | 38 |
| One of the first 2,000 | 4 |
| A test of their crate | 34 |
| Nothing | 2 |

**Two survive.** One is "a refresh passes changes of schema that the gateway has not heard of". It passed 2,000 seeds of `migrations`, and the tests of changes of schema.
By reading, it needs a snapshot that moves past such a change while its gateway's stream is behind, and then a statement that the old definition misleads. No ambush aims at that.
The other is "a batch has the same index entry twice", in about 240 seeds of `loads`. It needs two rows with one primary key, whose index entries share a batch while the rows do not.
Such a load fails anyway, so the rule only keeps the stream well formed. A new test did not catch it, and was dropped. Two seeds seemed to, but they [fail without it too](earlier-checks.md#release-04).

Eleven are new, for row security. The new scenario `tenants` catches them within a few seeds.

**Nineteen moved from the simulator to a test of their crate.** Each had survived 100 to 1,000 seeds, and nobody waits for the 50,000 that are allowed. Seventeen failed a test that was already there.
Two failed none that was tried, and have a new one: "a shared lock passes the commit of an exclusive one", and "a counter keeps its old value across a replacement".
The price is that nothing shows any more whether the simulator reaches those rules.

**The cost** is about 50 minutes of processor time for the build, 100 for the first hundred seeds of each, and as much again for the rest. A storm takes 0.17 s, and a seed of `loads` about 4 s.
The runner now gives each mutant one thread for its first hundred seeds, since most fail at once and the other threads only waited. It also builds all tests in one command, since each crate's features had caused another build.
An incremental build that had been interrupted no longer linked, so the last one was made afresh.
