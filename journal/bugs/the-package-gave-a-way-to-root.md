# The package gave the service's user a way to root

Found by a model that read the package. It is in 0.5.0. Class S3. The unit has never been run, so neither has this.

**Cause.** The service's user owned `/etc/ledgerline`, from which systemd reads the unit's environment. The unit had one command that ran as root, with that environment. systemd also reads the file as root, so a link there would have shown any other such file.

**Fix.** The directory and the file are root's, also after an upgrade. That command has a unit of its own, with no environment.

**Also mended, by reading.** The chart copied `revoked.pem` only when a pod started, and now links it to a volume that follows the Secret. With host rules, its Service keeps the clients' addresses.

**Test.** `tests/package/run` checks the owners, and that no unit with that environment runs a command as root.
