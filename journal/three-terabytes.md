# Three terabytes

## The questions for real machines

1. **What can a full disk serve?** A development machine has far more memory than free disk, so no store there is ever cold. Three stores of two cores, filled to the brim, are the fewest that can tell.
   They also show how many bytes a second such a machine takes from the network, which sizes the next cluster.
2. **Does 3 TB on 300 subscribers sell at two thirds of the rate without it, heal and pass the audit?** Three copies take about 2.5 TB of disk, and a machine has 32 GiB.
