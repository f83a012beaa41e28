# All mutants in one build

**The problem.** Each planted bug needed a build of its own, of up to a minute. So about 60 had never been run, and nobody had noticed that others were no longer caught.
**The decision.** The scratch copy gives each edited function one more body for each mutant, and an environment variable chooses among them.
**The number.** MUTLINE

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
SURVIVORS

Two lessons came back. Most of these had once been caught, and had slipped out of reach as the system or the workload changed, so the whole list must be run after every
change of a role. And to check a claim where it is made, as with a copy that is called safe, takes a few seeds, where waiting for its consequences takes thousands.

## Assertions

The seven core crates had 19 assertions in 14,300 lines, and now have ASSERTS. Each states a relation between two pieces of state, and prints both.
They run in production. ASSERTLINE

## What a seed costs

A storm's profile is flat. Copying, comparing and allocating memory are a fifth of it, and the agenda's heap 6%. The scenarios with changes of schema were another matter: up to
73% of their time went to the oracle, which looked for each key among a subscriber's 256 ranges one by one. It now searches them by halves, and checks just the same.
COSTLINE
