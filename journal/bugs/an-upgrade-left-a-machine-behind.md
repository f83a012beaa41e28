# An upgrade left a machine behind

`upgrade` asked every process whether it could follow, and then proposed the new version. A machine that went back to the old binary between the two steps started, and its processes were then refused again and again.

To ask again just before the proposal only narrows the gap. A mark in the topology would be a form that the old release cannot read, which is the rise itself. The old binary cannot be changed, and all that it heeds is the format of its directory.

So each machine first gives a *pledge*: its supervisor saves the topology under the new format, and one of its nodes reports that. The old binary then refuses the directory at once, and says why.
An `upgrade` that fails takes the pledges back. One that is killed cannot, so a pledge lapses after a minute under the new binary. No data rests on that clock.
