# A thousand machines

## The question for real machines

**Do the promises hold through faults on 1,000 small machines, and what breaks first?** The brief asks for that width, and no cluster has had more than 169 machines.
One machine cannot run the 3,000 processes, and the simulator has no connections, handshakes or supervisors.
