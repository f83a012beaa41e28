# The last check of 0.4.1

[The recorder](../tests/promises) has judged four records of a build just before 0.4.1, each on eight busy cores of one machine. They cover crashes, pauses, cut and narrow links, and scaling.
Thirteen records of an earlier build, with 3.6 million operations, also cover damaged disks, lost zones, backups, and 48 journals with 300 stores.

**No acknowledged commit was lost, doubled or half applied.** But these did not hold:

- One read was answered just after 2 s, at a machine that was losing packets (B6).
- On the earlier build, [four gaps](bugs/gaps-on-busy-machines.md) passed a second (D6 to D8).

The journal has [each run](the-release-of-0.4.1.md), and [what testers made of the other promises](a-fifth-record-after-0.4.0.md).

**A promise that held there still counts as broken if one of [the known issues](../README.md#known-issues) breaks it.** Each issue's test names its promises.
