# Fencing an old primary

**Problem.** In 0.4.1, `promote` sealed the backup and opened the standby at once. With no fault at all, three runs lost 39, 330 and 27 acknowledged orders, because the primary went on until it met the seal. A primary that was cut off from the backup went on for good.

**Decision.** `promote` opens the standby only on proof that the primary has stopped, or on the operator's word. The same test now loses none. There is no lease.

## Why the primary cannot know

Take two runs. In both, the primary loses its link to the backup at the same moment, and its clients stay. In the first, the standby's region has burnt down. In the second, only the link is cut, and somebody runs `promote`. The primary receives the same messages in both, so it does the same in both. Either it stops in the first, or it goes on in the second, or `promote` does not succeed in the second.

A third run, in which the primary has burnt down, looks to `promote` just like the second. So a `promote` that fails in the second fails in the one case that it is for, unless somebody who knows more tells it to go on.

## Options

| option | what it gives | why not |
|---|---|---|
| The primary only watches for the seal (0.4.1) | Every case in which the news can arrive, half a second late | It loses that half second, and everything if the link is cut |
| A lease that the primary renews in the backup, and that `promote` waits out | No two primaries, given bounded drift of clocks | The primary stops in the first run, so an outage of the store would stop the sale. A suspended machine wakes with its lease unspent |
| A lease from any two of the primary, the backup and a witness in a third region | Both | That is three regions, which zones already offer with no loss at all |
| `promote` asks the primary, and fails without an answer, unless it is given a flag | No loss and no second primary, unless the operator's word is false | Chosen |

The leases were not built: that is an argument, and not a measurement.

**A wrong guess.** This page used to reject the last option, as "today's behaviour under another name". That overlooked the commonest case, a primary that is alive and can be heard, which nobody had tested under load.

## A question before the claim

The first design had two steps. `promote` writes a claim, and withdraws it after a wait. The primary and the withdrawal race for one file that is written once, so a withdrawn claim stops nothing. It was dropped before it was built, for this run: the primary is cut off, the operator presses Ctrl-C and decides to wait, and hours later the link returns. The claim was never withdrawn, so the primary stops with nobody to take over. An expiry would need clocks.

So `promote` first asks a question that binds nobody, and claims only on an answer that came after it began. Nothing is ever withdrawn, and a late answer is harmless. That costs one more poll of 400 ms, during which the primary still serves. What remains is a `promote` that dies just after its claim. The primary then stops, the alert fires, and either `promote` or `demote --undo` ends that.

The claim does not decide which standby opens. The heir's file does, later. So if the claimant is lost, another standby can use the same handover.

## What else had to change

- **A seal is no proof.** `demote` and an interrupted `promote --primary-is-down` leave the same seal, so the handover is a file of its own. That is also why a primary of 0.4.1 needs the flag even after `demote`.
- **An undo could overtake a handover.** It read that the backup was open, `demote` then sealed it and reported success, and the undo opened the cluster. This was found by reading. The handover now sets a flag in the topology before it writes its proof, which makes such an undo look again. A mark in the slot would have needed no new field, but the sequencer moves a proposal past changes that touch only slots. Before version 10 there is no flag, so an undo always ends the backup.
- **Two backups may each have a standby,** and those share no file. So the primary hands over only for the backup that it was first sealed for.
- **The lookouts store the last commits themselves,** after leaving `backup --follow` a second to do it. Otherwise the loss of that command's machine would have forced the flag on a healthy primary.
- **The lookouts were off without `AWS_ACCESS_KEY_ID`,** and so under every IAM role. Turning them on always would have sent every machine to Amazon's default addresses, for a bucket of the same name that may be a stranger's. They now need only a region or an endpoint, and log it if they have neither.
- **All of this rests on conditional writes,** and some stores answer 200 to them. The commands create an existing file again, with its own bytes, and refuse a store that allows it.
- **Late commits are found by comparing tables with the backup,** and not in the slot's log. That reads everything, but the log is gone after a long cut, which is when there are most of them.

## Costs

- A real disaster needs a flag. Without it, the refusal takes 20 s.
- Each lookout reads two files every 400 ms where it read one, and `backup --follow` reads one more. After a refused `promote` it is two more again, since the question stays.
- If `backup --follow` has long been dead, the primary is stopped for as long as one thread takes to store the backlog.
- Commits gain no work. A login reads one more field of the topology.
