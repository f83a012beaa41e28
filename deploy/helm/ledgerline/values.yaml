# Built from deploy/Dockerfile, and pushed to a registry of yours.
image: ledgerline:latest
# Such as [{name: registry-key}].
imagePullSecrets: []

# The output of `ledgerline plan`, given by --set-file. There is one pod for each host. The hosts are RELEASE-0.RELEASE,
# RELEASE-1.RELEASE and so on, or RELEASE-GROUP-0.RELEASE and so on for each of several groups.
clusterFile: ""

# The Secret that holds what `ledgerline certificates` made. By default it is named after the release.
credentialsSecret: ""

# While this is true, the sequencer's three pods found a new cluster if their disks are all empty. Set it for
# the first installation only, and turn it off as soon as the pods are ready. That restarts nothing.
newCluster: false

# Who may log in from where, in the format of pg_hba.conf, given by --set-file. By default anybody may, with a password.
hostRules: ""

# Further options of `ledgerline run`, such as --storage-memory=4096.
options: []

# To hand over to a standby, the pods read and write the continuous backup. For a bucket, give them AWS_REGION, and
# either a service account that has an IAM role, or a Secret with a key. Commands under `kubectl exec` get the same.
serviceAccountName: ""
# Such as [{name: AWS_REGION, value: eu-west-1}].
env: []
# Such as [{secretRef: {name: backup-key}}].
envFrom: []
# For a backup in a directory: a claim that all pods can write to. It is mounted at /backups.
backupVolumeClaim: ""

disk:
  size: 100Gi
  # By default the Kubernetes cluster's own.
  storageClassName: ""

# Ledgerline divides a pod's memory limit among its processes. A limit on processor time would stall them all at once.
resources:
  requests: {cpu: 4, memory: 16Gi}
  limits: {memory: 16Gi}

# Two replicas of anything are never in one pod, and this keeps pods apart too. Turn it off only for a trial.
onePodPerNode: true
nodeSelector: {}
tolerations: []
# A host that has a zone in the cluster file runs only on the nodes on which this label has that value.
zoneLabel: topology.kubernetes.io/zone

# Other resources, disk, options, nodeSelector or tolerations for some groups, such as {gw: {disk: {size: 10Gi}}}.
groups: {}

# Of the Service for clients, RELEASE-sql.
serviceType: ClusterIP
